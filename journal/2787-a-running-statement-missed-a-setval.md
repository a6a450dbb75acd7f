# A running statement missed a setval

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check. After another session's `setval`, a statement went on using up to 4,096 values that it had drawn ahead.

**Three causes.** The server of a sequence published no version for a `setval` if it alone had reserved blocks, although other nodes' statements held values from them.
A statement looked for a `setval` only in the schema that it began with, which also kept its node's block with `CACHE`. And nothing checked the values that it held.

**Fix.** Each draw looks at the node's latest schema. It gives back what it holds if that counts another `setval`, or if the node has no lease.
A server that has lent values publishes a version after it has set the counter. It lends its own node none.
That version does not set the counter again, which could give a value twice, and would miss a sequence that is not yet committed.

**Cost.** A draw reads the clock once more. A `setval` is a job once another node has taken several values in one call.

Test: `TestASetvalHoldsForAStatementThatIsRunning`.
