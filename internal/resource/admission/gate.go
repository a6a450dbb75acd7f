package admission

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/machine"
)

const (
	// placesPerCore keeps the cores busy while some of the work waits for the disk.
	placesPerCore = 2
	// maxPlaceTime is how long one piece of work can keep others out of a Gate.
	maxPlaceTime = time.Second
)

// A Gate keeps the long work of one shard from collapsing. That work ordinarily shares the cores evenly, which is best for
// a short piece among long ones. But in an overload all of it then ends late. So while the shard's Congestion says
// that it is overloaded, only a few pieces run at once, and each runs to its end.
//
// The others wait in the order of their statements' snapshots, so that a statement which has begun goes before a new one.
// One that cannot meet its deadline is refused. One that has no deadline is never refused, but once it has waited for a quarter as
// long as others did before they gave up, it lets the newer ones go first. The zero Gate is ready.
type Gate struct {
	closed atomic.Bool // the Congestion was overloaded when it was last asked
	cores  int         // 0 for the machine's

	mu         sync.Mutex
	congestion Congestion
	running    int
	timely     []*entrant // by snapshot
	late       []*entrant
}

// An entrant is work that waits at a Gate.
type entrant struct {
	snapshot       base.Timestamp
	came, deadline time.Time
	admitted       chan bool // has room for the one answer
}

// IsClosed reports whether long work must Enter. It is cheap.
func (g *Gate) IsClosed() bool { return g.closed.Load() }

// NoteGiveUp records that the caller of some long work has given it up, whether that was waiting here or running.
func (g *Gate) NoteGiveUp(after time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	g.congestion.NoteGiveUp(now, after)
	g.closed.Store(g.congestion.Overloaded(now))
}

// Enter waits for a place, which leave gives back. The deadline is zero if there is none.
func (g *Gate) Enter(ctx context.Context, snapshot base.Timestamp, deadline time.Time) (leave func(), err error) {
	e := &entrant{snapshot: snapshot, came: time.Now(), deadline: deadline, admitted: make(chan bool, 1)}
	g.join(e)
	select {
	case admitted := <-e.admitted:
		if !admitted {
			return nil, TooLate("shard")
		}
	case <-ctx.Done():
		if !g.withdraw(e) && <-e.admitted {
			g.leave()
		}
		return nil, context.Cause(ctx)
	}
	expiry := time.AfterFunc(maxPlaceTime, g.leave)
	return func() {
		if expiry.Stop() {
			g.leave()
		}
	}, nil
}

func (g *Gate) join(e *entrant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	ahead := sort.Search(len(g.timely), func(i int) bool { return g.timely[i].snapshot > e.snapshot })
	if !e.deadline.IsZero() && g.congestion.Refuses(e.came, ahead, e.deadline.Sub(e.came)) {
		e.admitted <- false
		return
	}
	g.timely = slices.Insert(g.timely, ahead, e)
	g.admit()
}

// withdraw reports whether the entrant was still waiting.
func (g *Gate) withdraw(e *entrant) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, queue := range []*[]*entrant{&g.timely, &g.late} {
		if i := slices.Index(*queue, e); i >= 0 {
			*queue = slices.Delete(*queue, i, i+1)
			return true
		}
	}
	return false
}

func (g *Gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.running--
	g.admit()
}

// admit fills the free places. Once the overload is over, there are places for all.
func (g *Gate) admit() {
	now := time.Now()
	overloaded := g.congestion.Overloaded(now)
	g.closed.Store(overloaded)
	for len(g.timely)+len(g.late) > 0 && (!overloaded || g.running < placesPerCore*cmp.Or(g.cores, machine.Current().Cores())) {
		if e := g.next(now); e != nil {
			g.running++
			g.congestion.NoteTurn(now)
			e.admitted <- true
		}
	}
}

// next takes the first entrant out of the queue, and returns it if it is to have a place.
func (g *Gate) next(now time.Time) *entrant {
	if len(g.timely) == 0 {
		return pop(&g.late)
	}
	e := pop(&g.timely)
	switch waited := now.Sub(e.came); {
	case e.deadline.IsZero() && waited > longestWait(g.congestion.patience):
		g.late = append(g.late, e)
	case !e.deadline.IsZero() && IsNearlyOver(now, e.came, e.deadline): // the estimate was wrong, or older statements have passed it
		e.admitted <- false
	default:
		return e
	}
	return nil
}
