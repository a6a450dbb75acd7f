# Other nodes confirm the time before each statement

Status: superseded by [1710](1710-a-fixed-quorum-of-registers.md).

## How it showed

A leader that was frozen together with all its clocks served a stale read when it woke ([journal 679](679-a-machine-whose-clocks-all-stop.md)).
So did a frozen gateway, from a healthy leader. The first reply made it forget the time, but it then repeated the read at the timestamp that it had chosen.

## The cause

A node judges its timestamp and both its leases by its own clock, and nothing on the machine can tell that this has stood still.

## Why not ReadIndex

Journal 679 proposed that each leader ask its replicas. That proves who leads, but the stale thing is the gateway's timestamp, and a leader must serve old timestamps.
It could only compare clocks, which misses any lag that is shorter than a message's delay. It also leaves the catalog unprotected, and followers of the last release answer a heartbeat only at their next tick.

## The fix

Before a statement takes its timestamp, and before a block commits, the node asks other nodes for their intervals, and raises its `Latest` to theirs ([`clock/confirm.go`](../internal/cluster/clock/confirm.go)).
If one of them was not frozen, `Latest` is then at or above the time at which the statement began, however slow the network is. The snapshot, the schema lease and the leader's read lease are all judged by `Latest`, so they need nothing of their own.
The question is the one that a new timekeeper asks, so every release answers it. Statements that arrive during a round share the next.

This differs from the first attempt in who must answer ([`lease/confirm.go`](../internal/schema/lease/confirm.go)):

| Who answers | What may run |
|---|---|
| A majority of the nodes that host replicas, counting this one, or else any two others | Everything |
| etcd, and one other node or none if this node is a shard's only voter | Everything, so a shard with a majority goes on serving |
| Only etcd | Statements that use no table, such as those on the system views. etcd confirms their schema. |

A node begins with the last round's witnesses, and asks one more after 5 ms. So a slow or paused witness delays one round by that much.

A *write* under a stale lease was safe before. A shard that has been fenced refuses it by its version, whatever any clock says.

One more hole was found by reading. A new timekeeper continued from any node's sample, so a node that had just woken could take the whole cluster back in time.
It now ignores a sample that lies over a second before the time at which the timestamp limit was last raised.

The tests are `TestALeaderWhoseClocksAllStoppedServesNoStaleRead`, `TestAGatewayWhoseClocksAllStoppedTakesNoStaleSnapshot`, `TestANodeThatReachesOnlyEtcdServesSystemViews`,
`TestAConfirmationCorrectsALagThatNoMessageShows`, `TestWhoConfirmsATime` and `TestANewTimekeeperTakesNoTimeFromAFrozenNode`.

## The cost

- Each statement, and each `COMMIT` of a block that has written or locked, waits for one round trip, or up to two if a round is under way. A lone node pays nothing.
- Reads by key through one node of three fell by 43 to 72% for one client, and by 24 to 44% for 32. Those are three runs of each, of 4 s, on four overloaded cores. The other two nodes ran the last release.
  The figures in PERFORMANCE.md and SCALE.md are from before this change.
- A node that is cut off from all others and from etcd stops serving at once, where it went on for some seconds.

## What is still open

Three or more machines that are frozen together can confirm each other, and serve stale reads until one of them hears from another node.
So can two that then reach etcd but no third node. To close that, a gateway would have to hear from a majority of each shard that it reads, and it does not know those shards when it takes its timestamp.
