# Refuse to draw from a sequence that an open transaction has reversed

Status: current.

**How it showed.** After `BEGIN; ALTER SEQUENCE s INCREMENT BY -1; SELECT nextval('s'); ROLLBACK`, the sequence gave out values for a second time. `CYCLE` did the same.

**The cause.** The transaction's private definition drew from the one shared counter, and moved it back.

**The fix.** That draw gets 0A000. With a `RESTART` the definition has a counter of its own, and may draw. We did not copy the counter, because others go on drawing from the original until the commit.

**Test.** `TestARolledBackAlterSequenceRepeatsNoValue`.

**The cost.** PostgreSQL allows such a transaction.
