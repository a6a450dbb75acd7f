# A slow scan kept its turn, and stalled the node's other reads

Status: current.

**How it showed.** An independent check of [journal 1410](1410-charge-locked-wide-rows.md) stored one row of 7 MB on a node of 512 MB. Two clients scanned another table with a regular expression.
Reads by key of a third table then took 5.4 s, where they had taken 8 ms. Beside scans with `LIKE` they took 230 ms, where they had taken 3.

**The cause.** A scan's turn was meant to last one time slice. But a slice ends only when the cores are saturated, and clients that wait for a turn use no core. So the turn lasted a page, of up to 32,768 rows.

**The fix.** A scan or a sample closes its reader after 2 ms if others wait for a turn (`Reader.TurnIsOver`). Those reads now take 7 to 8 ms.

**The test.** `TestASlowScanEndsItsTurnWhenAnotherReaderWaits`.

**The cost.** None on a node that has met no wide value. The turns themselves have one: in this run the two scans took two to three times as long as before the wide row, since they ran one at a time.
