# A wait for a timestamp ends if the node has no time

Status: current.

On a node that had lost the cluster's time, new statements got 57P03. But a scan that was under way, and a statement at an imported snapshot, waited for as long as the outage lasted.
Both wait for a timestamp to pass, and `WaitPast` took the lack of a clock sample for a reason to wait on.

It now fails with 57P03 after 10 s without one, which is as long as a statement waits for a lease. Its other callers already handle that error, from `Now`.
The test is `TestWaitPastGivesUpOnANodeWithoutTime`. The cost is that a long scan no longer outlasts such an outage.
