package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ledgerline/internal/torture/history"
)

// This file is the traffic that chance alone would rarely produce.

const (
	duellists = 3
	duelGap   = 150 * time.Millisecond
	pesterGap = 50 * time.Millisecond
	// With this many connections, and a gap that doubles, the last read reaches a
	// silent node some six seconds after the first.
	pesterConnections = 8
)

// An errand is a statement for whichever writer is idle at this moment.
type errand func(*writer) statement

func (c *Clients) offer(e errand) {
	select {
	case c.errands <- e:
	default:
	}
}

// echo has a write read back the moment that it is acknowledged, mostly through
// another node: the hardest test of real-time order.
func (w *writer) echo(written statement) {
	if key := written.Rows[0].Key; oneIn(w.random, 3) {
		w.offer(func(other *writer) statement { return other.read(written.table, key) })
	}
}

// stageDuels has several writers claim one new unique value at once, each for
// a row of its own.
func (c *Clients) stageDuels(ctx context.Context, random *rand.Rand) {
	for value := uniqueValues + 1; sleep(ctx, upTo(random, 2*duelGap)); value++ {
		for range duellists {
			c.offer(func(w *writer) statement { return w.claim(value) })
		}
	}
}

func (w *writer) claim(value int) statement {
	const columnU = 5
	t := w.tables[0]
	s := w.insert(t, history.Upsert, w.some(t.cold(), 1))
	s.args[columnU] = value
	return s
}

// pester keeps reading from one node. A node that is cut off soon has all its
// writers waiting, and one that is paused has only requests from before the
// pause, so neither would be asked anything that it could get wrong. This asks
// again, on other connections, and stays with a key for which it gets answers.
func (c *Clients) pester(ctx context.Context, n node, random *rand.Rand) {
	idle := make(chan *writer, pesterConnections)
	for range pesterConnections {
		w := &writer{Clients: c, connection: connection{node: n}, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		defer w.close()
		idle <- w
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	t, key := c.tables[0], c.tables[0].hot()[0]
	for gap := pesterGap; ctx.Err() == nil; {
		answered := make(chan struct{})
		select {
		case w := <-idle:
			read := w.read(t, key)
			reads.Go(func() {
				if w.connect(ctx) == nil {
					c.Recorder.Add(w.execute(w.newPlan(read)))
				}
				close(answered)
				idle <- w
			})
		case <-ctx.Done():
		}
		sleep(ctx, gap)
		select {
		case <-answered:
			if gap = pesterGap; !oneIn(random, 10) {
				continue
			}
		default:
			gap = min(2*gap, briefly)
		}
		t = pick(random, c.tables...)
		key = pick(random, t.hot()...)
	}
}
