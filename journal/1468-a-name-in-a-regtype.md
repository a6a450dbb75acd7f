# A view does not follow a name in a `regtype` or an array of `regclass`

Status: superseded by [1500](1500-a-view-follows-a-regtype.md).

**How it showed.** An independent check of [1464](1464-a-view-depends-on-what-it-names.md) dumped views with `'e'::regtype` and `'{t}'::regclass[]`, which PostgreSQL did not load. After a rename of `e` or `t` they fail.

**The cause.** Only a single `regclass` is rewritten by a rename, and printed with its schema.
