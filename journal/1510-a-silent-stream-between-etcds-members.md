# etcd's members kept silent streams after a partition

Status: current.

**How it showed.** An independent check cut off what one node of three received, for 25 s. Four seconds after that had healed, it cut off what another sent. The remaining two refused writes for 18 s, with "this node does not know the cluster's time" (O1).
With a first cut of 30 or 35 s, and etcd's leader as the second node, that happened in seven runs of seven.

**The cause.** etcd had no leader, so no timekeeper could be elected. The first node's member had not heard from its peers since the first cut. Its streams were still on their old connections, on which TCP had backed off: it resends after about 26 s, and then after 52 s.
etcd means to close a stream after 5 s of silence. But it puts that timeout in its HTTP transport's `Dial`, which Go ignores because `DialContext` is set too. The direction of the second cut plays no part.
The first run has no log of etcd's, so it is matched to this cause by its faults and its timing.

**The fix.** `timeOutStreams` gives the streams the timeout that etcd meant them to have. No message has changed, and each member protects only what it receives.

**The test.** `TestASilentStreamIsOpenedAgain`.

**The cost.** etcd has no hook for its transport, so the fix finds it by reflection. The test fails if another version of etcd differs. A member opens its streams again after a peer has paused for 5 s.

**Not changed.** etcd sends a message as a request of its own while it has no stream, and those requests and its snapshots have no timeout at the sender. Nor has a write to a stream, which can block once the socket's buffer is full.
After a partition these may still wait for TCP to resend. No run has shown an outage from that.
