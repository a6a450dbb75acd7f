# A write in a query without columns lost its rows

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check found that `WITH u AS (UPDATE ... RETURNING 1) SELECT FROM u` committed, and returned no row.
A write's rows are kept as bytes until it has committed, and the end of the bytes stood for the end of the rows. They are now counted.

Test: `TestAQueryWithoutColumnsReturnsTheRowsThatItHasWritten`.
