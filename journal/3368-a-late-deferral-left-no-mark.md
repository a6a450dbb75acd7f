# A late SET CONSTRAINTS hid a given-up value

Status: current.
Subject: Foreign keys and constraints (bug).

An independent check had two blocks take and give up one value of a deferrable constraint, which was replaced between them. Both committed if either then deferred the constraint.

A commit checks and marks the values that it has given up ([2701](2701-a-commit-confirms-its-free-keys.md)), but not those of a deferred constraint, which have no lock and may be duplicates. It asked whether that is deferred at the commit.
The same mistake went the other way: a value that was had only while the constraint was deferred left a mark after `SET CONSTRAINTS ... IMMEDIATE`, and so failed another block.

Each `SET CONSTRAINTS` now keeps its place among the writes, and the one before it. A value counts if its row was there at any time when the constraint was immediate. A savepoint restores that list with no further code.

The cost is about 100 bytes of the transaction's memory for each such statement after a write. Test: `TestADeferrableValueIsALockOnlyWhileItsConstraintIsImmediate`.
