# A log that has lost its end stays marked until the loss is recorded

Status: current.

**How it showed.** By reading ([811](811-nothing-keeps-a-loss-from-being-noted.md)): a lone node that was killed between opening a damaged log under `--trust-disk` and its first sync forgot the loss. Its indexes stayed in use.

**The cause.** Opening the log removed the mark, which was the only evidence.

**The fix.** Opening it now sets the mark to a position that no log reaches. Every replica records `LostData`, whether or not it has peers, and the mark is reset only when that is synced.

**The test.** `TestTrapALostEndIsAnnouncedAfterACrashAtTheStart`.

**The cost.** Two more syncs in such a start.
