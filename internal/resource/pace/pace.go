// Package pace throttles background work, such as index builds and compactions, to the
// CPU that a node's foreground traffic leaves. It is a feedback controller on tail latency.
//
// The operating system's priorities alone do not protect a tail latency. So while no job runs,
// a Governor learns the 99th percentile of four signals: reads, writes, the Raft log's
// fsync and Go's scheduling latency. While a job runs, it raises or cuts the share, which
// is the number of cores that background work may use, to hold each signal near that
// baseline. Latency shows interference whatever its source, so nodes on one machine need
// not know of each other.
//
// Three more shares are controlled in the same way (rates.go): the cores that a build's worker
// process may use, and how fast a job may write to disk and copy files between nodes.
//
// Invariants:
//
//   - Background work runs in time slices of about a millisecond, and gives up its core
//     after each. Within a slice it offers the core to waiting threads, and backs off
//     if one took it.
//   - All workers together stay within the share, however many there are.
//   - A job can delay only itself. Whatever it charges, it keeps another job waiting for at most maxSharedWait,
//     and the store's flushes and compactions for no longer than one slice does.
//   - The share has a minimum, so work ends under any load.
package pace

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/ticker"
)

const (
	// slice is how long a worker may keep a core.
	slice = time.Millisecond
	// maxCharge bounds what one slice is charged. A longer one was blocked on
	// the disk or the network, not running.
	maxCharge = 2 * slice
	// maxSharedWait bounds how long one charge keeps other workers waiting. The usual ones are shorter.
	maxSharedWait = 200 * time.Millisecond
	// maxCredit bounds the unused time that workers may catch up on. It makes up for waking late,
	// which on a busy machine would hold them well below the minimum share.
	maxCredit = 10 * slice
	// offerInterval is how often a worker offers its core within a slice.
	offerInterval = 50 * time.Microsecond
	// An offer that took longer than takenAfter was taken. Requests come in
	// bursts, so workers then stay away for backOff, and come back one by one.
	takenAfter = 12 * time.Microsecond
	backOff    = 500 * time.Microsecond
	stagger    = 100 * time.Microsecond
	// maxGivenAway is how much of one slice a worker gives to other threads while it may not back
	// off, so that many busy threads cannot starve it.
	maxGivenAway = 4 * slice
)

var shareGauge = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "ledgerline_pace_share_cores", Help: "Cores that background work may use now."})

// A Governor shares out one process's background time.
type Governor struct {
	mu              sync.Mutex
	share, minShare float64 // in cores
	// next is when the next slice may start. due is when it must, for work to keep its minimum share.
	next, due               virtualClock
	used                    time.Duration // by slices since the last tick
	worked                  time.Duration // by all slices
	workerTime              time.Duration // of the worker process, in all
	workerBegan, workerSeen time.Time     // its first and its last work for the present jobs
	spare                   float64       // cores that are idle, or used by the worker process
	ofQuota                 float64       // cores of a control group's quota that the worker process may use
	hasIdleTime             bool          // see Saturated
	slowPart                float64       // of the recent requests
	building                bool          // some of them were a job's
	workerCPU, disk, copies rate
	lumps                   virtualClock // see chargeLump
	busy                    atomic.Bool  // see Busy
	hasForeground           atomic.Bool  // there is a foreground
	hasRequests             atomic.Bool  // it was active in the last tick
}

// NewGovernor returns a governor that follows the foreground until ctx ends.
// A process needs one.
func NewGovernor(ctx context.Context) *Governor {
	cores := float64(machine.Current().Cores())
	g := &Governor{share: cores, minShare: minShareOf(cores), ofQuota: math.Inf(1)}
	g.workerCPU, g.disk, g.copies = newWorkerCPURate(cores), newDiskRate(cores), newCopyRate(cores)
	go g.run(ctx)
	return g
}

func (g *Governor) run(ctx context.Context) {
	control := newController(float64(machine.Current().Cores()))
	var scheduler schedulerRecorder
	var spare spareMeter
	for period := tick; ctx.Err() == nil; {
		for range ticker.Every(ctx, period) {
			g.measureSpare(&spare)
			if next := g.updateShare(control, &scheduler, period); next != period {
				period = next
				break
			}
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.share = math.Inf(1) // a store that is closing waits for its deletions
}

// updateShare sets the share from the latencies of the last period, and returns the length of the
// next. That is longer when there is neither a foreground nor a job.
func (g *Governor) updateShare(control *controller, scheduler *schedulerRecorder, period time.Duration) time.Duration {
	r := reading{latencies: [signals]histogram{Reads.drain(), Writes.drain(), Syncs.drain(), scheduler.drain()}}
	r.requested = requested.Get().Swap(false)
	g.mu.Lock()
	defer g.mu.Unlock()
	r.used, r.building = float64(g.used)/float64(period), g.building
	g.used, g.building = 0, false
	g.share = control.step(&r)
	g.stepRates(r, period)
	g.hasForeground.Store(!math.IsInf(g.share, 1))
	g.hasRequests.Store(control.idle == 0)
	g.busy.Store(g.hasForeground.Load() && control.sinceJob <= jobGapTicks)
	building.Get().Store(control.sinceJob <= jobGapTicks)
	shareGauge.Set(min(g.share, control.most))
	if !g.hasForeground.Load() && control.sinceJob > jobGapTicks {
		return 2 * tick
	}
	return tick
}

// Busy reports whether a job has run recently while there was foreground traffic.
func (g *Governor) Busy() bool { return g.busy.Load() }

// NoteJob says that a job is at work, although it has charged nothing.
func (g *Governor) NoteJob() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.building = true
}

// HasRequests reports whether clients are sending requests at this moment.
func (g *Governor) HasRequests() bool { return g.hasRequests.Load() }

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
	return g.worked + g.workerTime
}

