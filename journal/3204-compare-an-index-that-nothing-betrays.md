# The upgrade left a spoiled index that the catalog did not betray

Status: current.
Subject: Upgrades (bug).

**Found by** a reading of the code, as a limit of [2403](2403-indexes-in-doubt.md). On 32c6bd69, convert the text `'now'` in an indexed column, rewrite the table for another column, and delete the row.
The index keeps its entry. The second rewrite has erased the first one's conversions, so the upgrade trusted that index for good.

**Fix.** What cannot be erased is that the table was rewritten, or that the index is a constraint's in an altered table. The migration runs `ledgerline.check_index` on each such index.
It marks one that matches as sound, and rebuilds one that differs. It remembers the verdict, because the mark can be refused four times a second while the table is busy.

**Options.** To rebuild them all needs no new code. But nearly every `UNIQUE` constraint of a table in use would be written again, with twice its space, for a fault that almost none has.
For the same reason they stay readable meanwhile. So a spoiled one answers as it did before the upgrade, until its rebuild ends.

**Cost.** One scan of the table for each such index, once.

**Test.** `TestTheUpgradeFindsASpoiledIndexThatTheCatalogDoesNotBetray`.
