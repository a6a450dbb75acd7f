package txn

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
)

const (
	// comparePause is the pause between two rounds of a comparison that holds no shard up, and
	// after the announcement of a loss has failed.
	comparePause = time.Second
	// electionGrace is how long a comparison waits for a shard that has answered it, and then lost its leader.
	electionGrace = 5 * time.Second
	// gatherPause lets the shards that share their peers share one comparison, which calls every shard.
	gatherPause = 50 * time.Millisecond
	// maxCompared bounds the commits that one call asks a shard for.
	maxCompared = 256
)

// Comparisons holds shards that may have lost writes unnoticed, and has them compared with their partners.
// Those are all the shards of a node that starts, and any whose other replicas have restarted together.
type Comparisons struct {
	db  *DB
	due chan struct{}

	mu      sync.Mutex
	waiting []base.ShardID
}

// NewComparisons returns a Comparisons, whose Run must be called.
func (db *DB) NewComparisons() *Comparisons { return &Comparisons{db: db, due: make(chan struct{}, 1)} }

// Hold keeps this node from serving a shard until it has been compared. It does not block.
func (c *Comparisons) Hold(id base.ShardID) {
	if !c.db.host.Hold(id) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, id)
	select {
	case c.due <- struct{}{}:
	default:
	}
}

// Run compares the held shards until ctx ends. It announces the loss before it lets one go that has lost a write.
func (c *Comparisons) Run(ctx context.Context, losses Losses) {
	var running sync.WaitGroup
	defer running.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.due:
		}
		c.mu.Lock()
		own := c.waiting
		c.waiting = nil
		c.mu.Unlock()
		running.Go(func() { c.db.compareShards(ctx, own, losses) })
		async.Sleep(ctx, gatherPause)
	}
}

// compareShards finds out whether a shard has lost its part of a commit that another has kept, if one of the
// two is among own. Those are held.
// It announces each such loss that is news, and returns once all shards have answered, or ctx ends.
//
// A shard is held until it has a leader, and has then been compared with every other that has one. It does not
// wait for the rest, which are held likewise when they return. So of two shards, the later one sees the other.
func (db *DB) compareShards(ctx context.Context, own []base.ShardID, losses Losses) {
	if len(own) == 0 {
		return
	}
	for fault.On("txn.delay-comparison") && async.Sleep(ctx, gatherPause) {
	}
	live := slices.Sorted(slices.Values(db.Layout().Live()))
	own = slices.Sorted(slices.Values(own))
	c := comparison{
		db: db, losses: losses, own: own, live: live, unasked: slices.Clone(live),
		expected: map[base.ShardID][]shardapi.ID{}, led: map[base.ShardID]bool{}, lastLed: map[base.ShardID]time.Time{},
	}
	held := slices.Clone(own)
	for c.hasWork() {
		ledBefore := maps.Clone(c.led)
		c.collect(ctx)
		if lost := c.check(ctx); len(lost) > 0 {
			slog.Error("shards have lost their part of a commit that others have kept, as when most of their disks are old copies", "shards", lost)
			for _, id := range lost {
				db.host.NoteUnserved(id)
			}
			if !c.announce(ctx, lost) {
				return
			}
		}
		c.mark(ctx)
		if ctx.Err() != nil {
			return
		}
		electing := c.awaitsElection()
		held = slices.DeleteFunc(held, func(id base.ShardID) bool {
			compared := ledBefore[id] && c.led[id] && !electing || !slices.Contains(live, id)
			if compared {
				db.host.Compared(id)
			}
			return compared
		})
		pause := minPause
		if len(held) == 0 && c.hasWork() {
			pause = comparePause
		}
		if !async.Sleep(ctx, pause) {
			return
		}
	}
	for _, id := range held {
		db.host.Compared(id)
	}
	fault.Reach("txn.compared")
}

// A comparison is the state of compareShards.
type comparison struct {
	db        *DB
	losses    Losses
	own, live []base.ShardID
	unasked   []base.ShardID                 // that have yet to say what they share
	expected  map[base.ShardID][]shardapi.ID // the commits that each shard has yet to be asked for
	led       map[base.ShardID]bool          // it had a leader when it was last called
	lastLed   map[base.ShardID]time.Time
	unmarked  []shard.CompareRequest // each has the shard.LossMark of an announcement
}

