# A check was not validated when its column gained a time zone

Status: current.

**How it showed.** A `timestamp` column with `CHECK (length(a::text) = 19)` became `timestamptz`. The check stayed valid, and every row violated it. PostgreSQL gives 23514.

**The cause.** No stored value changes, and the check has the same operators, so it was taken to give the same results. But a cast to text, or `concat`, depends on its argument's type.

**The fix.** Such a check is validated again, unless it is immutable with both types.

**Test.** The last case of `test/sql/testdata/portable/alter_constraints`, whose answers are PostgreSQL 15's.

**The cost.** A scan, where such a check exists.
