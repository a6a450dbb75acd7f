# An independent check of the promises at c440a16

Status: current.

Someone who wrote none of the code repeated the check of [PROMISES.md](../docs/GUARANTEES.md), this time with `torture` and the simulation.
The seeds and verdicts are in [promises.txt](../bench/results/promises.txt).

**One known bug lost a write again:** former members of etcd on old disks form a second cluster ([613](613-ask-beyond-the-members-before-a-cold-start.md)).

**Random expressions found two differences from PostgreSQL 15 that SQL.md did not list** (seed 140302). Both repeat on a lone node. The check fixed neither, and added no test.

| Statement | Here | PostgreSQL |
|---|---|---|
| `SELECT ln(22026.47)` | `10.000000190915461` | `10.0000001909154615` |
| `SELECT date_part('epoch', '2.5 years -13 mons 20.37 secs'::interval)` | `44517620.37` | `44517620.370000005` |

By reading, a logarithm's scale follows from an estimate of its size. Ours uses all the digits, and PostgreSQL's only the leading ones, so they differ just above e^10.
The second is a float's last bit, where ours is the nearer to the exact value. `extract` gives the same in both.
