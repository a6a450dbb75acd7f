# A frozen node called itself ready

Status: current.
Subject: Time (bug).

An independent check froze all of a node's clocks until its lease had ended, and woke it cut off from the others. `/ready` answered 200 in 8 of 8 trials (O6). Statements failed, as they should.

`/ready` judged the lease by the node's own clock, and nothing on such a machine shows that time has passed. It now confirms the lease as a statement on the catalog does, with `Holder.Confirm`: a round of the time quorum or, failing that, etcd's word that the node has the newest schema. After 3 s without either it answers 503.

We did not demand the time quorum alone. Its loss would then take every node from a load balancer, although the operator needs one to remove the lost members. So a woken node that reaches etcd and no peer is still ready while its schema is the newest, like any node without the quorum.

Cost: a probe of a ready node takes a round of the time quorum, and up to 3 s on one that is cut off. The metric and `status` still give the node's own view.

Test: `TestANodeWhoseClocksAllStoppedIsNotReadyWithoutItsLease`.
