# Have `status` ask every node about itself, and judge in the client

Status: current.

On a first try at an outage, with one node of three dead and another restarted, `status` said "no node answered". It read the system views, and those need a lease.
The one line that said what to do was in the log of the restarted node.

## Options

- **Serve the views without a lease.** They read etcd, which is what is down. And a node that waits for etcd has no SQL layer yet.
- **Have one node gather the picture.** The node that the operator names may be the one that is stuck or cut off.
- **Each node reports only what it knows at first hand, at `/status`, and the command puts that together.** We chose this. HTTP is the first thing that a node starts. The report lists the peers in the node's directory, so one address leads to all.

The command still reads the views when some node serves them. It trusts its own failure to reach a node over etcd's liveness, which is five seconds late, but only if it has reached some other node at its advertised address.
Otherwise an operator outside the cluster's network would see every node as down.

`/status` needs no login, because a node without a lease cannot check a password. It shows an outsider the nodes' addresses, but not the command line that the advice quotes.

A shard without a leader makes the exit status 2, although the other shards serve: most statements of a hash-sharded table then fail sooner or later.

The metrics and log lines for lost nodes come from the balancer alone. It reads the registry and the map anyway, and if every node did so, etcd's load would grow with the square of their number.
