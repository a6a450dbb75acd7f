# A batched COPY whose session is ended gives its count

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check stopped a node during a `COPY` with `ledgerline.copy_batch_rows`. The client got a bare 57P01, though 500 rows stayed.
The statement's error was left out as a repetition of the connection's last one. That now takes over its hint, which has the count.

Test: `TestABatchedCopyWhoseSessionIsEndedSaysWhatItHasCommitted`.
