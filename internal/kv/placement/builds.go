package placement

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/kv/replica"
)

func builtKey(shard base.ShardID) string { return fmt.Sprint("built/", shard) }

// Builds keeps each shard's receipt for its last build in etcd. Voters.Load reads them. A node of an
// earlier release neither writes nor reads them.
type Builds struct{ Plane *control.Plane }

// Keep stores a receipt, unless the shard has a later one. It tries until ctx ends.
func (b Builds) Keep(ctx context.Context, shard base.ShardID, receipt replica.Receipt) error {
	text, err := receipt.MarshalText()
	if err != nil {
		return err
	}
	key, value := builtKey(shard), string(text)
	return retry(ctx, func() error {
		_, err := b.Plane.IdempotentTxn(ctx).If(clientv3.Compare(clientv3.Value(key), ">", value)).Else(clientv3.OpPut(key, value)).Commit()
		return err
	})
}

// Forget deletes the receipt of a shard whose loss has been accepted.
func (b Builds) Forget(ctx context.Context, shard base.ShardID) error {
	_, err := b.Plane.Delete(ctx, builtKey(shard))
	return err
}
