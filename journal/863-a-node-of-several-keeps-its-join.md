# A node of a cluster of several refuses to run without its --join

Status: current. It narrows what [614](614-a-cluster-of-one-grows-only-by-its-command-line.md) left open; the rest cannot be closed.

**How it showed.** An operator could take `--join` away from a node, and it served on. Much later, on an old or empty disk, that command line made it a whole database. That held for any node, not only the first.

**The cause.** The directory knows the peers, so nothing needed `--join` until the directory was gone.

**The fix.** A node whose directory was last used with a `--join` that names another exits if it is now given none, and says what to add. So such a command line never gets into service.
A node that is still alone, or that has `--etcd`, is exempt.

**The test.** `TestANodeOfSeveralRefusesToRunWithoutItsJoin`.

**The cost.** `--join` is no longer optional after the first start.

## What cannot be closed

- **The command line is changed in the same stop in which the disk is lost** (`TestKnownBugAFounderWithoutJoinServesAloneWhileItsPeersAreDown`). With an empty disk and silent peers, the node has exactly
  what the very first `ledgerline start --dir D` has, and that must serve. A file outside the directory would not help, since a replaced machine lacks it too.
- **A node that already ran without `--join` in an earlier release** goes on. Refusing it would stop a rolling upgrade.
- **Growth with an unchanged command line cannot be allowed again.** Once a first node without `--join` may be joined, its empty disk leads to the first case with no mistake by anybody.
  Stopping it when its peers call comes too late for the writes that it has acknowledged by then. So there is no safe behaviour under which such a cluster grows.
- **Former members that are cut off.** We checked the proof in [613](613-ask-beyond-the-members-before-a-cold-start.md), and it holds: only a changed command line differs between its two histories.
  The like rule would be to remove the last member of a former set only after one of them has been restarted with a `--join` that names a node outside it. But a dead machine cannot be restarted, and its old command line
  comes back with its old disk, so etcd could no longer replace dead members. Nor would it bind a drained one: the copy of its disk is from before the change, and so cannot refuse the old command line as above.
