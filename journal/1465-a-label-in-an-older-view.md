# `RENAME VALUE` finds a label in an older view that does not list its enum

Status: superseded by [4350](4350-ddl-compares-what-a-text-means.md).

**How it showed.** An independent check made a view with `EXISTS (SELECT v = 'a')` under `2f7de1f`, upgraded, and renamed `a`. The view got 22P02, and so did the restore of a backup that had succeeded.

**The cause.** [1460](1460-a-label-with-escapes-in-a-view.md) records such an enum only for new views.

**The fix.** A view that spells the label and does not list the enum is bound again, to see of which types its literals are.

**The test.** `TestALabelIsNotRenamedUnderAnOlderViewThatDoesNotListItsEnum`.

**The cost.** A view that spells the label and can no longer be bound prevents the rename too.
