# A session ends if another database takes the name of its own

Status: current.
Subject: Sessions, the wire protocol and COPY (bug).

An independent check paused a node, and swapped the names of two databases. A block on that node read from one, deleted from the other, and committed.

A rename waits until the database has no session, but it cannot see those of a silent node. And a session knew its database only by name.

A session now remembers the id that the name had at its first statement, and ends with 57P01 once it has another. Refusing the rename instead would let one dead node block it.
A session that only listens finds out at its next statement.

Test: `TestASessionEndsIfItsDatabasesNameHasPassedOn`.
