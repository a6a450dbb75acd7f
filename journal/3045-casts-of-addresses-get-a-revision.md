# Casts of addresses get a revision

Status: current.
Subject: Upgrades (bug).

**Found by** an independent check ([2509](2509-small-differences-in-queries.md)). `::1.2.3.4` printed as `::102:304`, and `cidr '224'` had 8 bits, so that it did not contain `239.1.1.1`.

**Cause.** Go's library lacks the first form, and we had missed PostgreSQL's rule for the second. Indexes may hold both results.

**Fix.** Input and output are PostgreSQL's at once. `host` gets a former version, and so do the casts between these types and strings. A stored cast without the new mark is a former one.
The [migration](1841-rebuild-first-and-then-change-the-function.md) then treats them as it does corrected functions.

**Options.** To put the indexes [in doubt](2403-indexes-in-doubt.md) needs no mark. But old and new nodes would derive different entries meanwhile, and a unique index would admit duplicates.
To make the corrected cast a call would hide it from all that looks for casts, such as a change of a column's type.

**Cost.** One field in format 6, on those casts alone. Every index on one of them or on `host` is rebuilt once.
Until the revision rises, such an address prints in the new form and casts to the old one. Stable functions such as `concat`, which no index can hold, follow the node that computes them.

**Comparisons.** `ANY` and `ALL` read a literal beside a `cidr` as `cidr`, and refused host bits. It is now `inet`.
The report named `IN` too, and we first changed that. But PostgreSQL refuses host bits in a list of two or more, so it stays.

**Tests.** `test/sql/testdata/portable/networks` and `TestCastsOfAddressesChangeOnlyOnceTheirIndexesAreRebuilt`.
