package change

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/ticker"
)

// busyInterval is how often a node looks whether one of its shards is too busy.
const busyInterval = 2 * time.Second

// SplitBusyShards has each shard halved that tooBusy names, one at a time, until ctx ends. Every node runs it for the shards that it leads.
func (js *Jobs) SplitBusyShards(ctx context.Context, tooBusy func() (base.ShardID, bool)) {
	if js.MaxShardBytes == 0 {
		return
	}
	for range ticker.Every(ctx, busyInterval) {
		id, found := tooBusy()
		if layout := js.Placement.Layout(); !found || layout.IsRetired(id) || !isWorthHalving(layout, id, 0) {
			continue
		}
		js.halve(ctx, fmt.Sprintf("split shard %d, which is too busy for one node", id), []base.ShardID{id})
	}
}

// halve runs a job that no client has asked for. After a failure, it also waits until the next may begin.
func (js *Jobs) halve(ctx context.Context, statement string, shards []base.ShardID) {
	id, err := js.record(ctx, newSplit(statement, splitState{TooLarge: shards}))
	if err == nil {
		err = js.Wait(ctx, id)
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("shards are too large or too busy, and have not been split", "shards", shards, "error", err, "next_try_in", autoSplitPause)
		async.Sleep(ctx, autoSplitPause)
	}
}
