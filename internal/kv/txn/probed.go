package txn

import (
	"context"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// recentProbes has some of this node's transactions that others have asked about. A waiter
// keeps asking about the holder of its lock, so one that is pushed out soon comes back.
type recentProbes struct {
	mu  sync.Mutex
	ids [256]shardapi.ID
}

func (p *recentProbes) slot(id shardapi.ID) *shardapi.ID {
	return &p.ids[id.Sequence%uint64(len(p.ids))]
}

func (db *DB) noteAndServeProbe(ctx context.Context, from base.NodeID, id *shardapi.ID) (*probeReply, error) {
	if *id != (shardapi.ID{}) { // see awaitDelivery
		db.probed.mu.Lock()
		*db.probed.slot(*id) = *id
		db.probed.mu.Unlock()
	}
	return db.serveProbe(ctx, from, id)
}

// MayBeAwaited is IsAwaited, for the waiters of every node. It may stay true after they have given up.
func (t *Txn) MayBeAwaited() bool {
	t.db.probed.mu.Lock()
	probed := *t.db.probed.slot(t.id) == t.id
	t.db.probed.mu.Unlock()
	return probed || t.IsAwaited()
}
