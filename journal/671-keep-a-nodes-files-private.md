# A node's files are its owner's alone

Status: current.

If `--dir` existed already, as on a mounted volume, it kept its mode, and Pebble makes `store/` readable by all. So every user of the machine could read the rows.

A node now runs with the umask 077, and at each start takes the group's and others' permissions from its directory. The root of a volume may belong to someone else. Then the node
takes them from each of its own entries instead. If that fails too, as on a file system without modes, it logs a warning. The logs that `ledgerline dev` keeps are private as well. Backups, keys and `cluster.json` already were.

PostgreSQL refuses to start on such a directory. That would have stopped existing nodes at their upgrade.

The test is `TestANodeWithoutCertificates/files`. The cost is that a tool which copies a node's directory must run as the node's user, or as root.
