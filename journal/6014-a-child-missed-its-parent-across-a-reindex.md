# A child missed its parent across a `REINDEX`

Status: current.
Subject: Foreign keys and constraints (bug).

An independent check committed a parent after its unique index had been rebuilt, while a child's `INSERT` or `COPY` was under way. The child got 23503, and a handler then committed without it.

The rule is in [6012](6012-an-absent-key-counts-only-in-a-live-index.md). The test is `TestACheckLooksAgainIfItsIndexWasReplaced`.
