package txn

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
)

// Losses announces that shards have lost commits, and remembers until when. Their partners go on naming
// those commits, and a second announcement would undo the operator's REINDEX.
type Losses struct {
	KV       clientv3.KV
	Announce func(context.Context) error
}

func lossKey(id base.ShardID) string { return fmt.Sprint("losses/", id) }

// knownBefore returns the time before which a shard's lost commits have been announced, or 0 if it cannot tell.
func (l Losses) knownBefore(ctx context.Context, id base.ShardID) base.Timestamp {
	reply, err := l.KV.Get(ctx, lossKey(id))
	for err != nil && async.Sleep(ctx, comparePause) { // an announcement would need etcd too
		reply, err = l.KV.Get(ctx, lossKey(id))
	}
	if err != nil || len(reply.Kvs) == 0 {
		return 0
	}
	before, _ := strconv.ParseInt(string(reply.Kvs[0].Value), 10, 64)
	return base.Timestamp(before)
}

// announce tries until it succeeds or ctx ends, and reports which.
func (l Losses) announce(ctx context.Context) bool {
	for err := l.Announce(ctx); err != nil; err = l.Announce(ctx) {
		slog.Warn("this node's shards cannot go on until the cluster knows of the loss", "error", err)
		if !async.Sleep(ctx, comparePause) {
			return false
		}
	}
	return true
}

// remember sets a shard's knownBefore, to a time from before an announcement. The shard must have that time's shard.LossMark.
func (l Losses) remember(ctx context.Context, id base.ShardID, before base.Timestamp) error {
	_, err := l.KV.Put(ctx, lossKey(id), fmt.Sprint(int64(before)))
	return err
}
