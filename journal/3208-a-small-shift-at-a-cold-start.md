# `restore --at` was off by up to half a second after a restart

Status: current.
Subject: Backups, restores and undo (bug).

An independent check restarted all nodes between two increments, after about a second. A restore to a time before that lacked a confirmed row, or had a later deletion.

A cold start shifts the cluster's time against the wall clock. We refused a shift of over 500 ms, and took a smaller one for drift.
A limit in proportion to the increment's length would not help: an hour's drift is as large.

etcd now keeps the time of the last cold start, and an increment records it. A time before it is refused at a shift of 2 ms, with the two timestamps that it can mean. A time after it was always right.

Test: `TestATimeBeforeAColdStartAllowsNoShift`.
