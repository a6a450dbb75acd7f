# Cursors on a transaction's own rows were not charged

Status: current.

**How it showed.** By reading, and then in a run: a block inserted 50,000 narrow rows and opened cursors on them. With 200 of them a node of 256 MB took 750 MB.

**The cause.** A scan begins by listing the transaction's own entries in its range.

**The fix.** The transaction's charge is raised to the size of the lists of its open scans, if it is less. The charge for the rows covers about three.

**The test.** `TestCursorsOnATransactionsOwnRowsAreCharged`.

**The cost.** A large transaction with many such cursors gets 54000. A list is charged just after it is made, and one of up to 64 KB is not.
