# LISTEN waits for committed DDL

Status: current.
Subject: Sessions, the wire protocol and COPY.

**The problem.** When a sender is lost, listeners are disconnected after its deadline ([2221](2221-notifications-pass-through-etcd.md)). That bound only rows. A job could install the transaction's DDL at any later time,
after a listener had come back and read the catalog. A review of the intents found a second way: a session that was terminated while it waited for DDL without rows withdrew its intent, though the job went on.

| Option | Against it |
|---|---|
| The job sends the notifications | They are in its record, which is bounded, and a new owner must not repeat them. |
| Disconnect only once the job has ended | A node whose watch begins after the deadline has to find that job too, and a late write to etcd can record one at any time. |
| **Bind the commit point, and make `LISTEN` wait for the install** | A `LISTEN` waits for any DDL that is committing, usually for milliseconds. |

DDL that notifies now always closes a gate, as if it had rows. So it commits before the deadline or never, and an interrupted wait is 40003. Every node has the reservation before that.
A listener from before the deadline is therefore disconnected, and a later one finds the reservation on its own node, with no call to etcd. If its wait fails, it is disconnected too.

Another node may get the definitions a moment later, so the manual says to read on the listening connection. The review found nothing else.
