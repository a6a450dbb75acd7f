# A transaction that has read a table cannot write once another has converted it

Status: current.
Subject: Migrations and DDL in blocks (bug).

An independent check ran `ALTER v TYPE bigint USING v * 100` beside a function that locks a row, reads 5 and writes it back. The row ended at 5. A `BEFORE` trigger that read its own table stored 50000.

`ALTER TABLE` waits for no transaction, and converts the rows that one has written. It cannot convert what the transaction holds elsewhere: in a variable, in another table, or in its client.
And a trigger's statement takes the newest schema, so it handed a converted value to an older statement, whose rows were converted at the commit.

Each write now ends by looking at the tables that its transaction has read, which includes writing with `RETURNING` or with a trigger. It gets 40001 if one has other values now than at that read, or than at the write's own start.
A statement by itself runs again. A table has other values after a `USING` that is more than a cast, or a change to or from `timestamptz`, whose cast depends on the session.
After a plain cast, assigning the old value does what the conversion would have done.

The first idea was to fail only a locked read that follows a rewrite. That misses a loop without locks, a copy in a temporary table, and `timestamptz`, which needs no rewrite.
A count of conversions in each column would be exact, but would not hold during an upgrade.

The cost is some needless 40001. It hits a write to any table, and the catalog does not say what was converted by a rewrite in a block, one with a new primary key, or the first of two.

Test: `TestNoValueIsCarriedPastItsConversion`.
