# A waiter for a row lock keeps its place while it is back at its gateway

Status: current. It fixes the failure at the end of [1871](1871-splitting-the-transaction.md).
Subject: Transactions, isolation and locks.

## The problem

A waiter returns to its gateway every 200 ms, so that the gateway can look for a deadlock or a dead holder. It left the queue for that round trip.
If the holder ended just then, a later waiter got the lock, which PostgreSQL would not allow, and a script that relies on the order hung.

## Options

| | Against |
|---|---|
| Keep the call open, and look for deadlocks beside it | A second goroutine and more calls for each wait, and a new message that names the holder |
| Reserve a free lock for the waiter, without a grant | A lock with no holder is a new state for every function of the table, and those behind have nobody to wait for |
| **Leave the waiter in the queue, and grant it the lock in its absence** | It may never come back |

A grant that nobody has been told of already exists, whenever a reply is lost. The absent waiter forfeits its place, and the lock, when its transaction ends or asks for
another lock, when its gateway is suspected, or after a second. Without the last, the victim of a deadlock that rolls back to a savepoint would keep a lock that it does not know of.

A wait that `lock_timeout` ends, and a pushed-down update, keep no place, since neither asks again. Nor does a request for a shared mode, whose grant may strengthen an earlier one and so is not simply taken back.

## Measured

The script that failed in its eighth try, with the holder's commit swept across the 200 ms, passed 196 times in a row at a load of over 100.
