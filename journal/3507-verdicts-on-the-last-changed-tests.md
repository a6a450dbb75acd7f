# Verdicts on the last changed tests

Status: current.
Subject: Fault tests and the checker.

Independent checks judged these changes to existing tests. [3570](3570-a-check-of-tests-that-could-fail-by-chance.md) has earlier ones.

| Change | Verdict |
|---|---|
| 752220a9, 1c2243d6 and d81e8d1c, which mend three tests that could fail by chance | As strict |
| 45335fb0 and 7c12a42e | Stricter |
| The two expected failures that 3530 and 3533 turned into assertions | Stricter |
| The cases that 3530 to 3535 exchanged in `TestKnownBugSomeCornersDifferFromPostgres` | As strict: those that left are asserted elsewhere |
| `TestDeletionsAreRationedUnlessHalfOfTheReserveIsKnownToBeLeft`, in 83c1189c | Eased in the very case that guarded against an outage. That commit is undone ([3504](3504-full-followers-refuse-a-delete.md)). |
