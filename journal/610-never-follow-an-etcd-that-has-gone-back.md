# A node never follows an etcd that is behind what it has seen, nor empties its disk for one

Status: current.

## How it showed

An independent check grew a cluster from one node to three, killed all three, and started the first on a copy from when it was alone. That node started as a whole database.
The two sound nodes then used its etcd, and it added them as learners, which made them erase their own. Half of the acknowledged rows and a table were gone for good.
With an empty disk in place of the copy, the two sound nodes exited as "another cluster's".

## The cause

The client of etcd refused a sole member only if it had seen several since its process started, and it counted learners. A node emptied its disk for any leader that listed it as a learner.

## The fix

Indexes, terms and revisions rise in a second cluster too, so they cannot show which is behind. Two facts can: etcd never shrinks to one voter, and never takes a removed member back.

- The client refuses a member whose voters are past by either fact. It starts from what the node's directory knows.
- A member counts a node as silent if that leads, or claims a later index, with such a membership.
- A member gives up its disk for a new member ID only when that etcd confirms that it has removed the old one.
- A node that knows of a cluster, from its directory or from a node in `--join`, never begins a new etcd.
- The file that marks a node as having been in a second cluster is now synced. No test shows that.

## Tests

`TestTrapSoundNodesDoNotFollowAFounderThatStartedUnheard` on real processes, and the three in `member/fork_test.go`.

## What it costs

After such a start the sound nodes wait until the operator has emptied the first node's directory, since its answer no longer counts toward their recovery quorum.
A node that has never been a member knows of no removals, so it can still be misled by a majority of former members.
