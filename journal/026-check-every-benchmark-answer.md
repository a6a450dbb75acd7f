# Check every benchmark answer by computing rows from the seed

Status: current.

## The problem

The benchmark must check every answer, on tables of up to billions of rows, from many
processes, while writes to the busiest rows overlap. The failure that matters most, a row
missing from an index, is invisible to a check of the rows that did come back.

## Options

| Option | Memory | Sees a stale value | Sees a missing row |
|---|---|---|---|
| A checksum column in each row | none | no | no |
| A copy of the table in each client | 150 bytes a row: 45 GB at 300 million | yes | yes |
| Record everything, check afterwards | grows with the requests | yes | yes |
| Rows as a function of the seed, plus what has changed | grows with the writes | yes | if the function can be inverted |

We took the last. Order ids are assigned to sellers round-robin, and to buyers by a
multiplication modulo the number of rows. Both can be inverted, so the client can list the
rows that an answer must hold.

## Overlapping writes

Keeping one request in flight for each order would make the check trivial. It would also hide
from the server the contention that a Zipf tail is there to cause. So each field keeps its
recent versions, each with the time after which a new read must no longer see it. A write
whose outcome is unknown stays possible for ever.

This is a regular register, which is weaker than linearizability: two reads during one write
may see new, then old. Nor is the atomicity of the two-order transaction checked. Fault tests
check those; the benchmark must be cheap.

## Many processes

A process owns the orders of every Nth seller and is alone in writing them, so processes need
not talk. Popularity ranks are assigned to them round-robin. A test checks that the busiest order
still gets 0.5% with six processes.

Deletes go to the less popular half. By popularity, at 30,000 requests a second, the busiest
order would be deleted 1.5 times a second, and the hottest reads would find nothing.
