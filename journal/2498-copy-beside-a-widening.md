# A COPY goes on when its columns are widened

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check changed a column from `integer` to `bigint` during a batched `COPY`, which got 0A000. Each batch is planned anew, and needed the same types.
It now needs only types that hold the old values as they stand. The rest of the data is read in the old types, as if the `COPY` had come first, which in PostgreSQL it would.

A change that converts values still ends it: with 40001, or with 0A000 and the count once a batch has committed, since it must not simply be sent again.

Our first fix went by the types alone. An independent check then ran `TYPE bigint USING price * 100`, and one `COPY` succeeded with rows in two units. Each batch now also looks for a rewrite since the last.
Of two rewrites between the same two batches, it misses the first if that keeps the types.

Tests: `TestACopyGoesOnWhenItsColumnsAreWidened`, `TestABatchedCopyEndsWhenItsValuesAreConverted`.
