# A setval waited for values that nobody held any longer

Status: current.
Subject: Views, sequences and catalogs (bug).

**Found by** an independent check of [2787](2787-a-running-statement-missed-a-setval.md). Once another node had drawn several values in one call, every later `setval` was a job, and so waited for the lease of a node that had just died.

**Cause.** The server's count of lent values never fell.

**Fix.** A node repays what it has borrowed once none of its statements can hold any. It looks every 100 ms while it owes some. A lost repayment errs on the safe side.

**The option that we left.** A loan could expire. That would cover a borrower that dies, but a node whose clock has stopped would use old values.

**What is left.** `setval` is still a job while a statement holds values, and for good after a repayment has been lost or the server has changed.

**Cost.** Up to ten messages a second for each sequence that a node borrows from.

Test: `TestASetvalNeedsNoVersionOnceTheStatementsThatDrewHaveEnded`.
