# Four known bugs of schema changes that stay

Status: current. All are open. These are arguments, and no code was tried.
Subject: Migrations and DDL in blocks.

We looked again at what [1033](1033-what-a-schema-change-waits-for.md) and [1543](1543-a-query-ran-a-newer-cascade.md) left.

**A change waits for a slow commit.** The commit was derived without the index. The index can become readable first only if the commit is refused, or if its entries are added afterwards.
The first makes the write do all its work again, once for each change, against P4a. With the second a readable index lacks a committed row, and a unique one may have admitted its value meanwhile.
So for a commit on the same table, P4a and P1 leave no room for P4e. A commit on another table need not be waited for, but that takes a version and a fence for each table.

**A build waits for a split that is copying.** The split could be rolled back, as a paused one is. If it always were, builds that come more often than a copy takes would keep a shard from ever being split.
If it were only once, the test would pass, but the second index of a migration would wait for a whole copy instead of the rest of one.
The sound fix is for the children to inherit the build's pins, side logs and files. That changes both protocols, and we did not attempt it. No write waits meanwhile.

**A volatile default waits for a locked row.** The default must be stored once in the row, so the job is a writer of it, and a row lock promises that no other writer gets in.
The holder may roll back, so it cannot be left to store the value. Keeping the value outside the row would make every later read look in two places. PostgreSQL waits for that transaction too.

**A block that is older than a constraint gets 40001.** PostgreSQL avoids both cases by making the change wait, which P4e forbids.

- The cursor's snapshot has another's row with the block's own value. Both rows break the unique index that the cursor knows, and either alone is not its snapshot.
- The block has deleted a parent, and reads the children under a newer cascade. If it sees them, it sees orphans under a valid key. If it does not, it may still put the parent back.
  They must then stay, and so reappear with no write. Every answer is wrong for some way of going on, and 40001 loses nothing.
