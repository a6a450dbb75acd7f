# Kills during a first start, a join, a split, a drain, a removal, an upgrade and a restore

Status: current. No bug was found.

A script killed one node, two or all at random moments, several times in each run, and started them again at once. Unsynced writes were lost, except those of etcd and of the last release's binary.
Every node then had to become ready, and to return all 20,000 rows by a scan and by ranges of an indexed column. All moves and jobs had to end.

53 first starts of one to five nodes passed, and 37 runs of the other kinds. Only three or four each were of a drain, a removal, an upgrade and a restore. The moments were not aimed at single steps.

Four runs failed, none through a fault of the database. In one, a node's port was in use when it first started. In three, the script waited for a lone node with a new `--join` before it had started the nodes named there.
