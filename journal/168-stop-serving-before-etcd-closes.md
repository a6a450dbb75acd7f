# A removed etcd member must stop serving clients before its database closes

Status: current.

The check was repeated on `4c828be`, by someone who had not read the database. [GUARANTEES.md](../docs/GUARANTEES.md) has the counts.
Earlier runs had been starved, so twelve at most of the new seeds ran at once on 30 cores, beside a replay or two. The two on 200 nodes ran alone.
Of 58 runs, 57 passed. Those on 200 nodes made 67 and 55 commits to the large table.

The four seeds that were run again had a quieter machine than before. So their passes do not show that the cause is gone.

## Seed 17053

**Symptom.** On 200 nodes, with `--fleet --rolling --hot-row`, nodes 1 and 4 panicked with a nil pointer, at 51 and 57 s. The stack is a `Range` of the embedded etcd, in
`baseReadTx.UnsafeRange`. No other check failed. We did not run it again. Its plan is [torture-17053.plan](../bench/results/torture-17053.plan).

**Cause.** Each died in the second in which the other members removed it from etcd. By etcd's source, the transaction that was nil is so
only once the backend has been closed, which a server does as it stops. So we infer that the member stopped while a read that had passed its wait was still to run.
No directed test has confirmed that.

**Why earlier runs missed it.** The 52 smaller runs added 265 etcd members without it. We suppose that the window is short, and that 200 nodes send a member more reads.
Other runs on 200 nodes replaced etcd members and passed.

**Fix,** in `016629a`, by another author. We had stopped the clients' server when etcd said that it was stopping, and etcd did not wait for that.
It does wait for goroutines that are attached to it, so that is now done in one. Recovering from the panic would have hidden the read, not prevented it.
A directed test holds the clients' server open, and failed before the fix because the database was closed under it. It did not reproduce the panic itself.
The plan of seed 17053 then passed, once, with seven new etcd members.

The same reader checked `b5b7ce1` and `370a260`, which the checker had written. Both are as strict as before: the search drops only a read that spans another of the same view, and its other rules only narrow the orders that it tries.
