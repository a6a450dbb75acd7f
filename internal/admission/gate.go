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
//
// Long work that has yielded waits in a queue of its own, and is never refused.
type gate struct {
	places      int
	maxRefusals int // at one look
	cores       cores

	mu       sync.Mutex
	era      uint64 // rises with each write-off
	inside   int    // of this era
	issued   int64  // tickets, ever
	arrivals []*waiter
	yielded  []*waiter
	watching bool
	calm     int           // looks in a row that have found room while arrivals waited
	used     time.Duration // cores.used, at the last look
	formed   moment        // when arrivals was last empty
	refusing bool          // some have been refused since then
}

// A waiter is a parked goroutine. One that has given up stays in its queue,
// until it is its turn to be let in or refused.
type waiter struct {
	since  moment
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

func (g *gate) enter(ctx context.Context, turn *Turn) (Ticket, error) {
	lagging := g.cores.lagging()
	g.mu.Lock()
	switch {
	case len(g.arrivals) == 0 && g.inside < g.places && !lagging:
		defer g.mu.Unlock()
		turn.left = followers
		return g.issue(), nil
	case len(g.arrivals) > 0 && g.refusing && turn.left > 0 && g.inside < 2*g.places:
		defer g.mu.Unlock()
		turn.left--
		return g.issue(), nil
	}
	turn.left = 0
	w := g.join(&g.arrivals)
	if len(g.arrivals) == 1 {
		g.formed, g.refusing = w.since, false
	}
	g.mu.Unlock()
	if err := g.await(ctx, w); err != nil {
		w.ticket.Leave()
		return Ticket{}, err
	}
	if w.ticket.gate == nil {
		refusals.WithLabelValues("cores").Inc()
		return Ticket{}, errBusy
	}
	turn.left = followers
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
	if g.crowded() {
		return g.standBack(ctx)
	}
	runtime.Gosched() // or it would keep the core for 10 ms
	return context.Cause(ctx)
}

func (g *gate) crowded() bool { return g.cores.lagging() || g.cores.room() <= 0 }

// standBack parks long work until the watcher lets it go on.
func (g *gate) standBack(ctx context.Context) error {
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
		joined := g.now()
		runtime.Gosched()
		room, now := g.cores.room(), g.now()
		g.mu.Lock()
		more = g.step(room, joined, now)
		g.mu.Unlock()
	}
}

func (g *gate) now() moment { return moment{time.Now(), g.cores.used()} }

// The methods below need g.mu.

// step hands out the room that the cores have, and reports whether anything
// still waits. The watcher has stood in the scheduler's line from joined to now.
func (g *gate) step(room int, joined, now moment) bool {
	g.used = now.used
	if now.since(joined) > maxLag {
		room = 0 // that line may be short, but it is slow
	}
	if g.calm++; room <= len(g.yielded) || len(g.arrivals) == 0 {
		g.calm = 0
	}
	if g.calm == calmLooks {
		g.era, g.inside, g.calm = g.era+1, 0, 0
	}
	g.admit(room)
	g.shed(now)
	if now.wall.Sub(joined.wall) > maxLag {
		room = 0 // if only by the machine's fault: long work can wait, and a lease cannot
	}
	// One goes on even without room, so that long work ends under any load.
	for range min(max(room, 1), len(g.yielded)) {
		close(pop(&g.yielded).woken)
	}
	g.watching = len(g.arrivals)+len(g.yielded) > 0
	return g.watching
}

// shed deals with the statements that have waited too long.
func (g *gate) shed(now moment) {
	overdue := func() bool { return len(g.arrivals) > 0 && now.since(g.arrivals[0].since) > maxWait }
	if len(g.arrivals) <= g.places {
		// Refusing a short line would relieve nothing, so it creeps in.
		if overdue() {
			g.letIn()
		}
		return
	}
	if now.since(g.formed) < grace {
		return
	}
	for n := 0; n < g.maxRefusals && len(g.arrivals) > g.places && overdue(); n++ {
		g.refusing = true
		close(pop(&g.arrivals).woken)
	}
}

func (g *gate) issue() Ticket {
	g.inside++
	g.issued++
	return Ticket{g, g.era}
}

// admit fills up to n free places.
func (g *gate) admit(n int) {
	for n > 0 && g.inside < g.places && len(g.arrivals) > 0 {
		if g.letIn() {
			n--
		}
	}
}

// letIn gives the first in line a place, unless it has given up.
func (g *gate) letIn() bool {
	w := pop(&g.arrivals)
	if !w.gone {
		w.ticket = g.issue()
		close(w.woken)
	}
	return !w.gone
}

func (g *gate) join(queue *[]*waiter) *waiter {
	if !g.watching {
		g.watching, g.used = true, g.cores.used()
		go g.watch()
	}
	w := &waiter{since: moment{time.Now(), g.used}, woken: make(chan struct{})}
	*queue = append(*queue, w)
	return w
}

func pop(queue *[]*waiter) *waiter {
	w := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return w
}
