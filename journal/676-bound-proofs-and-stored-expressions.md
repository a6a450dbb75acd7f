# Two costs of planning that no limit saw

Status: current.

**A stored expression was encoded before its size was checked.** `BETWEEN` shares its left side, and an encoding copies it for each use. A `CHECK` with one constant of 1 MB under twelve of them took gigabytes.
An expression now checks its `Size` before it is encoded for the catalog, and the statement gets 54000. The test is the statement "stored shared constant" of `TestEachStatementEndsWithinTheLimits`.

**The proof that a partial index applies was bounded in steps, but not in the size of a step.** A condition of 12,000 arms and a predicate of 3,000 kept a core busy long past `statement_timeout`.
The prover now also counts the nodes that it looks at, and gives up after a million. The test is `TestAProofAboutLargeConditionsGivesUp`. The cost is that a query of such a size may not use a partial index that it could have.
