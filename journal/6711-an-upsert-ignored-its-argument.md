# An upsert's argument could not name a partial index

Status: current.
Subject: SQL, values and keys (bug).

An independent check got 42P10 for `ON CONFLICT (buyer) WHERE state = $1`, since the index was chosen without the arguments.

If they could decide, the statement is now planned for each execution, as a scan that may match a partial index is. The test is the script `same_values`, whose answers are PostgreSQL's.
