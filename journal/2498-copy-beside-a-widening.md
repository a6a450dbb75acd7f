# A COPY goes on when its columns are widened

Status: current.
Subject: Bugs that independent checks found.

An independent check changed a column from `integer` to `bigint` during a batched `COPY`, which got 0A000. Each batch is planned anew, and needed the same types.
It now needs only types that hold the old values as they stand. The rest of the data is read in the old types, as if the `COPY` had come first, which in PostgreSQL it would.

A change that converts values still ends it: with 40001, or with 0A000 and the count once a batch has committed, since it must not simply be sent again.

Test: `TestACopyGoesOnWhenItsColumnsAreWidened`.
