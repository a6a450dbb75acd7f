# check_index took a snapshot without the time quorum

Status: current.
Subject: Time.

**How it showed.** In seed 1799500100058 of the simulation, at 5bde22ab, `check_index` called an index "not readable at this snapshot" 1.4 s after its build had ended. Its node had just woken from a freeze.

**The cause.** A statement that names no table may run once etcd has confirmed its schema, which does not confirm the time. `check_index` names none, but reads one at the statement's snapshot.
So it could also have given a clean report about the past. The node took a lease in the very millisecond of the error, and that led to it.

**The fix.** A function in `FROM` can say that it needs the time, and this one does.

**Test.** `TestAFrozenNodeChecksNoIndexAtAnOldSnapshot`.
