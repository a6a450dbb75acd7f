// Package admission is a node's admission control. It queues, and at last refuses, the
// work that exceeds the node's CPU or memory.
//
// Go's scheduler has no priorities. A Raft heartbeat, a lease renewal or a clock probe
// waits in the run queue behind every runnable goroutine, and does so at each hop. The
// only protection is to keep the run queue short. So surplus work waits here instead,
// as blocked goroutines. If this queue keeps growing, new statements are refused.
//
// The cores and the heap belong to the process, so there is one controller. What other nodes send to one shard or
// row can overload that alone: see Gate and Congestion.
//
// Invariants:
//
//  1. Work waits only for the cores. A statement that is blocked on anything else (a
//     lock, an election, its client) soon loses its slot, without having to say so.
//  2. Only Enter refuses for lack of cores, and so before a transaction has done anything.
//  3. A backlog is not overload. Nothing is refused for lack of cores until the
//     queue has not been empty for seconds.
//  4. The controller wakes only a few goroutines at a time, even to refuse them.
//  5. Below the limit a statement costs two short critical sections and one
//     reading of the clock, and the controller has no timer.
//  6. While a call to the control plane is late, clients get only what it leaves of the cores.
//  7. A request waits for about one short slice of long work, however much of that is running.
package admission

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/promauto"
)

const (
	// slotsPerCore is how many statements run at once before any has to wait.
	// Most of them are waiting for another node, or for the disk.
	slotsPerCore = 64
	// maxWait is how long a statement waits on an overloaded node before it is
	// refused. It is long enough for a large pool of clients that each wait for
	// their answer to see no error.
	maxWait = 500 * time.Millisecond
	// grace is how long the queue must be non-empty before the node counts as overloaded. The
	// backlog of a burst, a stall or a failover is worked off sooner.
	grace = 5 * time.Second
	// refusalsPerCore is how many statements are refused at a time. Each wakes
	// its connection, and most clients are back at once.
	refusalsPerCore = 8
	// followUpStatements is how many more statements of an admitted session skip the queue while
	// others are about to be refused. A client's request is often several statements. If each could be
	// refused, the node would start many requests and finish few.
	followUpStatements = 3
	// favorPeriod is how long FavorLockHolders lasts. On a large cluster, a gateway sees only a few of a
	// row's waits in a second.
	favorPeriod = 2 * time.Second
	// lateAfter is how long a call to the control plane may take before clients give way to it. The
	// timekeeper has to get one through every two seconds.
	lateAfter = 400 * time.Millisecond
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

	process = machine.NewLocal(func(c *controller) {
		cores := machine.Current().Cores()
		c.slots, c.maxRefusals, c.cores = slotsPerCore*cores, refusalsPerCore*cores, newScheduler()
	})
)

// A Credit counts the follow-up statements that a session has left. A new session has the zero Credit.
type Credit struct{ left int }

// Enter waits until a new statement is admitted, or refuses it with a 53xxx error.
func Enter(ctx context.Context, credit *Credit) (Ticket, error) {
	if err := awaitMemory(ctx, process.Get()); err != nil {
		return Ticket{}, err
	}
	return process.Get().enter(ctx, credit)
}

// Continue admits a statement of an open transaction at once. Delaying it would delay the release
// of its locks, and refusing it would waste its work.
func Continue() Ticket { return process.Get().force() }

// FavorLockHolders says that transactions are queueing for a lock. A holder's statements skip admission, but
// its messages wait in the run queue of each node on their way, and a saturated node lets that queue grow to
// many milliseconds. So for a while no statement is admitted unless the run queue is short. That costs
// a saturated node some of its throughput, and a node with spare cores nothing.
func FavorLockHolders() { process.Get().favorLockHolders() }

// Prioritize brackets a call on which the node's leases may depend. Once the call is late, and until done is
// called, the controller keeps the run queue as short as it can. Its usual limits are too wide for a node that
// has a small part of a core, and do not cover requests that are cheap, but many.
func Prioritize() (done func()) { return process.Get().prioritize() }

// GiveWay comes before any work on a client's request, even that of refusing it. It waits only if a
// prioritized call is late and the run queue is slow, and no longer than ctx lasts.
func GiveWay(ctx context.Context) { process.Get().giveWay(ctx) }

// Admitted returns how many statements have been admitted so far.
func Admitted() int64 {
	c := process.Get()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.issued
}

// Yield lets other goroutines run, and waits for a while if the cores are saturated. Long work
// calls it about once a millisecond, holding no mutex; a TimeSlice does the timing. It fails only
// if ctx has ended.
func Yield(ctx context.Context) error { return process.Get().yield(ctx) }
