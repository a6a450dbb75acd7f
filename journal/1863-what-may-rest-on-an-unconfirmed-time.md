# What may rest on an unconfirmed time

Status: current.
Subject: Time.

## The problem

An independent check read the time quorum ([journal 1710](1710-a-fixed-quorum-of-registers.md)) and what was built on time beside it. The registers, rounds, votes and seals held.
The faults were around them. Each was found by reading, and then shown by a test.

| Hypothesis that held | What happened | Fix |
|---|---|---|
| A sealed member never finishes a stalled change of epoch under load | It looked only after 250 ms of quiet, and each failed round ended that. Three members whose sealer had gone stayed down for the test's whole minute. | It measures the time since it found itself sealed. |
| A sequence's server stalls between its check and its reservation | It got a block above its successor's: 65, then 34. No clock was wrong. | It reads its assignment again after each reservation. |
| Without the quorum, etcd alone confirms a statement that names no table | That confirms the schema, not the time. A frozen node gave 3 after 34 from `nextval`, exported an old snapshot, and granted an advisory lock again that another session had. | The plan says whether it needs the time. So does a session with an advisory lock. |
| That choice was made from the plan before it was made anew | A prepared query whose view had come to read a table missed a row. | The statement starts again. |
| A `COMMIT` without writes judges its locks by an unconfirmed time | It succeeded after another session had had the table or the advisory lock. | It asks the quorum, and then needs a live lease before it compares tenures. |
| A query that runs again keeps something of its first attempt | In a read-only session with one snapshot, `pg_class` lacked a table whose creation had been acknowledged. | The kept catalogs end with their snapshot. |
| `status` does not know of the quorum | With an external etcd, two nodes of five that served no table were "degraded". | It says "not serving", and names the silent members. |

## The decision

Which statements may do with etcd alone? They must include `ledgerline.remove_node`, which is volatile, or the operator is locked out.

| Option | Result |
|---|---|
| Count the confirmations that etcd gave, and have `nextval` wait for a round if one is outstanding | Built first. It cannot help a snapshot, which is taken by then. |
| Remember in the statement that its time is unconfirmed, and refuse there | Not built. A round fails within 10 ms during any change of epoch, so a rolling restart would fail `nextval`. |
| **The plan says so** | Three functions are listed. It needs no state, and the statement waits as one on a table does. |

## Hypotheses that did not hold

- **A volatile function or a row escapes before the check.** Every kind of node reports its expressions, and cursors, portals and `COPY` confirm first or before their first row. This was only read.
- **A foreign key's look-up decides by `Earliest`.** It does, but its first request has marked the index's shard as served at `Latest`, so a later change is above both.
- **Epochs get stuck.** Clients checked a counter and a sequence through growth from one node to two, three and five, an old disk, an empty one, restarts of most members and of all, a drain and a removal,
  eight nodes with relays under pauses, and an upgrade from `32c6bd69` with a node paused through the switch. Of about 14,000 pairs of statements none was stale, and the longest wait for service was 4.8 s. Each was one run, with the embedded etcd.
  Sequence values were out of order only before the cluster's version had risen, as they are in that release.

Not tried: an etcd that has gone back under running nodes, which is outside the fault model.

## Wrong guesses

The first tests of the locks cut the frozen node off from etcd too. Its renewals then retried every 50 ms, and noticed the loss before the statement came. A node that still reaches etcd renews only every 2.5 s, which is the window.
