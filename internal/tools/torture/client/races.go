package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// This file provokes races that random traffic would rarely produce.

const (
	uniqueRacers  = 3
	uniqueRaceGap = 150 * time.Millisecond
	probeGap      = 50 * time.Millisecond
	// With this many connections, and a gap that doubles, the last read reaches a
	// silent node some six seconds after the first.
	probeConnections = 8
)

// A task is a statement for whichever writer is idle at this moment.
type task func(*writer) statement

func (c *Clients) offerTask(e task) {
	select {
	case c.tasks <- e:
	default:
	}
}

// readBack has another writer read a row as soon as its write is acknowledged, usually through
// another node. This is the hardest test of real-time order.
func (w *writer) readBack(written statement) {
	if key := written.Rows[0].Key; oneIn(w.random, 3) {
		w.offerTask(func(other *writer) statement { return other.read(written.table, key) })
	}
}

// raceForUniqueValues has several writers write the same new unique value at once, each for a
// row of its own.
func (c *Clients) raceForUniqueValues(ctx context.Context, random *rand.Rand) {
	for value := uniqueValues + 1; c.rest(ctx, upTo(random, 2*uniqueRaceGap)); value++ {
		for range uniqueRacers {
			c.offerTask(func(w *writer) statement { return w.writeUnique(value) })
		}
	}
}

func (w *writer) writeUnique(value int) statement {
	const columnU = 5
	t := w.tables[0]
	s := w.insert(t, history.Upsert, w.some(t.cold(), 1))
	s.args[columnU] = value
	return s
}

// probeReads keeps reading from one node. A node that is cut off soon has all its writers
// waiting, and a paused one has only requests from before the pause, so neither would get a
// request that could expose a stale read. probeReads therefore sends more reads on other
// connections, and stays with a key for which it gets answers.
func (c *Clients) probeReads(ctx context.Context, n node, random *rand.Rand) {
	idle := make(chan *writer, probeConnections)
	for range probeConnections {
		w := &writer{Clients: c, connection: connection{node: n}, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		defer w.close()
		idle <- w
	}
	var reads sync.WaitGroup
	defer reads.Wait()
	t, key := c.tables[0], c.tables[0].hot()[0]
	for gap := probeGap; ctx.Err() == nil; {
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
		c.rest(ctx, gap)
		select {
		case <-answered:
			gap = probeGap
			if !oneIn(random, 10) {
				continue
			}
		default:
			gap = min(2*gap, shortTimeout)
		}
		t = pick(random, c.tables...)
		key = pick(random, t.hot()...)
	}
}
