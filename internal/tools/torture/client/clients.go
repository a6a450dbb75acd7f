// Package client is the traffic of a torture run: writers, index changes and audits, all
// through pgx. It records what it sends and gets back, for package check to evaluate.
//
// It needs nothing but connection strings, and keeps running while any node is down.
package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/tools/torture/history"
)

const (
	writersPerNode = 3
	// maxGateways bounds the nodes that have writers of their own. Audits and index
	// changes go through all.
	maxGateways = 24
	retryGap    = 50 * time.Millisecond
)

// Config describes the traffic.
type Config struct {
	DSNs        []string
	Seed        uint64
	Rate        int           // transactions a second, from all writers together
	WaitTimeout time.Duration // bounds each wait for what must happen once no fault is in force
	Light       bool          // no large commits, and no TRUNCATE or DROP TABLE
	HotRow      bool          // all writers write one row in periodic bursts
	Skew        bool          // a further table is so large and uneven that its indexes divide common values
	Blind       bool          // half of the updates in blocks have no RETURNING
	MoreSQL     bool          // see moresql.go
	Migrations  bool          // see migrate.go
	ForeignKeys bool          // see foreignkeys.go
	Locks       bool          // see locks.go
	TableLocks  bool          // see tablelocks.go
	Waits       bool          // see waits.go
	Bulk        bool          // see bulk.go
	Ranged      bool          // see ranged.go
	Inverted    bool          // see inverted.go
	Rereads     bool          // one client keeps reading snapshots that are seconds old
	Numbered    bool          // DSNs[i] is node i+1, or will be once it has joined
	Slowdown    int           // if above 1, all clients but the writers wait that many times as long between requests
	Recorder    *history.Recorder
}

// Clients are all the connections of a run.
type Clients struct {
	Config
	nodes      []node
	gateways   []node      // those that have writers
	tables     []*table    // that the writers share
	large      *table      // nil if the traffic is light
	migrations *migrations // nil without Migrations

	family   *family     // nil without ForeignKeys
	counters *counters   // nil without Locks
	office   *postOffice // nil without TableLocks

	tasks   chan task
	streams atomic.Uint64
	tokens  atomic.Int64
	waits   atomic.Int64 // that have been judged
	lives   sync.Map     // key to the life in which some client last saw it
	recent  atomic.Int64 // a snapshot of a moment ago
	reads   atomic.Int64 // answered so far

	// Each changer holds this for reading during a change. Build holds it for writing, to exclude them.
	changing sync.RWMutex

	hotShards atomic.Pointer[[]Shard] // as last seen

	// A request is not cancelled when its client stops, but only when requestCtx ends.
	requestCtx context.Context
	abandon    context.CancelFunc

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
	c := &Clients{Config: config, tasks: make(chan task)}
	c.requestCtx, c.abandon = context.WithCancel(context.Background())
	for i, dsn := range config.DSNs {
		c.nodes = append(c.nodes, node{dsn: dsn, writes: new(atomic.Int64)})
		if config.Numbered {
			c.nodes[i].id = i + 1
		}
	}
	gateways := min(len(c.nodes), maxGateways)
	c.tables = newTables(config.Seed, gateways*writersPerNode, config.Skew)
	for _, t := range c.tables {
		t.ranged = config.Ranged
	}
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
	for i := 0; c.Inverted && i < len(invertedExtensions); i++ {
		if _, err := first.queryWithRetry(ctx, "CREATE EXTENSION IF NOT EXISTS "+invertedExtensions[i]); err != nil {
			return nil, err
		}
	}
	for _, t := range c.allTables() {
		if err := t.create(ctx, first); err != nil {
			return nil, err
		}
	}
	if c.MoreSQL {
		if err := c.createRebuiltIndexes(ctx, first); err != nil {
			return nil, err
		}
	}
	if c.Migrations {
		if err := c.prepareMigrations(ctx, first); err != nil {
			return nil, err
		}
	}
	if c.Locks {
		if err := c.createCounters(ctx, first); err != nil {
			return nil, err
		}
	}
	if c.Waits {
		if err := c.createWaits(ctx, first); err != nil {
			return nil, err
		}
	}
	if c.TableLocks {
		if err := c.createPostOffice(ctx, first); err != nil {
			return nil, err
		}
	}
	if c.ForeignKeys {
		return c, c.createFamily(ctx, first)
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
		start(func(ctx context.Context, random *rand.Rand) { c.probeReads(ctx, n, random) })
	}
	start(c.raceForUniqueValues)
	for _, t := range c.allTables() {
		for _, leadingKeys := range t.leadingKeys {
			start(func(ctx context.Context, random *rand.Rand) { c.newChanger(t, leadingKeys, random).run(ctx) })
		}
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).audit(ctx, t) })
	}
	start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).watch(ctx) })
	if c.MoreSQL {
		start(c.reindex)
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).auditJoins(ctx) })
	}
	if c.Rereads {
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).reread(ctx, c.tables[0]) })
	}
	if c.Migrations {
		c.startMigrations(start)
	}
	if c.ForeignKeys {
		for range len(c.gateways) * familyWritersPerNode {
			start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).writeFamily(ctx) })
		}
		for range 2 {
			start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).takeTurns(ctx) })
		}
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).changeKeys(ctx) })
	}
	if c.Locks {
		for range claimants {
			start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).claimCounters(ctx, 0, mutexGroup) })
			start(func(ctx context.Context, random *rand.Rand) {
				c.newSession(random).claimCounters(ctx, mutexGroup, groups)
			})
		}
	}
	for key := 1; c.Waits && key <= waitPairs; key++ {
		start(func(ctx context.Context, random *rand.Rand) { c.keepWaiting(ctx, random, key) })
	}
	if c.Bulk {
		start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).runBulk(ctx) })
	}
	if c.TableLocks {
		c.startPostOffice(start)
	}
	if c.Light {
		return
	}
	for _, n := range c.gateways {
		start(func(ctx context.Context, random *rand.Rand) { c.load(ctx, n, random) })
	}
	start(func(ctx context.Context, random *rand.Rand) { c.newSession(random).truncate(ctx) })
}

// newRandom returns a random stream that no other client has.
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

// rest is the pause between two requests of a client that is not a writer. It reports whether ctx
// is still alive afterwards.
func (c *Clients) rest(ctx context.Context, d time.Duration) bool {
	return sleep(ctx, d*time.Duration(max(1, c.Slowdown)))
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
