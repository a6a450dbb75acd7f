package torture

import (
	"context"
	"math/rand/v2"
	"time"

	"ledgerline/internal/admin"
	"ledgerline/internal/torture/nemesis"
)

// longestDrain bounds how long a node is left draining. Some drains end in that
// time, and others are undone half way.
const longestDrain = 12 * time.Second

// keepMoving drains one node after another until ctx ends, so that faults strike
// shards whose members are changing. A refusal is no matter: too many are down.
func (r *run) keepMoving(ctx context.Context) {
	for random := rand.New(rand.NewPCG(r.Seed, 1)); ctx.Err() == nil; {
		node := 1 + random.Int64N(int64(len(r.DSNs)))
		_ = admin.Drain(ctx, r.DSNs, node)
		nemesis.Sleep(ctx, time.Duration(random.Int64N(int64(longestDrain))))
		_ = admin.Undrain(context.WithoutCancel(ctx), r.DSNs, node)
	}
}
