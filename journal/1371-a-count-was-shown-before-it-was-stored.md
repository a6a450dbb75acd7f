# A count of reads was shown before it was stored

Status: current.

**How it showed.** `TestAdviceOnIndexes` failed once in CI. `ledgerline.indexes` showed 20 reads of an index, and 17 after a node was killed.

**The cause.** A node stores its counts before it reports them, but at most ten times a second. Within that time it reported them without storing them. Its half-minutely store can come at any moment, such as just before the test's question.

**The fix.** The node waits out the interval, stores the counts, and then answers. If etcd refuses the record it still answers, since an operator needs the view then too.

**A failed attempt.** At first each waiting query had a store of its own. An independent check showed that they piled up, and that `DROP INDEX` then ran out of time for its warning. Now all that waited share one.

**The tests.** `TestACountOfReadsThatWasShownSurvivesACrash` and `TestQueriesOfTheCountsOfReadsShareAStore`. The test that failed is unchanged.

**The cost.** A query of those counts, and the warning of `DROP INDEX`, can wait a tenth of a second, and longer beyond 100 nodes. Under constant reads and queries the median rose from 7–26 ms to 103 ms.
