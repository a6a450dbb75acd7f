# Serve each client connection with one goroutine

Status: current, but since [86](086-bound-large-commits-and-statements.md) large messages count against the memory budget.

## The problem

A read by key may cost about 100 µs of CPU in the whole cluster. The connection must take
little of that. Yet it has to do two things while a statement runs: obey a cancel request,
and notice that the client has gone. A statement that waits for a lock does no I/O, and
holds its own locks meanwhile.

## Options

These were weighed, not built side by side.

| Option | Cost for each request |
|---|---|
| A reader goroutine that feeds an executor | Two hand-offs. It sees a closed socket at once. |
| A watcher goroutine, or a new context, for each statement | A goroutine or several allocations, for an event that is rare. |
| One goroutine, and a periodic check of sockets that have been busy for a while | Three uncontended locks for each message. A lost client is noticed within a second. |

We took the third. Waking a thread is expensive on our test machine: in entry 25 the same client
used over twice the CPU when it had idle threads to wake. One context serves a connection's
messages until something cancels it.

Measured afterwards, by profile, with pgbench reading by key on a busy machine: this package
took about 23 µs of a request, 14 of them in the one write and 5 in the read. It made about
two allocations, in pgproto3's decoding of Bind and Execute.

## Why not pgproto3's Backend

We use its message types, but frame the bytes ourselves. Reading its source showed three things:

- It allocates the length that a header claims, before any of the body has arrived. We now do too, but only
  once the memory quota allows it ([86](086-bound-large-commits-and-statements.md)).
- It cannot look at the next message. We need to know that Sync follows Execute: the
  statement can then commit in one call, and be retried without the client noticing.
- It drops its write buffer whenever that has grown past 1 KB, which ten rows do.

## COPY

`encoding/csv` cannot tell `""` from an empty field, which is how CSV tells an empty string
from NULL, and has no escape character. So the three formats are our own code, checked by a
round-trip property and a fuzzer. A reader reports the end only after CopyDone, not at `\.`
or the binary trailer: the client may still abort in between.

## Known gaps

- A cancel request must reach the node that holds the connection. Behind a load balancer it may not.
- The periodic check sees a closed socket only if no unread bytes lie before the close.
- Messages are bounded one by one (64 MB), not together, and do not count against `--memory`.
- Line ends are `\n` or `\r\n`. PostgreSQL also takes a bare `\r`.
