# An upsert judged a row from before a rewrite

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check had a lone `ON CONFLICT DO UPDATE ... WHERE` wait for a row across a rewrite. It judged the old index's last version, and wrote nothing.
Only a statement that returned rows asked whether the table had been rewritten. The others left that to their commit, which a lone statement without writes does not have. It now asks too ([6012](6012-an-absent-key-counts-only-in-a-live-index.md)).

The test is `TestACheckLooksAgainIfItsIndexWasReplaced`.
