package placement

import (
	"context"
	"fmt"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/replica"
)

func builtKey(shard base.ShardID) string { return fmt.Sprint("built/", shard) }

// Builds keeps each shard's receipt for its last build in etcd. Voters.Load reads them. A node of an
// earlier release neither writes nor reads them.
type Builds struct {
	plane   *control.Plane
	writing chan struct{} // a semaphore

	mu      sync.Mutex
	waiting []*keptReceipt
}

// maxReceiptsPerTxn keeps a transaction within etcd's 128 operations.
const maxReceiptsPerTxn = 100

type keptReceipt struct {
	key    string
	write  clientv3.Op
	result chan error
}

// NewBuilds returns one node's Builds.
func NewBuilds(plane *control.Plane) *Builds {
	return &Builds{plane: plane, writing: make(chan struct{}, 1)}
}

// Keep stores a receipt, unless the shard has a later one. It tries until ctx ends.
// A build ends on all shards at once, so the calls that come during one write share the next.
func (b *Builds) Keep(ctx context.Context, shard base.ShardID, receipt replica.Receipt) error {
	text, err := receipt.MarshalText()
	if err != nil {
		return err
	}
	key, value := builtKey(shard), string(text)
	write := clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", value)}, nil, []clientv3.Op{clientv3.OpPut(key, value)})
	return retry(ctx, func() error { return b.try(ctx, &keptReceipt{key, write, make(chan error, 1)}) })
}

func (b *Builds) try(ctx context.Context, own *keptReceipt) error {
	b.mu.Lock()
	b.waiting = append(b.waiting, own)
	b.mu.Unlock()
	for {
		select {
		case err := <-own.result:
			return err
		case b.writing <- struct{}{}:
			if len(own.result) == 0 {
				b.writeWaiting(ctx)
			}
			<-b.writing
		case <-ctx.Done():
			b.mu.Lock()
			defer b.mu.Unlock()
			b.waiting = slices.DeleteFunc(b.waiting, func(r *keptReceipt) bool { return r == own })
			return context.Cause(ctx)
		}
	}
}

// writeWaiting takes at most one receipt for each shard, since a transaction can put a key only once.
func (b *Builds) writeWaiting(ctx context.Context) {
	var group []*keptReceipt
	var ops []clientv3.Op
	b.mu.Lock()
	b.waiting = slices.DeleteFunc(b.waiting, func(r *keptReceipt) bool {
		taken := len(group) < maxReceiptsPerTxn && !slices.ContainsFunc(group, func(other *keptReceipt) bool { return other.key == r.key })
		if taken {
			group, ops = append(group, r), append(ops, r.write)
		}
		return taken
	})
	b.mu.Unlock()
	_, err := b.plane.IdempotentTxn(ctx).Then(ops...).Commit()
	for _, r := range group {
		r.result <- err
	}
}

// Forget deletes the receipt of a shard whose loss has been accepted.
func (b *Builds) Forget(ctx context.Context, shard base.ShardID) error {
	_, err := b.plane.Delete(ctx, builtKey(shard))
	return err
}
