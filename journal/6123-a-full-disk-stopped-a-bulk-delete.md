# A full disk stopped a bulk DELETE

Status: current.
Subject: Transactions, isolation and locks (bug).

An independent check found it. A full shard admitted only commits that put nothing, and each batch replaces its cursor. So neither a job nor an expiry could free space.
A cursor now counts as a gate does. `TestABulkJobAndAnExpiryDeleteOnAFullDisk` is the test.
