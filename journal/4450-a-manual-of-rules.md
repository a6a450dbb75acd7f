# The manual gives rules, and one page keeps the rare cases

Status: current.
Subject: Goal and foundations.

**The problem.** The Markdown in `docs/` had grown to 222 KB, and the README had been mostly a table of bugs. Each fix had added its case, and each attempt to save space had taken out nouns:
"So is one after the first row of a table that is gone again by the next run." An independent check found that a newcomer could not read such sentences, and that the term "block" was not defined.

| Option | Result |
|---|---|
| Pack the sentences further | That is what caused the problem. |
| Delete the rare cases | The promise S1 says that what is not listed is as in PostgreSQL, so each deletion would make it false. |
| **Keep the rule in the manual, and list the rare cases on one page** | About 173 KB, and 17 KB in [RARE-CASES.md](../docs/RARE-CASES.md). We first put that list in the journal, which made the manual look shorter. But it has to stay current, so it belongs to the manual and counts. |

A case stays in the manual if it changes how an ordinary application or operator must act. A known bug keeps its symptom, its way round and its test, and its own entry has the conditions.
The changelog keeps every step, and only those fixes after which a user must check data. Its lists of features are the manual's job.

## A figure that flattered us

The README said that we serve 1.1 times PostgreSQL's requests. That run gave both systems 512 connections, which suits us and costs PostgreSQL a fifth.
An independent check measured `e213b35d` again, on eight cores of a busy VM, with three nodes, 5 million rows and the buyer index. These are thousands of requests a second, in three runs:

| | A small C client, the systems in turn | `ledgerline workload`, not in turn |
|---|--:|--:|
| PostgreSQL 15 with standbys, 64 connections | 96, 91, 86 | 75, 90, 95 |
| PostgreSQL, 512 connections | 79, 68, 68 | 67, 73, 79 |
| Ledgerline, 384 and 512 connections | 78, 78, 62 | 96, 78, 89 |

The medians give 0.86 and 0.99. The C client checked no answers, and its PostgreSQL had `full_page_writes` off. From now on each side gets its best number of connections.
