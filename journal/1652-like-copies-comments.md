# `LIKE ... INCLUDING COMMENTS` copied no comments

Status: current.

**How it showed.** The option was accepted and ignored.

**The fix.** The comments on the columns, and on the checks and indexes that are copied, come with them.

**Test.** `TestLikeCopiesComments`.

**The cost.** None.
