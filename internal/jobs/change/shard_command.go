package change

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/net/relay"
)

const (
	// maxShardCalls bounds the calls that one step has outstanding.
	maxShardCalls = 128
	// delegationTimeout is how long the owner waits for the nodes to run a command, before it
	// calls the shards itself.
	delegationTimeout = time.Second
)

var shardCommandMethod = relay.NewMethod[shardCommand, shardCommandReply](67, "change.shard-command")

// A shardCommand is a shard.IndexOp to be run on every shard. It is idempotent.
type shardCommand struct {
	Op       shard.IndexOp
	Version  uint64
	Index    base.IndexID
	Snapshot base.Timestamp
}

func (cmd *shardCommand) Wire(c *wire.Codec) {
	wire.Uint(c, &cmd.Op)
	wire.Uint(c, &cmd.Version)
	wire.Uint(c, &cmd.Index)
	wire.Int(c, &cmd.Snapshot)
}

// A shardCommandReply says on which shards the command has succeeded.
type shardCommandReply struct {
	Done    []base.ShardID
	Highest base.Timestamp // the highest that their fences returned
}

func (r *shardCommandReply) Wire(c *wire.Codec) {
	wire.Slice(c, &r.Done, wire.Uint[base.ShardID])
	wire.Int(c, &r.Highest)
}

func (cmd *shardCommand) runOn(ctx context.Context, db *txn.DB, id base.ShardID) (highest base.Timestamp, err error) {
	switch cmd.Op {
	case shard.Fence:
		return db.Fence(ctx, id, cmd.Version)
	case shard.OpenSideLog:
		return db.OpenSideLog(ctx, id, cmd.Index)
	case shard.ExpireSearches:
		return db.ExpireSearches(ctx, id, cmd.Snapshot)
	case shard.Pin:
		return 0, db.Pin(ctx, id, cmd.Index, cmd.Snapshot)
	case shard.Unpin:
		return 0, db.Unpin(ctx, id, cmd.Index)
	case shard.Remove:
		return 0, db.Remove(ctx, id, cmd.Index)
	}
	return 0, fmt.Errorf("step %d is not a shard command", cmd.Op)
}

// runOnAll runs the command on some shards concurrently, until one fails. It calls done for each
// success, on any goroutine.
func (cmd *shardCommand) runOnAll(ctx context.Context, db *txn.DB, shards []base.ShardID, what string, done func(shardCommandReply)) error {
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(maxShardCalls)
	for _, id := range shards {
		group.Go(func() error {
			highest, err := cmd.runOn(ctx, db, id)
			if err != nil {
				return fmt.Errorf("shard %d: could not %s: %w", id, what, err)
			}
			done(shardCommandReply{Done: []base.ShardID{id}, Highest: highest})
			return nil
		})
	}
	return group.Wait()
}

// handleShardCommand runs the command on the shards whose preferred leader this node is.
func (js *Jobs) handleShardCommand(ctx context.Context, cmd *shardCommand) (*shardCommandReply, error) {
	var mine []base.ShardID
	for _, id := range js.Txns.Layout().Live() {
		if js.Txns.Replicas(id)[0] == js.Transport.Self() {
			mine = append(mine, id)
		}
	}
	var mu sync.Mutex
	reply := new(shardCommandReply)
	// The owner calls the remaining shards itself, and then sees any error.
	_ = cmd.runOnAll(ctx, js.Txns, mine, "run a command", func(one shardCommandReply) {
		mu.Lock()
		defer mu.Unlock()
		reply.Done, reply.Highest = append(reply.Done, one.Done...), max(reply.Highest, one.Highest)
	})
	return reply, nil
}

// onShards runs a command on every shard, and keeps w saying which shards have yet to do what. It
// returns the highest timestamp that any shard returned.
//
// A call for each shard would be a burst that slows the owner's own clients. So the owner asks
// each node, through a relay, to call its own shards, and itself calls only those that are not
// confirmed in time.
func (o *owner) onShards(ctx context.Context, cmd shardCommand, w *waitReason, what string) (highest base.Timestamp, err error) {
	var mu sync.Mutex
	pending, leaders := map[base.ShardID]bool{}, map[base.NodeID]bool{}
	for _, id := range o.Txns.Layout().Live() {
		pending[id], leaders[o.Txns.Replicas(id)[0]] = true, true
	}
	left := func() []base.ShardID {
		mu.Lock()
		defer mu.Unlock()
		return slices.Sorted(maps.Keys(pending))
	}
	done := func(reply shardCommandReply) {
		mu.Lock()
		defer mu.Unlock()
		highest = max(highest, reply.Highest)
		for _, id := range reply.Done {
			delete(pending, id)
		}
	}
	w.set(func() string {
		return listFirst(left(), func(id base.ShardID) string { return fmt.Sprintf("shard %d: has yet to %s", id, what) })
	})
	defer w.set(nil)

	delegated, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	for _, answer := range shardCommandMethod.CallAll(delegated, o.Transport, slices.Collect(maps.Keys(leaders)), &cmd) {
		if answer.Err == nil {
			done(*answer.Reply)
		}
	}
	err = cmd.runOnAll(ctx, o.Txns, left(), what, done)
	return highest, err
}

// fence has the shards refuse writes made under a version before the given one,
// on which the cluster must have settled. It returns a timestamp at or above
// every write that they had accepted until then.
func (o *owner) fence(ctx context.Context, version uint64, w *waitReason) (base.Timestamp, error) {
	return o.aboveEarlierCommits(ctx, shardCommand{Op: shard.Fence, Version: version}, w)
}

// openSideLogs returns a timestamp such that every write above it will be in its shard's side log.
func (o *owner) openSideLogs(ctx context.Context, index base.IndexID, w *waitReason) (base.Timestamp, error) {
	return o.aboveEarlierCommits(ctx, shardCommand{Op: shard.OpenSideLog, Index: index}, w)
}

// aboveEarlierCommits runs a command that waits for each shard's commits in flight, and returns
// a timestamp at or above them all.
func (o *owner) aboveEarlierCommits(ctx context.Context, cmd shardCommand, w *waitReason) (base.Timestamp, error) {
	highest, err := o.onShards(ctx, cmd, w, "finish its earlier commits")
	if err != nil {
		return 0, err
	}
	// An idle shard's last write may be older than the GC safe point, and a snapshot must not be.
	now, err := o.Clock.Now()
	return max(highest, now.Latest), err
}
