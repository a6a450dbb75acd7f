// Package pace gives background work the CPU that a node's foreground leaves.
//
// The operating system's priorities do not protect a tail latency, so the pace
// comes from feedback. While nothing runs in the background, a Governor learns
// the 99th percentile of four signals: reads, writes, the log's fsync and the
// wait for a core. While something does, it raises or cuts the background's
// share of the cores to hold each signal near what it learnt. Latency shows
// harm whatever its cause, so nodes that share a machine need not know of each
// other.
//
// Invariants:
//
//   - Background work runs in slices of about a millisecond, and gives up its
//     core after each. Within one, it offers the core to threads that wait, and
//     stands back if any did.
//   - All workers together stay within the share, however many there are.
//   - The share has a floor, so work ends under any load.
package pace

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ledgerline/internal/pulse"
)

const (
	// slice is how long a worker may keep a core.
	slice = time.Millisecond
	// maxCharge bounds what one slice is charged. A longer one was blocked on
	// the disk or the network, not running.
	maxCharge = 2 * slice
	// maxCredit bounds the unused time that workers may catch up on. It makes
	// up for waking late, which on a busy machine would hold them well below the floor.
	maxCredit = 10 * slice
	// cedeInterval is how often a worker offers its core within a slice.
	cedeInterval = 50 * time.Microsecond
	// An offer that took longer than takenAfter was taken. Requests come in
	// bursts, so workers then stay away for backOff, and come back one by one.
	takenAfter = 12 * time.Microsecond
	backOff    = 500 * time.Microsecond
	stagger    = 100 * time.Microsecond
	// maxLent is how much of one slice a worker gives away while it may not
	// back off, so that a crowd cannot starve it.
	maxLent = 4 * slice
)

var (
	shareGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "ledgerline_pace_share_cores", Help: "Cores that background work may use now."})
	workedSeconds = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_pace_worked_seconds_total", Help: "Time that background work has run."})
)

// A Governor shares out one process's background time.
type Governor struct {
	mu           sync.Mutex
	share, floor float64 // in cores
	// When the next slice may start, and when it must if work is to stay above the floor.
	next, due timeline
	used      time.Duration // by slices since the last tick
	worked    time.Duration // by all slices
	building  bool          // some of them were a job's
	busy      atomic.Bool   // see Busy
	guarding  atomic.Bool   // there is a foreground
}

// NewGovernor returns a governor that follows the foreground until ctx ends.
// A process needs one.
func NewGovernor(ctx context.Context) *Governor {
	cores := float64(runtime.GOMAXPROCS(0))
	g := &Governor{share: cores, floor: floorOf(cores)}
	go g.follow(ctx)
	return g
}

func (g *Governor) follow(ctx context.Context) {
	control := newController(float64(runtime.GOMAXPROCS(0)))
	var scheduler schedulerWatch
	for period := tick; ctx.Err() == nil; {
		for range pulse.Every(ctx, period) {
			if next := g.reconsider(control, &scheduler, period); next != period {
				period = next
				break
			}
		}
	}
}

// reconsider sets the share from what the last period saw, and returns the next
// period. With neither a foreground nor a job there is less hurry.
func (g *Governor) reconsider(control *controller, scheduler *schedulerWatch, period time.Duration) time.Duration {
	r := reading{latencies: [signals]histogram{Reads.drain(), Writes.drain(), Syncs.drain(), scheduler.drain()}}
	r.requested = requested.Swap(false)
	g.mu.Lock()
	defer g.mu.Unlock()
	workedSeconds.Add(g.used.Seconds())
	r.used, r.building = float64(g.used)/float64(period), g.building
	g.used, g.building = 0, false
	g.share = control.step(&r)
	g.guarding.Store(!math.IsInf(g.share, 1))
	g.busy.Store(g.guarding.Load() && control.rested <= restTicks)
	building.Store(control.rested <= restTicks)
	shareGauge.Set(min(g.share, control.cores))
	if !g.guarding.Load() && control.rested > restTicks {
		return 2 * tick
	}
	return tick
}

// Busy reports whether a job has run of late, beside a foreground.
func (g *Governor) Busy() bool { return g.busy.Load() }

// Share returns how many cores background work may use now. It may be infinite.
func (g *Governor) Share() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.share
}

// Worked returns how long background work has run, in all.
func (g *Governor) Worked() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.worked
}

var building atomic.Bool

// Building reports whether a job has run of late in this process.
func Building() bool { return building.Load() }

