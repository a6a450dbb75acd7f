# `substring` takes a `SIMILAR` pattern

Status: current.

**How it showed.** `substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#')` got 0A000.

**The cause.** The binder refused any three strings, so as not to take them for a position and a length.

**The fix.** It binds them as PostgreSQL defines them: `substring(x, similar_to_escape(p, e))`. That needs format version 5, since an older node would cast such literals in a view to integers.

**The test.** `TestSubstringSimilar`. By hand, 3,000 random patterns gave PostgreSQL 15's answers.

**The cost.** Two arguments without types that could be numbers are still refused. `ee25312` took them for a position and a length, and its backups would otherwise change their meaning in silence.
