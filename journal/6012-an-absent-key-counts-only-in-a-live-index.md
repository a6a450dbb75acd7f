# An absent key counts only in an index that still gets writes

Status: current.
Subject: Index changes: schema leases, jobs and uniqueness.

**The problem.** A statement keeps its schema while it waits, and holds no lease. Checks of keys read an index's *newest* entries. If the index is replaced meanwhile, later commits write only its successor, and the check takes silence for an answer.
`ON CONFLICT` allowed for that. Other checks did not: [6013](6013-a-duplicate-passed-across-a-reindex.md), [6014](6014-a-child-missed-its-parent-across-a-reindex.md), [6015](6015-an-upsert-judged-a-row-from-before-a-rewrite.md) and [6017](6017-a-refusal-rested-on-a-row-that-was-gone.md).

| Option | Verdict |
|---|---|
| Hold the lease during a statement | A waiting statement would stall every index change. |
| Run the statement again, as `ON CONFLICT` does | A `COPY`, or a statement after a `setval`, cannot be, and would get 40001 from an index change (P4b). |
| Ask etcd for the newest schema | Needless, and a write would fail while etcd is away. If the node's own version has the index readable, every node still writes it. If not, that version has the successor. |
| **Look again in the successor** | Chosen. |

After a rewrite there is no successor in the statement's row format, so it gets 40001, and a lone statement runs again.
The cost is one check of the lease for a statement of a block that takes unique values.
