# A cluster of one grows only once its command line names another node

Status: current. It replaces the choice in [213](213-a-founder-that-was-once-alone.md).

## How it showed

An independent check grew a cluster from one node, cut the power, and started the first node before the others, on an old or empty disk.
That node served the old data or none, and acknowledged writes that were lost when the others stopped it.

## The cause

213 proves that `ledgerline start --dir D` cannot tell that case from a sound restart. It chose to let such a node be joined anyway, to listen for 400 ms, and to advise the operator.

## The fix

A new node does not enter a cluster of one unless the first node's `--join` names another node. It waits, and logs what to do.
A first node with such a `--join` never runs etcd alone until all that it names have answered, and never if one of them knows of more members. That depends on no timing.
So a node whose command line says that it is a whole database is one.

`TestAWholeDatabaseTakesNoNodeUntilItsJoinNamesOne` shows the refusal, the growth, and the power cut with both kinds of disk.

## What it costs

Growing from one node takes one restart of that node. Nothing changes for a cluster with two founders or more, or with your own etcd.

## What remains

- A cluster that grew in an earlier release, or whose operator has taken `--join` away again, is as exposed as before. Its first node warns at every start.
  We did not make it refuse to start, which would stop a rolling upgrade. The other nodes no longer follow it ([610](610-never-follow-an-etcd-that-has-gone-back.md)).
- A node that really is alone cannot notice an old copy of its own directory ([613](613-ask-beyond-the-members-before-a-cold-start.md)).
