# Three tests that met the migration

Status: current.
Subject: Fault tests and the checker.

Each failed once on a loaded machine, because the migration was still at work.

- `TestAUniqueIndexThatIsLeftBehindJudgesNoRow` left no log. Its failing rebuild is tried again 2, 6, 14 and 30 s after the third time, and one of its statements waits 30 s. So the next block, with a TRUNCATE, met a try, and got 40001.
  A sleep of 8 s in the block did not show it: a try that has ended leaves the definition as it was. Holding a try half way did. That this was the failure is an inference.
- `TestRowsThatMetOnlyAPatternsFormerValuesAreRestored` took a check's becoming NOT VALID for the end. Data of format 3 is migrated twice, and that is in the first round.
- `TestAnUpgradeUnderTrafficFailsNothingOnTheOtherNodes` ended a second after the version rose. That fits its DDL meeting the pair of indexes, for whose end it now waits.

**Should a DROP TABLE fail for a job that its user never started?** It would better wait. But it holds its table's lock meanwhile, the migration's VALIDATE needs that lock, and the search for deadlocks knows of no wait for the migration.
So it keeps the documented 55006, as beside any detached job. A statement that is alone in its transaction could give its locks up and wait, as it does for a staged table.
