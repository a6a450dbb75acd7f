# A lone write in another encoding was not run again

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check got 40001 for lone statements with `RETURNING` in `LATIN1`. A row might prove unprintable, so such a statement committed after its rows were sent, like a block, and a block is never run again.

It is now a lone statement like any other, and tries to encode its rows before it commits. That prints each row twice. The test is `TestALoneWriteInAnotherEncodingIsRunAgain`.
