# An open insert missed a default during an upgrade

Status: current.
Subject: Upgrades (bug).

Independent checks found it, and [3107](3107-a-trigger-came-and-went.md) and [3112](3112-a-constraint-failed-an-insert-in-an-upgrade.md) left it open. While some node was old, an open insert did not notice a default that was set and dropped again. It also got the later of two volatile defaults.

The catalog's marks of those changes are part of format 6, and an old node would drop them. We had concluded that nothing could tell.

But a mark matters only to a transaction that was open at the change, and a node with a lease sees every version ([3020](3020-a-block-looks-in-each-index-that-it-leaves.md)). So until the schema reaches format 6, each upgraded node compares the versions and keeps the same two marks in memory. Nothing is stored or sent.

If a table has had two changes while the node had no lease, every column is marked. The cost is a needless 40001 then, and for a row that lacks a column whose default's sequence is renamed. A block on a node that is still old behaves as that release does.

Test: `TestABlockMissesNoDefaultDuringAnUpgrade`.
