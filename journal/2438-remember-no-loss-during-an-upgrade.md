# Remember no loss until the upgrade has ended

Status: current.
Subject: Upgrades (bug).

A reading of the code left this open in [2341](2341-a-receipt-for-each-announced-loss.md). A leader of `32c6bd69` answers the mark of a loss, and stores no receipt. The loss was remembered all the same, so a second one of the same commits passed for it, and was not announced.

Now a comparison keeps its marks until the cluster version is 6, when every leader stores a receipt. The last release remembers no loss by itself, so there is no stored time to distrust.

`TestTrapALossIsNotRememberedBeforeTheUpgradeHasEnded` shows it, with a version that the test sets. We did not stage two losses on the old binary.

Until the upgrade has ended, a restart can announce the same loss again, and so undo a `REINDEX`.
