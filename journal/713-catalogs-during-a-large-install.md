# Read the catalogs during a large install

Status: current.

**How it showed.** In an independent check, a query of `pg_attribute` got XX000 while a block with more than 36 changes was being installed.

**The cause.** Such a block takes several versions, and one of them had a column whose enum was gone already.

**The fix.** The catalogs describe a stand-in for such an enum.

**Test.** `TestCatalogsDescribeAColumnWhoseEnumIsMissing`.

**The cost.** For that moment the type may be named `???`. The catalogs still do not wait for an install.
