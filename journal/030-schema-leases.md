# Keep F1 schema leases as our own etcd records, with the end time in the key

Status: current.

## The problem

As in F1, no more than two schema versions may be in use, and a change must not wait for
timeouts when every node is healthy: an index on an empty table takes four versions, and
should take half a second. Every statement touches the lease, so that must be nearly
free.

## Choices

**Our own records, not etcd's leases.** A shard must refuse a commit past the lease's
end, so the end has to be a cluster time. An etcd lease ends when etcd's leader says so,
and starts again when that leader changes.

**The end is in the key:** `leases/VERSION/NODE/PROCESS/END`. The obvious layout is one
key for each node. But a renewal that timed out may be applied after the next one, and
the record would then show a shorter lease than the node believes it has. With the end in
the key a late write can only add a lease. With the version first, "is any old lease
left?" is one range read, which is empty when the answer is no.

**Take the new lease, then release the old.** That is two writes for each node and
version. One write would do if the node first waited for the statements that hold its
old lease, but statements would then wait for an fsync of etcd at every version.

**The watch only says when to look.** A copy kept by a watch may be behind, and would
say that no old lease is left when one is. So the decision is a linearizable read, made
when the watch reports a change, when a lease is due to expire, and twice a second regardless.
A test runs a build with every watch silenced.

**A restarted node leaves its earlier leases alone.** It could delete them and save the
next change up to 10 s. But a node restarted on another disk cannot know that its earlier
process is dead and not paused. A clean stop releases them.

**A statement's hold on the lease records the highest timestamp read under it.** Reading
the clock at release would not do, because the clock's upper bound, `latest`, steps back
when a clock sample narrows the interval.

## What we missed at first

A new version waits only for nodes that have a lease. A slow node without one can ask
for each version just after it has been replaced, for as long as changes follow each
other. Reading the code showed it; a test that slips a version in before each of the
node's calls then never ended. Now a node that has been too late three times records a
placeholder, which delays the next version and gives no right to serve.

## Measured

On a shared 32-core machine with other work running, so these are upper bounds.

| | |
|---|---|
| Hold and release, one goroutine | 95 ns, no allocation |
| 1,000 holders move to a new version and release the old (one etcd member, one client, loopback) | 104-159 ms, five runs |
| A unique build with one of three nodes paused, or never adopting, and leases of 10 s | 9.95-10.16 s, four runs |

The second figure agrees with the experiment that we were given (0.10 s). Neither had a
real network.
