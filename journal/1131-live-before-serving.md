# A node is live before it serves

Status: current.

A node wrote its live key in the background, so it could answer SQL while `status` and `ledgerline.nodes` called it down.
Two tests that [1110](1110-a-second-check-of-the-changed-tests.md) restored ask at once.

`Join` now waits for the first write of the key. That costs a start two writes to etcd, which it needed to reach anyway.
`TestANodeThatHasJoinedIsLive` failed three runs of three without the fix.

The key can still lapse on a node that sends etcd no heartbeat for 5 s, while its schema lease lasts. We did not let that lease count as liveness, since a dead node would then be shown as live for a whole lease period.
