# `RENAME VALUE` finds a label in a view however it is spelled

Status: superseded by [4350](4350-ddl-compares-what-a-text-means.md).

**How it showed.** An independent check renamed the label `a\b` under a view with `v = 'a\b'`. The view then failed, and gave the wrong rows once another label had taken that name.

**The cause.** A view keeps its query as text, so such a rename is refused. But the label was searched for in that text, where strings and arrays have their escapes.

**The fix.** The query is parsed, and each literal is compared with the label, as a string and as an array. A new view also records the enums of its literals, which it missed where no column is read, as in the select list of an `EXISTS`.
Defaults, checks and index predicates keep values and not text, and were right.

**The tests.** `TestALabelThatAViewSpellsIsNotRenamed`, and `TestATableFollowsTheRenameOfALabelWithEscapes`, which passed before too.

**The cost.** None. A label that is only a part of a name or of a string no longer prevents a rename. For older views see [1465](1465-a-label-in-an-older-view.md).
