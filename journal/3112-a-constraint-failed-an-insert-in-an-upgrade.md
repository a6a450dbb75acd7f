# A new constraint failed an insert during an upgrade

Status: current.
Subject: Upgrades (bug).

An independent check added a column with a volatile default and then a unique constraint, beside an open insert during an upgrade. The insert got 40001, since [3103](3103-an-open-insert-kept-a-replaced-default.md) took any second revision for a replaced default.

The row now fails only if the default is gone or no longer volatile. Our first try changed only the path of a row that follows a rewrite, and the test still failed.

The cost: until the upgrade ends, a row gets the later of two volatile defaults, as in the last release. Nothing that old nodes store tells them apart. We did not discount the revisions that add a constraint, since one statement can do both. [3366](3366-defaults-came-and-went-in-an-upgrade.md) has since removed that cost.

Test: `TestABlockLosesNoWriteDuringAnUpgrade`.
