// Package client is the traffic of a torture run: writers, index changes and
// audits, all through pgx. It records what it sends and gets back, and leaves
// the judging to package check.
//
// It needs nothing but connection strings, and outlives any node's absence.
package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/torture/history"
)

const (
	writersPerNode = 3
	// mostGateways bounds the nodes that have writers of their own. Audits and index
	// changes go through all.
	mostGateways = 24
	retryGap     = 50 * time.Millisecond
)

// Config describes the traffic.
type Config struct {
	DSNs     []string
	Seed     uint64
	Rate     int           // transactions a second, from all writers together
	Patience time.Duration // bounds each wait for what must happen once no fault is in force
	Light    bool          // no large commits, and no TRUNCATE or DROP TABLE
	Crowd    bool          // now and then all writers rush at one row
	Skew     bool          // a further table is so large and uneven that its indexes divide common values
	Numbered bool          // DSNs[i] is node i+1, or will be once it has joined
	Recorder *history.Recorder
}

// Clients are all the connections of a run.
type Clients struct {
	Config
	nodes    []node
	gateways []node   // those that have writers
	tables   []*table // that the writers share
	large    *table   // nil if the traffic is light

	errands chan errand
	streams atomic.Uint64
	tokens  atomic.Int64
	lives   sync.Map     // key to the life in which some client last saw it
	recent  atomic.Int64 // a snapshot of a moment ago
	reads   atomic.Int64 // answered so far

	// Each changer shares this for one change at a time. Build has it alone.
	changing sync.RWMutex

	hotShards atomic.Pointer[[]Shard] // as last seen

	// Requests outlast the context of their client, and end only with this one.
	wanted  context.Context
	abandon context.CancelFunc

	stop    context.CancelFunc
	running sync.WaitGroup
}

type node struct {
	id     int // zero if ledgerline.nodes does not list its address
	dsn    string
	writes *atomic.Int64 // acknowledged so far
}

// Prepare creates and loads the tables. It needs a healthy cluster.
func Prepare(ctx context.Context, config Config) (*Clients, error) {
	c := &Clients{Config: config, errands: make(chan errand)}
	c.wanted, c.abandon = context.WithCancel(context.Background())
	for i, dsn := range config.DSNs {
		if c.nodes = append(c.nodes, node{dsn: dsn, writes: new(atomic.Int64)}); config.Numbered {
			c.nodes[i].id = i + 1
		}
	}
	gateways := min(len(c.nodes), mostGateways)
	c.tables = newTables(config.Seed, gateways*writersPerNode, config.Skew)
	if !config.Light {
		c.large = newLargeTable(config.Seed, slices.Max(c.tables[len(c.tables)-1].keys)+1)
	}
	const loadTimeout = 2 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	first := &connection{node: c.nodes[0]}
	defer first.close()
	if err := c.identifyNodes(ctx, first); err != nil {
		return nil, err
	}
	for i := range gateways {
		c.gateways = append(c.gateways, c.nodes[i*len(c.nodes)/gateways])
	}
	for _, t := range c.allTables() {
		if err := t.create(ctx, first); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func (c *Clients) allTables() []*table {
	if c.Light {
		return c.tables
	}
	return append(slices.Clone(c.tables), c.large)
}

// Start sets all clients going.
func (c *Clients) Start(ctx context.Context) {
	ctx, c.stop = context.WithCancel(ctx)
	start := func(run func(context.Context, *rand.Rand)) {
		random := c.newRandom()
		c.running.Go(func() { run(ctx, random) })
	}
	for i := range len(c.gateways) * writersPerNode {
		start(func(ctx context.Context, random *rand.Rand) { c.newWriter(i, random).run(ctx) })
	}
	for _, n := range c.gateways {
		start(func(ctx context.Context, random *rand.Rand) { c.pester(ctx, n, random) })
	}
	start(c.stageDuels)
	for _, t := range c.allTables() {
		for _, leads := range t.leads {
			start(func(ctx context.Context, random *rand.Rand) { c.newChanger(t, leads, random).run(ctx) })
		}
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).audit(ctx, t) })
	}
	start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).watch(ctx) })
	if c.Light {
		return
	}
	for _, n := range c.gateways {
		start(func(ctx context.Context, random *rand.Rand) { c.load(ctx, n, random) })
	}
	start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).truncate(ctx) })
}

// newRandom returns a stream that no other client has.
func (c *Clients) newRandom() *rand.Rand { return rand.New(rand.NewPCG(c.Seed, c.streams.Add(1))) }

// Stop lets every client finish what it has begun.
func (c *Clients) Stop() {
	c.stop()
	c.running.Wait()
}

// Abandon makes every client give up what it has begun, for a cluster that will
// not answer. The outcomes of those requests are recorded as unknown.
func (c *Clients) Abandon() { c.abandon() }

// AwaitWrites waits until every table has taken a number of further writes, and
// reports whether that happened before ctx ended.
func (c *Clients) AwaitWrites(ctx context.Context, count int64) bool {
	var counters []*atomic.Int64
	for _, t := range c.tables {
		counters = append(counters, &t.writes)
	}
	return awaitGrowth(ctx, count, counters...)
}

// AwaitReads is AwaitWrites for reads, of any table. They go on even while every
// writer waits for a lock.
func (c *Clients) AwaitReads(ctx context.Context, count int64) bool {
	return awaitGrowth(ctx, count, &c.reads)
}

// AwaitWritesThrough is AwaitWrites for the writes through one node, to any table.
func (c *Clients) AwaitWritesThrough(ctx context.Context, id int, count int64) bool {
	return awaitGrowth(ctx, count, c.node(id).writes)
}

func (c *Clients) node(id int) node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n node) bool { return n.id == id })]
}

func awaitGrowth(ctx context.Context, count int64, counters ...*atomic.Int64) bool {
	var goals []int64
	for _, counter := range counters {
		goals = append(goals, counter.Load()+count)
	}
	for i, counter := range counters {
		for counter.Load() < goals[i] {
			if !sleep(ctx, retryGap) {
				return false
			}
		}
	}
	return true
}

// sleep reports whether ctx is still alive afterwards.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func oneIn(random *rand.Rand, n int) bool { return random.IntN(n) == 0 }

func upTo(random *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}
