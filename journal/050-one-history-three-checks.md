# Record one history of append-only lists, and check it in three ways

Status: current.

## The problem

The checker may not look inside the database. It must tell a wrong answer from a
strange but legal one, with a few dozen commits in each run whose outcome no client
learns. And it must delete rows and insert them again, because that is where indexes
go wrong.

## Options

None of these was measured against the others. The choice was made on paper.

1. **Registers, and a search for an order.** Each write stores a new value. An overwritten
   value leaves no trace, so most unknown outcomes stay unknown, and each one doubles the search.
2. **Lists that only grow**, as in Jepsen's Elle. One read gives the order of all writes
   to a row. But no row is ever deleted.
3. **Replay by the database's own timestamps.** Exact and cheap. But an unknown outcome has
   no timestamp, and it trusts the thing that is being checked.

## What we do

We use lists, and allow a key several lifetimes. A row's list begins at its insertion and ends
at its deletion. A delete in autocommit names the lifetime that it means to end. Otherwise one
delete with a lost answer would explain away every later loss of that key.

Three checks then read the same record, and trust different things. Porcupine uses real
times only. The search for cycles uses the lists. The third uses timestamps: each
transaction has an interval in which it may have committed, each read narrows it, and an
empty interval is a violation. That one rule covers stale reads, reads from the future, lost
writes and half-applied unknown outcomes.

"No write is held up" is not judged by latency. The machine that this was written on had a load
average between 45 and 112 on 32 cores, and any threshold would have been noise. Jobs are
stopped at each step instead, and writes must go on.

## Where the checker itself was wrong

- It compared a read's snapshot with `lease_expires` in `ledgerline.nodes`, and reported
  reads 2.5 s after their lease. The view gives wall-clock time, and cluster time had jumped ahead at a
  restart. The comparison could prove nothing even when converted, because the view shows NULL for
  a lease that has ended. It was replaced by two rules that use real time.
- It took 57P01 for a refusal, and so reported a violation when the index was built after that error.
  57P01 closes the connection, and the documents say that a build outlives its connection.
- A hand-made history showed that a row could come back after an unknown delete without the
  timestamp check noticing. Porcupine did notice. Now a delete that alone explains an absence counts as done.
