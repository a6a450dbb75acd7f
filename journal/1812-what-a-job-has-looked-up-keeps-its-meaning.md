# What a job has looked up keeps its meaning

Status: current.
Subject: Migrations and DDL in blocks.

**The problem.** An `ALTER TABLE` is bound once, and its job runs for hours. Other DDL was kept off its table, but not off the things that it names. After `RENAME VALUE`, a conversion between an enum
and text went on with the labels that it had copied, and a row that was inserted as `basic` read `pro`. After a sequence was renamed, a new column's default drew from a namesake, or failed.
`DROP TYPE` had a check of its own, which missed an enum that only a `USING` names.

**The options.**

- *Rewrite the job on a rename,* as a table's defaults are rewritten. That cannot work for labels: the rows that were converted before the rename already hold the old text.
- *A check in each statement.* That is how the bugs arose. A sequence's name is lost by `RENAME`, `DROP SEQUENCE`, `DROP COLUMN` and `DROP TABLE`, and its counter by `RESTART` and `TRUNCATE ... RESTART IDENTITY`.
- *Reserve the objects for the job.* That needs a stored list, and would refuse `ADD VALUE` and `COMMENT` for hours.
- *Compare meanings.* Chosen. Whatever the statement, the schema that it would leave is compared with the published one, for each enum and sequence that a running alteration has looked up (`catalog/relied.go`).
  A difference gives 55006. Nothing new is stored.

The comparison runs at the statement, and again at its commit, because a block can be older than the job. In the other direction, the job's statement touches those objects, so the job does not begin if one has changed since it was bound.

**Test.** `TestEveryKindOfDDLBesideEveryKindOfJob` holds each of 12 jobs, alone, detached and in a block, and runs each of 35 statements beside it. It has no expected answers: a statement must be refused, or leave the schema and rows
of some serial order, which the test computes on the same server. A new kind of job or of DDL is one more line. It showed that a job in a block is not protected from harmless changes: its `COMMIT` gets 40001, and leaves nothing,
after another's `ADD VALUE` or `COMMENT` on an enum that it uses, or a `LIKE` of its table. `TestDDLThatIsOlderThanAJobCannotTakeItsNames` has the commit.
