# COPY takes long arrays in pieces

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

**Found by** an independent check ([2479](2479-a-row-that-is-too-wide-to-restore.md)). On a node of 512MB, an array of 6.4 MB failed every backup with 53200.

**Cause.** `COPY TO` reserved the whole text of a row, which can be thousands of times as long as its arrays. A closer estimate would only have moved the limit.
Reading showed the other half: `COPY FROM` refuses a line of over 30 MB there, and of over 64 MB anywhere. To fix printing alone would have made backups that cannot be restored.

**Fix.** In the text format, a row with over 1 MB of arrays is printed 64 KB at a time. It is still one message, as drivers expect, so it is printed twice: first for its length.
A line of over 1 MB has the leading elements of its arrays parsed and taken out as it arrives. What is left is read as before, and gives the errors.
A row's text may take 1 GB, as in PostgreSQL, and the restore reads lines of that length.

The first version also took elements out while a line that ends in a backslash was being split. The test against whole rows found that at once.

**Cost.** Such a row takes twice the CPU to print, and a cancel waits for its end. CSV, the binary format and `SELECT` keep their limits.

Tests: `TestASmallNodeBacksUpAndRestoresAnArrayWithALongText` and `TestArraysInPiecesAreLikeWholeOnes`.
