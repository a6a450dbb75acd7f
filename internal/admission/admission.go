// Package admission keeps a node that is offered more than it can do from
// taking on more than it can bear.
//
// Go's scheduler has no priorities. A heartbeat, a lease's renewal or a probe of
// the clock waits behind every goroutine that is ready to run, and does so at
// each hop. The only protection is to keep that line short. So surplus work
// waits here instead, parked. If it goes on piling up, new work is refused.
//
// The cores and the heap belong to the process, so there is one gate.
//
// Invariants:
//
//  1. Work waits only for the cores. A statement that is held up by anything
//     else (a lock, an election, its client) soon stops counting against others,
//     without having to say so.
//  2. Only Enter refuses, and so before a transaction has done anything.
//  3. A backlog is not overload. Nothing is refused for want of cores until the
//     node has worked on a line for seconds without getting to its end.
//  4. The gate wakes only a few goroutines at a time, even to refuse them.
//  5. Below the limit a statement costs two short critical sections and a
//     look at the clock, and the gate has no timer.
package admission

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/pgerr"
)

const (
	// placesPerCore is how many statements run at once before any has to wait.
	// Most of them are waiting for another node, or for the disk.
	placesPerCore = 64
	// maxWait is how long a statement waits on an overloaded node before it is
	// refused. It is long enough for a large pool of clients that each wait for
	// their answer to see no error.
	maxWait = 500 * time.Millisecond
	// grace is how long a line must stand before the node counts as overloaded.
	// The backlog of a burst, a stall or a failover is worked off sooner.
	grace = 5 * time.Second
	// refusalsPerCore is how many statements are refused at a time. Each wakes
	// its connection, and most clients are back at once.
	refusalsPerCore = 8
	// followers is how many more statements a session's turn covers while others
	// are refused. A client's request is often several statements. If each took
	// its own chance, the node would do first halves and hardly finish any.
	followers = 3
)

var (
	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_admission_refusals_total", Help: "Statements refused, by what the node was short of.",
	}, []string{"short_of"})
	waiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_admission_waiting", Help: "Statements, and parts of long ones, that wait for the cores."})

	errBusy = pgerr.New(pgerr.InsufficientResources, "the node is overloaded").
		WithDetail("The statement waited over %v for its turn, and was not run.", maxWait).
		WithHint("Try again after a pause, or on another node.")

	process = &gate{
		places:      placesPerCore * runtime.GOMAXPROCS(0),
		maxRefusals: refusalsPerCore * runtime.GOMAXPROCS(0),
		cores:       new(scheduler),
	}
)

// A Turn is what the gate remembers of a session. The zero Turn is a new session's.
type Turn struct{ left int }

// Enter waits for a new statement's turn, or refuses it with a 53xxx error.
func Enter(ctx context.Context, turn *Turn) (Ticket, error) {
	if err := awaitMemory(ctx, process); err != nil {
		return Ticket{}, err
	}
	return process.enter(ctx, turn)
}

// Continue lets a statement of an open transaction in at once. To hold it up
// would hold up its locks, and to refuse it would waste what has been done.
func Continue() Ticket { return process.push() }

// Admitted returns how many statements have been let in so far.
func Admitted() int64 {
	process.mu.Lock()
	defer process.mu.Unlock()
	return process.issued
}

// Yield lets others go first, and waits for a while if the cores are crowded. Long
// work calls it about once a millisecond, holding no mutex; a Stint does the
// timing. It fails only if ctx has ended.
func Yield(ctx context.Context) error { return process.yield(ctx) }
