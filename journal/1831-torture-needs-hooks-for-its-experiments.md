# Torture runs its experiments only on a binary with fault hooks

Status: current.
Subject: Fault tests and the checker.

`ledgerline torture --seed 165018015 --duration 3m`, on a plain build, ended with "the experiment plain-few-values could not be done: ... conn closed".

**A wrong guess.** pgx says that when the server has closed the socket, and the plan corrupts files. A node that finds such damage late restarts itself, so we suspected that.

**The cause** was in the checker, and had nothing to do with the seed or the load. The logs of one more run showed all five nodes "killed by its supervisor", ten seconds apart.
An experiment holds its build at a fault point, and then releases it. A binary without hooks refuses the release. The nemesis takes a node that cannot be healed in ten seconds for hung, and restarts it.
Every test of torture used a binary with hooks, so none saw it.

| Option | Result |
|---|---|
| Hold nothing if there are no hooks | The kills ended. But the next run failed `steady-duplicates`: a build that is not held had ended, and its index rightly refused a duplicate. |
| Let the checks allow for a build that has ended | It would weaken them for every run. |
| **Run no experiments without hooks, and list them as skipped** | Chosen. No run on such a binary had ever got through them, so no check is lost. |

`TestTortureRunsOnABinaryWithoutFaultHooks` runs the command as a user builds it.
