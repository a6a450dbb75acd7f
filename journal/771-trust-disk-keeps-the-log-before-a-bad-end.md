# --trust-disk keeps an only copy's log up to its damaged end

Status: current.

**How it showed.** A single node's last record was damaged, and it refused to start, as [643](643-mark-how-far-an-only-copy-is-synced.md) intends. With `--trust-disk`, which its message suggests,
it lost not that commit but all since the store's last flush. Before 643 only the one was lost.

**The cause.** A log that ends before its mark counted as corrupt like any other, and a corrupt log is set aside whole.

**The fix.** With `--trust-disk` such a log is opened as if its end were torn, and the mark is removed. Damage in the middle of a log still costs all of it.

**The test.** `TestTrapTrustingALoneDiskGivesUpOnlyTheEndOfItsLog`. The fix has no cost.