func (c *comparison) hasWork() bool { return len(c.unasked)+len(c.expected)+len(c.unmarked) > 0 }

// announce tries until it succeeds or ctx ends, and reports which.
func (c *comparison) announce(ctx context.Context, lost []base.ShardID) bool {
	if now, err := c.db.clock.Now(); err == nil {
		for _, id := range lost {
			c.unmarked = append(c.unmarked, shard.CompareRequest{Shard: id, Commits: []shardapi.ID{shard.LossMark(now.Earliest)}})
		}
	}
	return c.losses.announce(ctx)
}

// mark has the announced losses remembered, each once no later loss of its shard could pass for it.
func (c *comparison) mark(ctx context.Context) {
	requests := c.unmarked
	c.unmarked = nil
	for i, reply := range c.call(ctx, requests) {
		if r := requests[i]; reply == nil || c.losses.remember(ctx, r.Shard, r.Commits[0].Time) != nil {
			c.unmarked = append(c.unmarked, r)
		}
	}
}

// awaitsElection reports whether a shard has only just lost its leader. Its own nodes may no longer hold it.
func (c *comparison) awaitsElection() bool {
	for id, at := range c.lastLed {
		if !c.led[id] && time.Since(at) < electionGrace {
			return true
		}
	}
	return false
}

// collect asks shards for the commits that they share with others.
func (c *comparison) collect(ctx context.Context) {
	requests := make([]shard.CompareRequest, len(c.unasked))
	for i, id := range c.unasked {
		requests[i] = shard.CompareRequest{Shard: id, Partners: c.own}
		if _, own := slices.BinarySearch(c.own, id); own {
			requests[i].Partners = c.live
		}
	}
	c.unasked = nil
	for i, reply := range c.call(ctx, requests) {
		if reply == nil {
			c.unasked = append(c.unasked, requests[i].Shard)
			continue
		}
		for _, commit := range reply.Shared {
			c.expected[commit.Shard] = append(c.expected[commit.Shard], commit.ID)
		}
	}
}

// check asks shards for the commits that are expected of them, and returns those that lack one whose loss is news.
func (c *comparison) check(ctx context.Context) (lost []base.ShardID) {
	var requests []shard.CompareRequest
	for _, id := range slices.Sorted(maps.Keys(c.expected)) {
		slices.SortFunc(c.expected[id], shardapi.ID.Compare)
		for commits := range slices.Chunk(slices.Compact(c.expected[id]), maxCompared) {
			requests = append(requests, shard.CompareRequest{Shard: id, Commits: commits})
		}
	}
	clear(c.expected)
	for len(requests) > 0 {
		var again []shard.CompareRequest // without the commits whose loss would be known
		for i, reply := range c.call(ctx, requests) {
			if id, asked := requests[i].Shard, requests[i].Commits; reply == nil {
				c.expected[id] = append(c.expected[id], asked...)
			} else if reply.Lost {
				known := c.losses.knownBefore(ctx, id)
				if newer := slices.DeleteFunc(slices.Clone(asked), func(commit shardapi.ID) bool { return commit.Time < known }); len(newer) == len(asked) {
					lost = append(lost, id)
				} else if len(newer) > 0 {
					again = append(again, shard.CompareRequest{Shard: id, Commits: newer})
				}
			}
		}
		requests = again
	}
	return slices.Compact(lost)
}

// call sends requests to the shards' leaders. A reply is nil if its request is to be made again.
func (c *comparison) call(ctx context.Context, requests []shard.CompareRequest) []*shard.CompareReply {
	if len(requests) == 0 {
		return nil
	}
	replies, errs := make([]*shard.CompareReply, len(requests)), make([]error, len(requests))
	inParallel(len(requests), func(i int) {
		replies[i], errs[i] = route(ctx, c.db, requests[i].Shard, shard.CompareMethod, &requests[i], routeOptions{repeatable: true, blocksOthers: true})
	})
	for i, err := range errs {
		id := requests[i].Shard
		c.led[id] = err != errLeaderless
		if c.led[id] {
			c.lastLed[id] = time.Now()
		}
		if err != nil {
			c.db.host.NoteUnserved(id)
		}
		if err == ErrRetired { // its children have no outcomes, and share nothing yet
			replies[i] = new(shard.CompareReply)
		}
	}
	return replies
}
