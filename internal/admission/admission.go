// Package admission keeps a node that is offered more than it can do from
// taking on more than it can bear.
//
// Go's scheduler has no priorities. A heartbeat, a lease's renewal or a probe of
// the clock waits behind every goroutine that is ready to run, and does so at
// each hop. The only protection is to keep that line short. So surplus work
// waits here instead, parked, and new work that has waited too long is refused.
//
// The cores and the heap belong to the process, so there is one gate.
//
// Invariants:
//
//  1. Work waits only for the cores. A statement that is held up by anything
//     else (a lock, an election, its client) soon stops counting against others,
//     without having to say so.
//  2. Only Enter refuses, and so before a transaction has done anything.
//  3. Below the limit a statement costs two short critical sections and a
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
	// maxWait is how long a statement waits before it is refused. It is long
	// enough for a burst, or for a large pool of clients that each wait for
	// their answer, to see no error.
	maxWait = 500 * time.Millisecond
)

var (
	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerline_admission_refusals_total", Help: "Statements refused, by what the node was short of.",
	}, []string{"short_of"})
	waiting = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_admission_waiting", Help: "Statements, and parts of long ones, that wait for the cores."})

	errBusy = pgerr.New(pgerr.InsufficientResources, "the node is overloaded").
		WithDetail("The statement waited %v for its turn, and was not run.", maxWait).
		WithHint("Try again after a pause, or on another node.")

	process = &gate{places: placesPerCore * runtime.GOMAXPROCS(0), patience: maxWait, cores: new(scheduler)}
)

// Enter waits for a new statement's turn, or refuses it with a 53xxx error.
func Enter(ctx context.Context) (Ticket, error) {
	if err := awaitMemory(ctx, process); err != nil {
		return Ticket{}, err
	}
	return process.enter(ctx)
}

// Continue lets a statement of an open transaction in at once. To hold it up
// would hold up its locks, and to refuse it would waste what has been done.
func Continue() Ticket { return process.push() }

// Yield lets others go first, and waits for a while if the cores are crowded. Long
// work calls it about once a millisecond, holding no mutex. It fails only if ctx has ended.
func Yield(ctx context.Context) error { return process.yield(ctx) }
