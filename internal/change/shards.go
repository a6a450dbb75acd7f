package change

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/clock"
	"ledgerline/internal/relay"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/txn"
	"ledgerline/internal/wire"
)

const (
	// maxShardCalls bounds the calls that one step has outstanding.
	maxShardCalls = 128
	// delegationPatience is how long the owner leaves a step to the nodes.
	delegationPatience = time.Second
)

var errandMethod = relay.NewMethod[errand, errandReply](67, "change.errand")

// An errand is one step to be taken on many shards. It is safe to repeat.
type errand struct {
	Step     shard.Step
	Shards   []store.ShardID
	Version  uint64
	Index    store.IndexID
	Snapshot clock.Timestamp
}

func (e *errand) Wire(c *wire.Codec) {
	wire.Uint(c, &e.Step)
	wire.Slice(c, &e.Shards, wire.Uint[store.ShardID])
	wire.Uint(c, &e.Version)
	wire.Uint(c, &e.Index)
	wire.Int(c, &e.Snapshot)
}

// An errandReply says on which shards the step has been taken.
type errandReply struct {
	Done []store.ShardID
	High clock.Timestamp // the highest that their fences returned
}

func (r *errandReply) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Done, wire.Uint[store.ShardID])
	wire.Int(c, &r.High)
}

func (e *errand) take(ctx context.Context, db *txn.DB, id store.ShardID) (high clock.Timestamp, err error) {
	switch e.Step {
	case shard.Fence:
		return db.Fence(ctx, id, e.Version)
	case shard.Pin:
		return 0, db.Pin(ctx, id, e.Index, e.Snapshot)
	case shard.Unpin:
		return 0, db.Unpin(ctx, id, e.Index)
	case shard.Remove:
		return 0, db.Remove(ctx, id, e.Index)
	}
	return 0, fmt.Errorf("step %d is not an errand", e.Step)
}

// takeOn takes the step on some shards side by side, until one fails. It calls
// done for each of the others, on any goroutine.
func (e *errand) takeOn(ctx context.Context, db *txn.DB, shards []store.ShardID, what string, done func(errandReply)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxShardCalls)
	for _, id := range shards {
		group.Go(func() error {
			high, err := e.take(ctx, db, id)
			if err != nil {
				return fmt.Errorf("shard %d: could not %s: %w", id, what, err)
			}
			done(errandReply{Done: []store.ShardID{id}, High: high})
			return nil
		})
	}
	return group.Wait()
}

// handleErrand takes the step on the shards that this node is meant to lead.
func (js *Jobs) handleErrand(ctx context.Context, e *errand) (*errandReply, error) {
	mine := slices.DeleteFunc(slices.Clone(e.Shards), func(id store.ShardID) bool { return js.Txns.Replicas(id)[0] != js.Transport.Self() })
	var mu sync.Mutex
	reply := new(errandReply)
	// The owner meets any error for itself, when it does what is left.
	_ = e.takeOn(ctx, js.Txns, mine, "take a step", func(one errandReply) {
		mu.Lock()
		defer mu.Unlock()
		reply.Done, reply.High = append(reply.Done, one.Done...), max(reply.High, one.High)
	})
	return reply, nil
}

func (o *owner) allShards() []store.ShardID {
	shards := make([]store.ShardID, o.Txns.Shards())
	for i := range shards {
		shards[i] = store.ShardID(i)
	}
	return shards
}

// onShards has an errand done, and says in w which shards have yet to do what.
// It returns the highest timestamp that any gave.
//
// A call for each shard would come in a burst that the owner's own clients
// feel. So each node is asked, through a relay, to see to its own shards, and
// the owner calls only those that it has not heard of in time.
func (o *owner) onShards(ctx context.Context, e errand, w *wait, what string) (high clock.Timestamp, err error) {
	var mu sync.Mutex
	pending, leaders := map[store.ShardID]bool{}, map[transport.NodeID]bool{}
	for _, id := range e.Shards {
		pending[id], leaders[o.Txns.Replicas(id)[0]] = true, true
	}
	left := func() []store.ShardID {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(maps.Keys(pending))
	}
	done := func(reply errandReply) {
		mu.Lock()
		defer mu.Unlock()
		high = max(high, reply.High)
		for _, id := range reply.Done {
			delete(pending, id)
		}
	}
	w.set(func() string {
		return name(left(), func(id store.ShardID) string { return fmt.Sprintf("shard %d: has yet to %s", id, what) })
	})
	defer w.set(nil)

	delegated, cancel := context.WithTimeout(ctx, delegationPatience)
	defer cancel()
	for _, answer := range errandMethod.CallAll(delegated, o.Transport, slices.Collect(maps.Keys(leaders)), &e) {
		if answer.Err == nil {
			done(*answer.Reply)
		}
	}
	err = e.takeOn(ctx, o.Txns, left(), what, done)
	return high, err
}

// fence has the shards refuse writes made under a version before the given one,
// on which the cluster must have settled. It returns a timestamp at or above
// every write that they had accepted until then.
func (o *owner) fence(ctx context.Context, shards []store.ShardID, version uint64, w *wait) (clock.Timestamp, error) {
	high, err := o.onShards(ctx, errand{Step: shard.Fence, Shards: shards, Version: version}, w, "finish its earlier commits")
	if err != nil {
		return 0, err
	}
	// An idle shard's last write may lie behind the horizon.
	now, err := o.Clock.Now()
	return max(high, now.Latest), err
}
