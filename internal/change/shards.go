package change

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
)

// maxShardCalls bounds the calls that one step has outstanding.
const maxShardCalls = 128

func (o *owner) allShards() []store.ShardID {
	shards := make([]store.ShardID, o.Txns.Shards())
	for i := range shards {
		shards[i] = store.ShardID(i)
	}
	return shards
}

// onShards calls do for the shards side by side, and says in w which of them
// have yet to do what.
func onShards(ctx context.Context, shards []store.ShardID, w *wait, what string, do func(context.Context, store.ShardID) error) error {
	var mu sync.Mutex
	pending := map[store.ShardID]bool{}
	w.set(func() string {
		mu.Lock()
		defer mu.Unlock()
		return name(slices.Sorted(maps.Keys(pending)), func(shard store.ShardID) string {
			return fmt.Sprintf("shard %d: has yet to %s", shard, what)
		})
	})
	defer w.set(nil)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxShardCalls)
	for _, shard := range shards {
		group.Go(func() error {
			mu.Lock()
			pending[shard] = true
			mu.Unlock()
			if err := do(ctx, shard); err != nil {
				return fmt.Errorf("shard %d: could not %s: %w", shard, what, err)
			}
			mu.Lock()
			delete(pending, shard)
			mu.Unlock()
			return nil
		})
	}
	return group.Wait()
}

// fence has the shards refuse writes made under a version before the given one,
// on which the cluster must have settled. It returns a timestamp at or above
// every write that they had accepted until then.
func (o *owner) fence(ctx context.Context, shards []store.ShardID, version uint64, w *wait) (clock.Timestamp, error) {
	highs := make([]clock.Timestamp, o.Txns.Shards())
	err := onShards(ctx, shards, w, "finish its earlier commits", func(ctx context.Context, shard store.ShardID) (err error) {
		highs[shard], err = o.Txns.Fence(ctx, shard, version)
		return err
	})
	if err != nil {
		return 0, err
	}
	// An idle shard's last write may lie behind the horizon.
	now, err := o.Clock.Now()
	return max(slices.Max(highs), now.Latest), err
}
