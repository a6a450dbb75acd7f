# A floor that outlived its node

Found by reading, then shown by a test.

## Symptom

B restarts after a crash, and hears from A, whose log is the longest. A dies for good
before B or C has caught up. The shard has no leader, which is right (entry 12). But
`node remove` of A did not bring it back. Only another restart of B would have.

## Cause

Removal ended the wait for a node's report. It did not touch a report that had already
come, and B went on refusing every candidate whose log was behind A's.

## Fix

A removed node's log no longer counts toward the floor. Its term still does. The
operator gives up just what a removal before the report would have given up.

## Why the tests missed it

The test of removal killed the node before the restart, not after it.
