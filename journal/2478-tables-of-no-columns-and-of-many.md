# Tables of no columns, and of very many, stopped increments

Status: current.
Subject: Backups, restores and undo (bug).

**Found by** an independent check. One insertion into a table without columns failed every later increment. An update of a table of 1,100 columns and no key failed its restore with 54001.

**The causes.** The library that parses the feed refuses so short a message, and we took a row without values for no row. A row without a key was found by an expression that nested once for each column.

**The fix** pads that message, tells an empty row from none, and joins a hundred columns in each call.

**The test** is `TestTablesOfNoColumnsAndOfVeryManyAreReplayed`.