// A timeline is the moment by which the slices so far are paid for. All workers
// queue on it, and each slice takes up its length divided by a number of cores.
type timeline struct{ time.Time }

// add books a slice that has just ended, and returns how far ahead that leads.
func (t *timeline) add(now time.Time, ran time.Duration, cores float64) time.Duration {
	if earliest := now.Add(-ran - maxCredit); t.Before(earliest) {
		t.Time = earliest
	}
	t.Time = t.Add(time.Duration(float64(ran) / cores))
	return t.Sub(now)
}

// charge accounts for a slice that has just ended. It returns how long its
// worker must wait for the next, and whether work has sunk below the floor.
//
// If the core was wanted, all workers stand back, or the next would take it.
func (g *Governor) charge(now time.Time, ran time.Duration, kind work, wanted bool) (wait time.Duration, starved bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used += ran
	g.worked += ran
	g.building = g.building || kind != upkeep
	if kind == hurriedJob {
		return 0, false
	}
	spare := g.due.add(now, ran, g.floor)
	if spare > tick { // work long past excuses no rest now
		g.due.Time = now.Add(tick)
	}
	wait = g.next.add(now, ran, g.share)
	if wanted {
		wait = max(wait, min(max(backOff, wait+stagger), spare))
		g.next.Time = now.Add(wait)
	}
	return wait, spare <= 0
}

// A Worker paces one goroutine.
type Worker struct {
	governor *Governor
	began    time.Time // the current slice
	ceded    time.Time // when it last offered its core
	runnable [1]metrics.Sample
	starved  bool          // work was below the floor when the last slice ended
	lent     time.Duration // to other threads, in this slice
	rested   time.Duration // between all its slices
}

// NewWorker returns a worker whose first slice begins now.
func (g *Governor) NewWorker() *Worker { return &Worker{governor: g, began: time.Now()} }

// Yield waits for the worker's next slice, if this one is used up. Call it
// every few hundred microseconds of work. At full pace the worker ignores the
// share, but still lets other goroutines go first.
func (w *Worker) Yield(full bool) {
	if full {
		w.rest(hurriedJob)
	} else {
		w.rest(pacedJob)
	}
}

// Follow is Yield for work that goes on at all times, such as compaction. It
// keeps to the share, but the latency under it counts as the foreground's usual.
func (w *Worker) Follow() {
	if w.governor.guarding.Load() {
		w.rest(upkeep)
	}
}

// Idle calls wait, which blocks, and leaves that time out of the slice. It
// returns how long it was.
func (w *Worker) Idle(wait func()) time.Duration {
	began := time.Now()
	wait()
	waited := time.Since(began)
	w.began = w.began.Add(waited)
	return waited
}

// Spend adds to the slice some work that the worker has caused elsewhere.
func (w *Worker) Spend(work time.Duration) { w.began = w.began.Add(-work) }

// Rested returns how long the worker has waited for its slices, or lent its core.
func (w *Worker) Rested() time.Duration { return w.rested }

// work is what a slice was spent on.
type work int

const (
	pacedJob work = iota
	hurriedJob
	upkeep
)

// rest ends the slice if it is used up, or if the core is wanted.
func (w *Worker) rest(kind work) {
	wanted := kind != hurriedJob && w.governor.guarding.Load() && w.cede()
	now := time.Now()
	ran := now.Sub(w.began) - w.lent
	if ran < slice && !wanted {
		return
	}
	var wait time.Duration
	wait, w.starved = w.governor.charge(now, min(ran, maxCharge), kind, wanted)
	if wait > 0 {
		time.Sleep(wait)
	} else {
		runtime.Gosched()
	}
	w.began = time.Now()
	w.rested += w.began.Sub(now) + w.lent
	w.ceded, w.lent = w.began, 0
}

// cede offers the core to other threads, and reports whether the worker should
// back off. A request passes through many threads, and would else wait out the
// rest of a slice at each.
func (w *Worker) cede() bool {
	now := time.Now()
	if now.Sub(w.ceded) < cedeInterval || w.lent >= maxLent {
		return false
	}
	offerCore()
	w.ceded = time.Now()
	lent := w.ceded.Sub(now)
	if lent >= takenAfter {
		w.lent += lent
	}
	return !w.starved && (lent >= takenAfter || w.goroutinesWait())
}

// goroutinesWait reports whether any lack a thread, which no offer would show.
func (w *Worker) goroutinesWait() bool {
	w.runnable[0].Name = "/sched/goroutines/runnable:goroutines"
	metrics.Read(w.runnable[:])
	return w.runnable[0].Value.Uint64() > 0
}
