# Expired rows stayed for good

Status: current.
Subject: Transactions, isolation and locks (bug).

Independent checks found three ways.

- The owner walked the tables in a fixed order, so with eight that were always due, a ninth never got a job. It now takes the one that has been due longest. A table is also due at once after a rewrite.
- A job waited without end for a locked row, and kept the next from beginning. A task now waits for the table's interval or a minute, in all, and then passes over locked rows.
  To skip them at once would leave a row for an hour because a client held it, or its trigger's counter, for a moment.
- A job that could delete none of its rows was "done". It now fails, with the last reason.

`TestEveryTableExpiresAndNoRowKeepsAnother` is the test.
