package admission

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// watchInterval is how often the cores are looked at while anything waits.
	watchInterval = time.Millisecond
	// calmLooks in a row must find room before anyone is written off. Even a
	// node that is flat out has a moment's rest when its work waits for one fsync.
	calmLooks = 4
)

// A gate has a number of places. A statement keeps one until it ends, or until
// the cores are seen to have room while others wait: then those inside cannot
// be using them, and are all written off. Places alone would not do. Statements
// that never block take one at a time, and pile up in the scheduler instead. So
// nobody gets a place while the cores lag.
type gate struct {
	places   int
	patience time.Duration
	cores    cores

	mu       sync.Mutex
	era      uint64 // rises with each write-off
	inside   int    // of this era
	arrivals []*waiter
	yielded  []*waiter
	watching bool
	calm     int // looks in a row that have found room while arrivals waited
}

// A waiter is a parked goroutine. One that has given up stays in its queue,
// which patience bounds, until its turn.
type waiter struct {
	since  time.Time
	woken  chan struct{}
	ticket Ticket // zero if it was refused
	gone   bool
}

// A Ticket is a statement's place. The zero Ticket is none.
type Ticket struct {
	gate *gate
	era  uint64
}

// Leave gives the place to the next in line.
func (t Ticket) Leave() {
	g := t.gate
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.era == g.era {
		g.inside--
	}
	if len(g.arrivals) > 0 && !g.cores.lagging() {
		g.admit(1)
	}
}

func (g *gate) enter(ctx context.Context) (Ticket, error) {
	lagging := g.cores.lagging()
	g.mu.Lock()
	if g.inside < g.places && len(g.arrivals) == 0 && !lagging {
		defer g.mu.Unlock()
		return g.issue(), nil
	}
	w := g.join(&g.arrivals)
	g.mu.Unlock()
	if err := g.await(ctx, w); err != nil {
		w.ticket.Leave()
		return Ticket{}, err
	}
	if w.ticket.gate == nil {
		refusals.WithLabelValues("cores").Inc()
		return Ticket{}, errBusy
	}
	return w.ticket, nil
}

// occupants counts the statements that have a place or wait for one.
func (g *gate) occupants() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.inside + len(g.arrivals)
}

// push takes a place, even if there is none.
func (g *gate) push() Ticket {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.issue()
}

func (g *gate) yield(ctx context.Context) error {
	if g.cores.room() > 0 {
		runtime.Gosched() // or it would keep the core for 10 ms
		return context.Cause(ctx)
	}
	g.mu.Lock()
	w := g.join(&g.yielded)
	g.mu.Unlock()
	return g.await(ctx, w)
}

func (g *gate) await(ctx context.Context, w *waiter) error {
	waiting.Inc()
	defer waiting.Dec()
	select {
	case <-w.woken:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	w.gone = true
	return context.Cause(ctx)
}

// watch runs while anything waits.
func (g *gate) watch() {
	for more := true; more; {
		time.Sleep(watchInterval)
		// A goroutine that a timer or another goroutine wakes goes ahead of those
		// that the network has woken. So would all that this one lets go on, without
		// end, if it did not stand in line itself before each look.
		runtime.Gosched()
		room := g.cores.room()
		g.mu.Lock()
		more = g.step(room, time.Now())
		g.mu.Unlock()
	}
}

// The methods below need g.mu.

// step hands out the room that the cores have, and reports whether anything still waits.
func (g *gate) step(room int, now time.Time) bool {
	if g.calm++; room <= 0 || len(g.arrivals) == 0 {
		g.calm = 0
	}
	if g.calm == calmLooks {
		g.era, g.inside, g.calm = g.era+1, 0, 0
	}
	g.admit(room)
	for len(g.arrivals) > 0 && now.Sub(g.arrivals[0].since) > g.patience {
		// A short line that does not move shows a slow machine, and refusing
		// it would relieve nothing.
		w := pop(&g.arrivals)
		if len(g.arrivals) < g.places && !w.gone {
			w.ticket = g.issue()
		}
		close(w.woken)
	}
	// One goes on even without room, so that long work ends under any load.
	for range min(max(room, 1), len(g.yielded)) {
		close(pop(&g.yielded).woken)
	}
	g.watching = len(g.arrivals)+len(g.yielded) > 0
	return g.watching
}

func (g *gate) issue() Ticket {
	g.inside++
	return Ticket{g, g.era}
}

// admit fills up to n free places.
func (g *gate) admit(n int) {
	for n > 0 && g.inside < g.places && len(g.arrivals) > 0 {
		if w := pop(&g.arrivals); !w.gone {
			w.ticket = g.issue()
			close(w.woken)
			n--
		}
	}
}

func (g *gate) join(queue *[]*waiter) *waiter {
	w := &waiter{since: time.Now(), woken: make(chan struct{})}
	if *queue = append(*queue, w); !g.watching {
		g.watching = true
		go g.watch()
	}
	return w
}

func pop(queue *[]*waiter) *waiter {
	w := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return w
}
