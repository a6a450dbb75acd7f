# `substring` took a pattern for a position

Status: current.

**How it showed.** `substring('foobar' SIMILAR '2' ESCAPE '3')` gave `oob`, where PostgreSQL gives NULL ([journal 1243](1243-a-test-for-each-open-bug.md)).

**The cause.** PostgreSQL prefers its form of three strings for arguments that have no type yet. We lack that form, so the one with two integers was chosen.

**The fix.** The binder refuses `substring` with 0A000 if each of its three arguments is a string or has no type.

**The test.** `TestSubstringTakesNoPatternForAPosition`.

**The cost.** `substring(x FROM $1 FOR $2)` with two parameters of no declared type is refused too, since PostgreSQL takes those for strings. A cast of either to `integer` cures that.
