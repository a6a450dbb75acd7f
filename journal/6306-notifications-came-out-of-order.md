# Notifications came in another order than their commits

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** an independent check. A block updated 2,000 rows, whose trigger notified. The next writer of the last row was heard first, so a cache kept the older value (S1).

**The cause.** A commit frees its rows before its node writes to etcd, and etcd's order was that of delivery.

**The fix.** A notification carries its commit's timestamp. Each node's record already named the channels of its commits under way, and now gives each a floor. A listener is sent its backlog in the order of the timestamps, up to the lowest floor of its channels.
A transaction that writes nothing takes a confirmed time. A commit that waits for a lock gives its floor up, since the lock's holder may be waiting for a notification.

| Option | Why not |
|---|---|
| One lock for all commits that notify, as PostgreSQL has | Each would hold it across two writes to etcd. |
| Keep the row locks until etcd has the notifications | The commit itself frees them, and a hot row would run at etcd's pace. |
| One floor for all channels | A dead node would hold every listener up. Now it holds up only those that its deadline will disconnect. |

**The cost.** A notification waits for the earlier commits on its listener's channels: up to a second beside one that waits for a lock, and up to 15 s if their node stalls. A bare `NOTIFY` makes two rounds of the time quorum, and a lone write that notifies one more than it did.

**Test.** `TestNotificationsArriveInTheOrderOfTheirCommits`. All its 48 orders failed without the floors.
