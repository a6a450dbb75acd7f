# A second fill replaced the first one's rows

Status: current.
Subject: The storage engine and bulk loads (bug).

An independent check loaded two files in one block, with a savepoint between them. The second repeated 100 keys, and got no 23505.
The copy into new indexes leaves out each stored row that has a buffered write, and the statement's own inserts were then discarded unchecked. They are now checked first.

The rule is in [6600](6600-size-changes-no-answer.md). The test is `TestSizeChangesNoAnswer`.
