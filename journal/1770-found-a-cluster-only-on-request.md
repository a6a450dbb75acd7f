# A cluster is founded only on request

Status: current.
Subject: The control plane: etcd and the elected roles.

## The problem

An empty directory and silent peers are all that a node has at its very first start. They are also all that a rebuilt machine has while the rest of its cluster is down.
Independent checks showed it twice: a first node that was rebuilt with its first command, and three wiped founders of a cluster that had grown to five.
Both began an empty database, and acknowledged writes that the true cluster never had.

[614](614-a-cluster-of-one-grows-only-by-its-command-line.md) and [863](863-a-node-of-several-keeps-its-join.md) had narrowed this with rules about `--join` and a wait of 400 ms, and 863 says that the rest cannot be closed.
That was true only while a start had to found. The missing fact is in the operator's head, so the operator has to say it.

## The options

| | Why not, or why |
|---|---|
| Listen for longer | The peers may be down for any time. |
| A flag, such as `--bootstrap` | It stays in the unit file, and comes back with the rebuilt machine. |
| A file that `init` leaves on the disk | A copy of the disk from that moment founds again, at any later time. |
| **A request that lasts as long as its call** | Nothing can bring it back. Chosen. |

The node that is asked hears from every founder that it has the same list and no cluster. Then it calls the first founder, whose member of etcd may bootstrap while that call is open.
So a request that fails has changed nothing. There is no second phase to recover: once etcd's log exists, the rules for a restart finish the founding, and before that the operator asks again.
With the operator's own etcd, the request guards the cluster's record instead.

A bare `start --dir D` still founds, since no other machine can reach it. `dev` and `demo` ask for themselves in a new directory, and keep a mark there until the cluster has served, so that an interrupted first run can be repeated.

## What it let us delete, and what not

We expected to delete most of 614 and 863. That was wrong. The rule that a cluster of one grows only by its command line, the 400 ms and the calls to the first member also guard against an *old* copy from when that node was alone, which `init` does not touch.
What went is the rule that the first of two founders must not drop a damaged identity, and torture's own way of starting founders.

## What failed

The first client retried only a refused connection. A node binds its port a moment before it serves HTTP, and hangs up in between, so `start & init` failed once on a loaded machine.
A node with certificates hangs up for good on a caller that has none. So hang-ups are retried for 5 s, and the error then names `--certs`.

## The cost

One command for each new cluster. With the node already waiting, it took 0.5 s on a busy machine. A founding now needs every founder, where it used to go on without a tenth of a large list.

The tests are in `test/membership/init_test.go`, and `TestTrapAFounderWithoutJoinWaitsWhileItsPeersAreDown`.
