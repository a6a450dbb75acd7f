# A Sync during COPY does not end the transaction

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check sent `DELETE`, `COPY` and a failing `INSERT` as one batch. It got 23505, and the first two were committed.

A driver sends Sync behind Execute before it knows that the statement is a `COPY`, and the protocol ignores that Sync. The node had taken it as the end of the batch.
It now looks at the next message again after the data. Unless that is Sync, the transaction becomes one of several statements, before the `COPY` checks its keys.

Never to commit such a `COPY` by itself would have cost it its retries and `ledgerline.copy_batch_rows`. With that setting the last batch still commits like the others.

Test: `TestASyncDuringACopyDoesNotEndItsTransaction`.
