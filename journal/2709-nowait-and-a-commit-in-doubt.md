# NOWAIT waits for a commit in doubt

Status: current.
Subject: Transactions, isolation and locks (bug).

**How it showed.** In an independent check a gateway died in a commit on two shards, of which one had lost its majority. On the other, `NOWAIT`, `SKIP LOCKED` and `lock_timeout` all waited for that row.

**The cause.** A leader waits for the intents under a lock, whatever the request says.

**It was left open** until [3021](3021-nowait-gives-up-on-an-overdue-commit.md). To end that wait would help only a statement that names its rows by key. Any other, such as a queue's,
first reads them at its snapshot, and that read waits for the same intent. So reads and pushed-down updates would have to carry the patience too.