var building machine.Local[atomic.Bool]

// Building reports whether a job has run recently in this process.
func Building() bool { return building.Get().Load() }

// A virtualClock limits a rate, as a token bucket does. Each slice advances it by the slice's
// length divided by a number of cores, and a worker waits until real time has caught up.
type virtualClock struct {
	time.Time
	aloneUntil time.Time // when the last wait that addBounded has left to one worker ends
}

// add charges a slice that has just ended, and returns how far the clock is then ahead of now.
func (t *virtualClock) add(now time.Time, ran time.Duration, cores float64) time.Duration {
	if earliest := now.Add(-ran - maxCredit); t.Before(earliest) {
		t.Time = earliest
	}
	t.Time = t.Add(time.Duration(float64(ran) / cores))
	return t.Sub(now)
}

// addBounded is add for work of any length. The clock takes at most maxSharedWait of it, and the worker waits for the rest alone.
func (t *virtualClock) addBounded(now time.Time, ran time.Duration, cores float64) time.Duration {
	cost := time.Duration(float64(ran) / cores)
	if waited := now.Add(min(0, t.aloneUntil.Sub(now))); cost > maxSharedWait && !t.aloneUntil.IsZero() && t.Before(waited) {
		t.Time = waited // that time was no unused time, for the next long charge to catch up on
	}
	wait := t.add(now, ran, cores)
	if alone := min(wait, cost) - maxSharedWait; alone > 0 {
		t.Time, t.aloneUntil = t.Add(-alone), now.Add(wait)
	}
	return wait
}

// charge accounts for a slice that has just ended. It returns how long its worker must wait for
// the next, and whether work has fallen below the minimum share.
//
// If another thread wanted the core, all workers back off, or the next worker would take it.
func (g *Governor) charge(now time.Time, ran time.Duration, kind work, wanted bool) (wait time.Duration, starved bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.used += ran
	g.worked += ran
	g.building = g.building || kind != maintenance
	if kind == fullPaceJob {
		return 0, false
	}
	spare := g.due.add(now, ran, g.minShare)
	if spare > tick { // work that was done long ago does not justify backing off now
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
	governor  *Governor
	began     time.Time     // the current slice
	offered   time.Time     // when it last offered its core
	starved   bool          // work was below the minimum share when the last slice ended
	givenAway time.Duration // to other threads, in this slice
	throttled time.Duration // between all its slices
}

// NewWorker returns a worker whose first slice begins now.
func (g *Governor) NewWorker() *Worker { return &Worker{governor: g, began: time.Now()} }

// Yield waits for the worker's next slice, if this one is used up. Call it
// every few hundred microseconds of work. At full pace the worker ignores the
// share, but still lets other goroutines go first.
func (w *Worker) Yield(full bool) {
	if full {
		w.maybeEndSlice(fullPaceJob)
	} else {
		w.maybeEndSlice(pacedJob)
	}
}

// YieldMaintenance is Yield for work that goes on at all times, such as compaction. It keeps to
// the share, but the latency during such work counts toward the baseline.
func (w *Worker) YieldMaintenance() {
	if w.governor.hasForeground.Load() {
		w.maybeEndSlice(maintenance)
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

// Throttled returns how long the worker has waited for its slices, or given its core to other threads.
func (w *Worker) Throttled() time.Duration { return w.throttled }

// work is what a slice was spent on.
type work int

const (
	pacedJob work = iota
	fullPaceJob
	maintenance
)

// maybeEndSlice ends the slice if it is used up, or if the core is wanted.
func (w *Worker) maybeEndSlice(kind work) {
	wanted := kind != fullPaceJob && w.governor.hasForeground.Load() && w.offer()
	now := time.Now()
	ran := now.Sub(w.began) - w.givenAway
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
	w.throttled += w.began.Sub(now) + w.givenAway
	w.offered, w.givenAway = w.began, 0
}

// offer offers the core to other threads, and reports whether the worker should back off. A
// request passes through many threads, and would otherwise wait for the rest of a slice at each.
func (w *Worker) offer() bool {
	now := time.Now()
	if now.Sub(w.offered) < offerInterval || w.givenAway >= maxGivenAway {
		return false
	}
	machine.Current().OfferCore()
	w.offered = time.Now()
	givenAway := w.offered.Sub(now)
	if givenAway >= takenAfter {
		w.givenAway += givenAway
	}
	return !w.starved && (givenAway >= takenAfter || w.goroutinesWait())
}

// goroutinesWait reports whether any goroutine is runnable but has no thread. An offer to the
// kernel does not show that.
func (w *Worker) goroutinesWait() bool { return machine.Current().Runnable() > 0 }
