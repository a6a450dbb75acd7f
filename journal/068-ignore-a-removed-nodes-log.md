# A removed node's log no longer sets the minimum log position for a vote

Status: current.

Found by reading, then shown by a test.

## Symptom

B restarts after a crash, and hears from A, whose log is the longest. A dies for good
before B or C has caught up. The shard has no leader, which is right (entry 12). But
`node remove` of A did not bring it back. Only another restart of B would have.

## Cause

Removal ended the wait for a node's recovery response. It did not touch a response
that had already come, and B went on refusing every candidate whose log was behind
A's.

## Fix

A removed node's log no longer counts toward the minimum log position that B requires
of a candidate. Its term still does. The operator gives up just what a removal before
the response would have given up.

## Why the tests missed it

The test of removal killed the node before the restart, not after it.
