# A function's cost of two digits was read as its first

Status: current.

**How it showed.** `TestNoFunctionAllocatesFarMoreThanItReserves` failed now and then: `similar_to_escape` allocated 1.4 MB within a quota of 128 KB. In the other runs its time slice ended first.

**Cause.** It declares `copies=10`, and only one digit was read. So it reserved a tenth of what it should against `--memory`.

**Fix.** Read the whole number. That test is unchanged. It had failed in about a third of 48 runs, and then passed 60.

**Test.** `TestADeclaredCostMayHaveTwoDigits`.

**Cost.** A very long `SIMILAR TO` pattern is refused sooner on a node that is short of memory.
