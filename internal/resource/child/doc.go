// Package child runs a server for bulk work in a child process of the same binary, and confines that
// process to some of the parent's cores. Its heap, its garbage collector and its goroutines are its own.
//
// The child runs at ordinary priority on the last of the parent's cores, so the kernel moves the
// parent's threads to the others. Several parents on the same cores confine their children to the
// same ones, and so together lose no more cores than each would alone. Idle priority (SCHED_IDLE)
// on all cores does worse on a busy machine: the child then runs for tens of microseconds at a
// time, which nearly doubles its CPU time, and the kernel promises it no CPU at all.
//
// Invariants:
//
//   - The child exits when its parent does, however that ends.
//   - While a child runs, the soft limit on the parent's heap is lower by the child's private memory.
//
// Only Linux has it. Elsewhere Start fails.
package child
