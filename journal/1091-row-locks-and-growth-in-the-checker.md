# Row locks, growth and missing files in torture and the simulation

Status: current.

Both had passed builds with wrong answers and lost writes, because their clients locked rows in few ways and their clusters were always founded whole. All that is added here is opt-in, so every seed and plan keeps its design and its schedule.
None of it is in CI yet: twenty runs are too few to call it steady ([raw results](../bench/results/torture-111011-111041.txt)).

- **`--locks`** has statements of many shapes that lock or write several rows, and row locks as mutexes.
- **`--grown`** begins with one node or two. The first node later returns with its disk from any stage of the growth, and the nodes start in any order.
- **`missing-file` and `short-file`** remove any one file, or cut it off.

The simulation takes them through `WITH`. Each switch below takes a fix out, and each of these seeds passes without it.

| Without | `WITH` | Seed | Caught by |
|---|---|--:|---|
| `table.ignore-moves` | `locks` | 5 | `rows` |
| `table.skip-changed-rows` | `locks` | 5 | `rows` |
| `plan.aggregate-skips-locks` | `locks` | 5 | `row-lock` |
| `shard.trust-lost-locks` | `locks` | 1, after three others had missed it | `row-lock` |
| `control.ignore-silent-peers` | `grown,old-disk,kill-all` | 13 and 22, but not 25 | `exit` |

The two kinds of damage have not been shown to catch anything. Nor did removing, emptying or halving each file of a lone node in turn give a wrong answer: the node served all its rows, or refused to start.

**Our own mistake.** With `--fleet` as well, a node with an empty disk waited for ever for the only node in its `--join`, which had been lost or removed (seed 110004). The documents say that it waits, so the two variants now exclude each other.

**Still missing** are faults during the growth itself, an old disk in the middle of it, and an old copy of a single file.

## A rolling restart on a starved machine still fails requests

It failed nothing with twelve nodes on two or three cores that they shared with other work. With twelve nodes and the checker on one core, five transactions got 40001 (seed 111031, [its plan](../bench/results/torture-111031.plan)).
All five lasted through a restart, as those do that the checker makes to hold a row lock for that long. No request got 57P03, and no answer was wrong.

Healthy nodes took each other for silent every few seconds, and a stop took 3 to 7 s. We ran it again with more logging, for three restarts, and stopped it before its verdict.
One of the three nodes left while it still led two shards: `Resign` gave up after 0.7 s, because no peer had said just then that it could lead. Those shards had an election, which loses their locks.
A starved peer is unable or silent for longer than that, and nothing tells it from one that is stopping too. Leaders also broke the locks of nine transactions, which we did not trace.

No fix has been tried. The next step is for a stopping node to wait the full 4 s for a shard that has row locks, and then to fall back on any voter that answers.
