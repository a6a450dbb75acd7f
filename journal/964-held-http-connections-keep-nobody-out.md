# HTTP connections that are held open keep nobody out

Status: current.

**How it showed.** On a node without certificates and with 600 descriptors, 346 idle HTTP connections made the port refuse every new one, for SQL too.

**Cause.** Only the port's rule of [673](673-bound-sockets-by-the-limit-on-descriptors.md) bounded them, and that refuses the newest.

**Fix.** That server now closes its oldest connection when it has a sixteenth of the descriptors, or 4,000, as the one for outsiders does. A connection does not count while it serves a path between nodes, because etcd's streams never end.
Such a node trusts every caller, so one that speaks as a node can still use up its sockets, as it can erase its data.

**Test.** `TestHeldHTTPConnectionsKeepNobodyOut`.

**Cost.** Beyond that number, a new HTTP connection waits for up to a second, and an idle one or a long profile may be cut.
