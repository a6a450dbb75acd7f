# A name that was chosen for a key was taken meanwhile

Status: current.
Subject: Migrations and DDL in blocks (bug).

In CI, seed 1799500534012 of the simulation failed at 54b374d0. A `CREATE TABLE` got 42P07 for the name of its primary key, which nobody had written.

The name was free when it was chosen, and another transaction's commit took it before this one's next statement. The draft was then checked like a new statement, so the client got an error that it does not retry, though a retry would choose another name.

If only a key or a sequence of a new table has lost its name, the block now gets 40001. If the client did write that name, its retry gets 42P07.

Test: `TestAChosenNameThatIsTakenMeanwhileAsksForARetry`.
