# Bound a build's memory by the free heap, and always admit sixteen statements

Status: current.

**Symptom.** Under the race detector, three backfill tests failed: with `--memory 128MB`, a client's
one-row write got 53200 during a build. That breaks P4.

**Cause.** Two things together. Of such a node's 44 MB heap limit, the runtime and etcd take over 30
before any work, and a build was promised 14. And once the heap was full, admission refused every new
statement, even if it was the only one, which frees nothing.

**Fix.** A build gets at most half of what the idle heap leaves. A full heap holds statements back
only when many are running: sixteen may always run. The tests were not changed.

**Why tests missed it.** The backfill tests were written before admission control, and passed with it
at normal speed. The race detector makes a build last long enough for the 500 ms admission timeout to
run out.
