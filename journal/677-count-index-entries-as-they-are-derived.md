# A commit counts its index entries as it derives them

Status: current.

A commit derived the entries of all its indexes, and only then compared their size with the limit. An INSERT of 14 MB into a table with 100 covering indexes took a node of 512 MB to 1.5 GB before it was refused.
Two million small entries did much the same, as each takes a hundred bytes beyond its key.

The entries of readable indexes are now counted as they are made, with that overhead. The commit gets 54000 once they pass the limit of a transaction, or the memory that the node has for uncommitted rows.
Entries of an index that is being built are not counted, since it must not refuse a write. To bound many such commits at once, each counts its rows once more for every four indexes toward the bytes that a gateway has under way.

The test is `TestAWriteIsRefusedBeforeItsEntriesFillTheNode`.

The cost is a lower limit on small nodes: with 512 MB, one transaction can write about 450,000 entries. Large commits to a table with four or more indexes overlap less.
