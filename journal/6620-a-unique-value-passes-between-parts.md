# A unique value that passes between the parts of a feed can stop a subscriber

Status: current.
Subject: The change feed (bug).

An independent check deleted a row, and inserted its unique value under another key. One part was ahead, so the other got 23505 for ever. This is still open: `TestKnownBugAUniqueValuePassesBetweenParts`.

Parts have no common order. We weighed three cures, and built none:

- To give such a table to one part keeps the order. But `CREATE UNIQUE INDEX` would then move rows between parts, which [5040](5040-no-row-moves-between-the-parts-of-a-feed.md) forbids, and an index change may not be refused.
- To make a part wait for the others' confirmations ties consumers together that need no order, such as those that write to a queue.
- To refuse the publication stops those consumers too, and a later index would bring the case back.
