# The untuned baseline builds an index three times slower than PostgreSQL

Status: current, as the record of the baseline.

The commit whose subject starts with `baseline:` is the first on which we did the whole
Tallow run: load, traffic, the buyer index, the drop, and the audit. Nothing had been
tuned. Later work is measured against it.

## Figures

Measured on commit `50bbf63058660a2e458206c5ace4c159c701e544`, on a quiet 32-core VM (AMD EPYC),
with the servers on 8 cores and the clients on 8 others. PostgreSQL is 15.18. The two took
turns, three times each, with `postgres` or `ledgerline` as SYSTEM:

    RUNS=1 ROWS=20000000 bench/tallow.sh SYSTEM -- \
        --before 10s --after 5s --peak 8s --peak-after 5s --warm-up 3s

These are all six runs, in the order in which they ran. Rates are for one second.

| Run | Rows loaded | First two indexes, s | Peak | Offered | Build, s | Peak after | Unharmed |
|---|--:|--:|--:|--:|--:|--:|---|
| PostgreSQL 1 | 231,107 | 21.2 | 36,100 | 18,050 | 14.89 | 52,390 | no |
| Ledgerline 1 | 335,966 | 13.3 | 35,800 | 17,876 | 58.27 | 25 | no |
| PostgreSQL 2 | 585,281 | 17.2 | 38,300 | 19,149 | 13.92 | 50,007 | no |
| Ledgerline 2 | 316,767 | 14.0 | 35,500 | 17,725 | 41.99 | 8,513 | no |
| PostgreSQL 3 | 511,890 | 26.8 | 40,900 | 20,458 | 14.04 | 53,862 | no |
| Ledgerline 3 | 363,346 | 12.0 | 36,700 | 18,363 | 37.52 | 12,886 | no |

The peak is worked out as twice the offered rate, and rounded. The rest is as the runs gave it.
Every run ended with status 0: no wrong answer, and a clean audit.

- The median build takes 41.99 s, and PostgreSQL's 14.04 s: three times as long.
- Neither left the traffic unharmed in any run, so neither has a time that counts.
- Ledgerline's peak collapses after the build and the drop, once to 25 requests a second.
  PostgreSQL's rises. These runs do not say why.

## What is missing

The p99 of reads and writes before and during the build, the count of failed requests, why each
run counted as harmed, and the build's CPU. We kept only a short excerpt of each run's output,
and by our mistake the load's progress lines filled it. To get them, run the command again on
that commit.

It was run again later, beside the tuned version: see [PERFORMANCE.md](../docs/PERFORMANCE.md). Its p99 during a build was
5-8 seconds. So the "collapse" above is most likely the clients working that backlog off.
