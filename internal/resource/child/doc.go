// Package child runs a server for bulk work in a child process of the same binary, at a priority and on
// cores that the parent chooses. Its heap, its garbage collector and its goroutines are its own, so
// a thread of its that gets no CPU holds up nothing in the parent.
//
// At idle priority (SCHED_IDLE) the child runs only where a core has nothing else to do, and the kernel
// wakes other threads on such a core as if it were free. But the child is promised no CPU at all, so its work
// must be able to leave that priority again, with or without privileges (thread_linux.go).
// At ordinary priority it can be confined to the last of the parent's cores, and the kernel then moves the
// parent's threads to the others. Several parents on the same cores choose the same ones.
//
// Invariants:
//
//   - The child exits when its parent does, however that ends.
//   - While a child runs, the soft limit on the parent's heap is lower by the child's private memory.
//
// Only Linux has it. Elsewhere Start fails.
package child

import "errors"

// ErrGone reports that a child has exited.
var ErrGone = errors.New("the child has exited")
