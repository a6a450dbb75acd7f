# Hold every widened type to its old limit for a version

Status: current.

**How it showed.** By reading, and then in a test. While a `varchar(2)` became `text`, one node stored three characters although another still had the old type.
That one leaves out a cast to the type which a value has already, so it could copy the value into another `varchar(2)`. So it was with `numeric` and the digits of a time.

**The cause.** Only the ranges of integers were kept until every node had the new type.

**The fix.** The same check is kept for strings and `numeric`. A time is rounded and not refused, so a table whose times get more digits is offline for one version instead.

**Test.** `TestAlterTable/a_node_one_version_behind` and `TestMoreDigitsOfATimeNeedTheTableOffline`.

**The cost.** Such an `ALTER TABLE` takes one more version, or for a time makes statements wait for one. For that moment a string that is too long only by trailing spaces gets 23514.
