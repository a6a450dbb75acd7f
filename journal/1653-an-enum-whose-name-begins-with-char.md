# An enum whose name began with `char"` stopped a restore

Status: current.

**How it showed.** An independent check gave a column the enum `"char""x"`. The restore of a sound backup stopped with a syntax error.

**The cause.** The [correction of system types](1646-restoring-what-an-earlier-release-wrote.md) took the start of that name for `"char"`.

**The fix.** It reads the whole name before it compares.

**Test.** `TestOnlyTheTypeOfAColumnBecomesText`.

**The cost.** None.

**What held.** A backup by `4942465` kept its types, defaults and values with enums named like system types, with columns, constraints and defaults that hold such words, and with text that looks like array bounds.
