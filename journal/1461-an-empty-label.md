# `ALTER TYPE` can refer to the empty label

Status: current.

**How it showed.** An independent check found that `BEFORE ''` and `AFTER ''` put the new label last, and that `RENAME VALUE ''` added a label.

**The cause.** The parser's tree has an empty string both for the empty label and for none.

**The fix.** `syntax.Parse` tells the statement's form from its keywords, and puts `EmptyLabel` in the tree.

**The test.** `TestAnEmptyLabelIsALabel`.

**The cost.** None. A label that an earlier release put in the wrong place stays there.
