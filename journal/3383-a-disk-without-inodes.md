# A disk without inodes counted as hung

Status: current.
Subject: Recovery from old, empty, full and corrupt disks (bug).

An independent check used up the inodes of three disks. Inserts went on until the store needed a file, and then hung. Reads got 57P03, and `status` advised an empty directory.

The node went by free bytes alone. Now each of a file system's last 512 inodes counts as at most a megabyte, in the one place where free space is read. So all the rules for a full disk apply. A file system that reports no inodes is left alone.

Test: `TestADiskWithoutInodesIsFull`.
