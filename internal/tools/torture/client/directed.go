package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/tools/torture/history"
)

// This file has the traffic that a scenario can request at a moment of its choosing. It is
// recorded and checked like any other traffic.

// Build builds an index on each table while no other change runs. The builds
// begin when direct calls begin, and nothing cancels them however long it holds
// them up. They are audited as they end, again once direct has returned, and
// then dropped. Direct may call await to wait for their end.
func (c *Clients) Build(ctx context.Context, direct func(begin, await func())) {
	c.changing.Lock()
	defer c.changing.Unlock()
	var changers []*changer
	for _, t := range c.tables {
		changers = append(changers, c.newChanger(t, nil, c.newRandom()))
	}
	var running sync.WaitGroup
	forEach := func(work func(*changer)) {
		for _, changer := range changers {
			running.Go(func() { work(changer) })
		}
	}
	direct(func() { forEach(func(c *changer) { c.buildLogIndex(ctx) }) }, running.Wait)
	running.Wait()
	forEach(func(c *changer) {
		defer c.close()
		if len(c.live) > 0 {
			c.checkIndex(c.live[0].Name)
			c.drop(ctx)
		}
	})
	running.Wait()
}

func (c *changer) buildLogIndex(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, retryGap) {
		index := c.newIndex(logForm)
		if !c.change(ctx, &index.Create, index.Name, "CREATE "+index.Definition, jobHandling{detach: true}) {
			continue
		}
		c.recordBuild(index, logForm)
		if index.Create.Status != "" {
			return
		}
	}
}

// RaceForUniqueValue has a new writer on each node write the same new unique value. Each waits
// until the others have written it too, and then all commit at once. The wait is short,
// because a correct database may block the others behind the first.
func (c *Clients) RaceForUniqueValue(ctx context.Context) {
	const firstValue = 1_000_000 // above those of raceForUniqueValues
	value := firstValue + int(c.tokens.Add(1))
	var arrived atomic.Int64
	meet := func() {
		ctx, cancel := context.WithTimeout(ctx, shortTimeout)
		defer cancel()
		for arrived.Add(1); arrived.Load() < int64(len(c.nodes)) && sleep(ctx, time.Millisecond); {
		}
	}
	var racers sync.WaitGroup
	defer racers.Wait()
	for _, n := range c.nodes {
		w := &writer{Clients: c, connection: connection{node: n}, random: c.newRandom()}
		racers.Go(func() {
			defer w.close()
			if w.connect(ctx) == nil {
				p := w.newPlan(w.writeUnique(value))
				p.Block, p.Level, p.beforeCommit = true, history.ReadCommitted, meet
				c.Recorder.Add(w.execute(p))
			}
		})
	}
}

// WriteThrough sends writes through one node, all at once, each to a row of its
// own that others seldom write. The result reports whether all were answered.
func (c *Clients) WriteThrough(ctx context.Context, id, count int) (answered func() bool) {
	var answers atomic.Int64
	for i := range count {
		w := &writer{Clients: c, connection: connection{node: c.node(id)}, random: c.newRandom()}
		t := c.tables[i%len(c.tables)]
		c.running.Go(func() {
			defer w.close()
			if w.connect(ctx) != nil {
				answers.Add(1)
				return
			}
			p := w.newPlan(w.insert(t, history.Upsert, t.cold()[i:i+1]))
			c.Recorder.Add(w.execute(p))
			answers.Add(1)
			// A node without a lease cannot tell the timestamp until it has one again.
			ctx, cancel := context.WithTimeout(c.requestCtx, c.WaitTimeout)
			defer cancel()
			for p.Outcome == history.Committed && p.Commit == 0 && w.conn != nil && !w.conn.IsClosed() && sleep(ctx, retryGap) {
				w.askTimestamp(ctx, p)
			}
		})
	}
	return func() bool { return answers.Load() == int64(count) }
}

// HoldRows keeps some rows locked while during runs, each with another writer
// waiting for it. They are rows whose shards one node leads, locked through
// another. Were a lock lost, the waiter would get ahead and the holder fail.
func (c *Clients) HoldRows(ctx context.Context, leader int, during func()) {
	through := c.gateways[slices.IndexFunc(c.gateways, func(n node) bool { return n.id != leader })]
	var writing, locking sync.WaitGroup
	defer writing.Wait()
	write := func(key int, beforeCommit func()) {
		w := &writer{Clients: c, connection: connection{node: through}, random: c.newRandom()}
		defer w.close()
		if w.connect(ctx) == nil {
			p := w.newPlan(w.insert(c.tables[1], history.Upsert, []int{key}))
			p.Block, p.Level, p.beforeCommit = true, history.ReadCommitted, beforeCommit
			c.Recorder.Add(w.execute(p))
		}
	}
	over := make(chan struct{})
	for _, key := range c.coldKeysLedBy(ctx, c.tables[1], leader) {
		locking.Add(1)
		locked := sync.OnceFunc(locking.Done)
		writing.Go(func() {
			defer locked()
			write(key, func() {
				writing.Go(func() { write(key, nil) })
				c.Recorder.Count("row-held-over-restart", 1)
				locked()
				<-over
			})
		})
	}
	locking.Wait()
	during()
	close(over)
}

// ReadThrough reads each of the most written rows through one node, all at once,
// so that those which it cannot answer for do not hold up the rest.
func (c *Clients) ReadThrough(id int) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, t := range c.tables {
		for _, key := range slices.Concat(t.hot(), t.serial()) {
			reads.Go(func() {
				s, conn := c.newSession(c.newRandom()), &connection{node: c.node(id)}
				defer conn.close()
				read := selectRows(t, []int{key}, "id = $1", key)
				record := &history.Transaction{Node: id, Level: history.ReadCommitted, Steps: []*history.Step{read.Step}, Outcome: history.Committed}
				record.Call = c.Recorder.Now()
				if s.use(conn, shortTimeout, func(ctx context.Context) error { return c.step(ctx, conn, read) }) == nil {
					record.Return = c.Recorder.Now()
					record.Connected = record.Return
					c.Recorder.Add(record)
				}
			})
		}
	}
}
