# A dropped user cannot fetch or commit

Status: current.

**How it showed.** In an independent check, a user who had been dropped went on fetching from a cursor, and committed the writes of an open block.

**The cause.** The role was checked only when a statement began.

**The fix.** It is checked again before a portal goes on, and before a block that has written commits.

**Test.** The case about revocation in test/security/privileges_test.go.

**The cost.** One more look at the node's lease for each such `COMMIT`.
