# Prune the linearizability search instead of reducing the hot-row workload

Status: current.

## The problem

With every writer at one row, the search for a linear order gave up in four runs. The writers of that row were then cut to ten, and the seeds passed
([178](178-speculative-updates.md)). That changed the workload of a failing fault test. It was the checker that was wrong, so the checker had to change.

## Why it gave up

A write names the state that it replaces, so the writes have one order. But what changes nothing can go in many places: a read, or a delete
whose outcome is unknown. After one wrong step, Porcupine tries every subset of those that are open before it takes the step back.

## Options

| | |
|---|---|
| Fewer writers | Tests less, and only makes the search rarer. |
| A search of our own | The result would no longer come from a well-tried library. |
| **Rules in the model that exclude orders, and cannot change the result** | Chosen. |

1. Of two reads that saw the same, one that spans the other is left out. The rest are placed in order.
2. A row's list is not replaced until all the reads that saw it have been placed, since that value never returns.
3. A delete of unknown outcome that did nothing comes last.

We first thought that the first rule was enough. It was not: seeds 15065, 15072 and 15075 gave up again, with up to 16 GB in use.
With all three, **the same three histories** are judged in under a second each, and pass. We did not measure the last two rules apart.
A run now saves its history before it judges it.

## Can it still fail?

A test compares the results with and without the rules on 2,000 drawn histories, at least 200 of each result. With the fault switch that makes a shard
trust predicted rows, the full workload failed three runs of three, under `index`, `not-written` and `unique`. They had 243 to 582 last-agent commits.
