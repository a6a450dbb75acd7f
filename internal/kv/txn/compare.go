package txn

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/net/transport"
)

const (
	// comparePause is the pause between two rounds of a comparison that holds no shard up, and
	// after the announcement of a loss has failed.
	comparePause = time.Second
	// electionGrace is how long a comparison waits for a shard that has answered it, and then lost its leader.
	electionGrace = 5 * time.Second
	// maxCompared bounds the commits that one call asks a shard for.
	maxCompared = 256
)

// CompareShards finds out whether a shard has lost its part of a commit that another has kept, if one of the
// two is among own. Those are the shards of a node that has just started, for which shard.Host.Hold has been
// called. It calls announceLoss if so, and returns once that has succeeded, all shards have answered, or ctx ends.
//
// A shard is held until it has a leader, and has then been compared with every other that has one. It does not
// wait for the rest, which are held likewise when they return. So of two shards, the later one sees the other.
func (db *DB) CompareShards(ctx context.Context, own []base.ShardID, announceLoss func(context.Context) error) {
	if len(own) == 0 {
		return
	}
	live := slices.Sorted(slices.Values(db.Layout().Live()))
	own = slices.Sorted(slices.Values(own))
	c := comparison{
		db: db, own: own, live: live, unasked: slices.Clone(live),
		expected: map[base.ShardID][]shard.ID{}, led: map[base.ShardID]bool{}, lastLed: map[base.ShardID]time.Time{},
	}
	for held := slices.Clone(own); len(c.unasked)+len(c.expected) > 0; {
		ledBefore := maps.Clone(c.led)
		c.collect(ctx)
		if lost := c.check(ctx); len(lost) > 0 {
			slog.Error("shards have lost their part of a commit that others have kept, as when most of their disks are old copies", "shards", lost)
			if !announce(ctx, announceLoss) {
				return
			}
			break
		}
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
		if len(held) == 0 && len(c.unasked)+len(c.expected) > 0 {
			pause = comparePause
		}
		if !async.Sleep(ctx, pause) {
			return
		}
	}
	for _, id := range own {
		db.host.Compared(id)
	}
}

// announce tries until it succeeds or ctx ends, and reports which.
func announce(ctx context.Context, announceLoss func(context.Context) error) bool {
	for err := announceLoss(ctx); err != nil; err = announceLoss(ctx) {
		slog.Warn("this node's shards cannot go on until the cluster knows of the loss", "error", err)
		if !async.Sleep(ctx, comparePause) {
			return false
		}
	}
	return true
}

// A comparison is the state of CompareShards.
type comparison struct {
	db        *DB
	own, live []base.ShardID
	unasked   []base.ShardID              // that have yet to say what they share
	expected  map[base.ShardID][]shard.ID // the commits that each shard has yet to be asked for
	led       map[base.ShardID]bool       // it had a leader when it was last called
	lastLed   map[base.ShardID]time.Time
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

// check asks shards for the commits that are expected of them, and returns those that lack one.
func (c *comparison) check(ctx context.Context) (lost []base.ShardID) {
	var requests []shard.CompareRequest
	for _, id := range slices.Sorted(maps.Keys(c.expected)) {
		slices.SortFunc(c.expected[id], shard.ID.Compare)
		for commits := range slices.Chunk(slices.Compact(c.expected[id]), maxCompared) {
			requests = append(requests, shard.CompareRequest{Shard: id, Commits: commits})
		}
	}
	clear(c.expected)
	for i, reply := range c.call(ctx, requests) {
		if id := requests[i].Shard; reply == nil {
			c.expected[id] = append(c.expected[id], requests[i].Commits...)
		} else if reply.Lost {
			lost = append(lost, id)
		}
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
		replies[i], errs[i] = route(ctx, c.db, requests[i].Shard, compareMethod{}, &requests[i], routeOptions{repeatable: true, blocksOthers: true})
	})
	for i, err := range errs {
		id := requests[i].Shard
		c.led[id] = err != errLeaderless
		if c.led[id] {
			c.lastLed[id] = time.Now()
		}
		if err == ErrRetired { // its children have no outcomes, and share nothing yet
			replies[i] = new(shard.CompareReply)
		}
	}
	return replies
}

var errEarlierRelease = errors.New("the shard's leader runs an earlier release")

// compareMethod is shard.CompareMethod, but tells a node of an earlier release, which refuses that, from one that is down.
type compareMethod struct{}

func (compareMethod) Call(ctx context.Context, t *transport.Transport, node base.NodeID, req *shard.CompareRequest) (*shard.CompareReply, error) {
	reply, err := shard.CompareMethod.Call(ctx, t, node, req)
	if !errors.Is(err, transport.ErrNotSent) {
		return reply, err
	}
	redirect, err := shard.IsLeaderMethod.Call(ctx, t, node, &shard.Reference{Shard: req.Shard})
	if err != nil {
		return nil, err
	} else if !redirect.Redirected {
		return nil, errEarlierRelease
	}
	return &shard.CompareReply{Redirect: *redirect}, nil
}
