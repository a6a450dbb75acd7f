package table

import (
	"context"
	"errors"

	"ledgerline/internal/fault"
	"ledgerline/internal/txn"
)

// Every gateway's wide commits meet on every shard, which holds only so many, and
// one refusal wastes all the parts of a commit. So a gateway has at most maxWideParts
// parts of wide commits under way, and the others wait their turn. With two shards
// for each node, that is half of what a shard accepts.
const (
	maxNarrowShards = 64
	maxWideParts    = 2048
)

var errCrowded = errors.New("table: too many wide commits are under way")

// widthOf returns how many of maxWideParts some writes take.
func (db *DB) widthOf(writes []txn.Write) (parts int64) {
	if min(len(writes), db.Shards()) <= maxNarrowShards {
		return 0
	}
	seen := make([]bool, db.Shards())
	for i := range writes {
		if !seen[writes[i].Shard] {
			seen[writes[i].Shard] = true
			parts++
		}
	}
	if parts <= maxNarrowShards {
		return 0
	}
	return min(parts, maxWideParts)
}

// takeTurn makes sure that the attempt may go, or returns errCrowded. The width
// is known only under a lease, which must not be held while waiting.
func (c *commit) takeTurn() error {
	if c.turn > 0 {
		return nil
	}
	parts := c.db.widthOf(c.writes)
	if parts > 0 && !c.db.wideParts.TryAcquire(parts) {
		return errCrowded
	}
	c.turn = parts
	return nil
}

// awaitTurn gets one for the next attempt.
func (c *commit) awaitTurn(ctx context.Context) error {
	fault.Reach("table.crowded")
	parts := c.db.widthOf(c.writes)
	if c.db.wideParts.Acquire(ctx, parts) != nil {
		return context.Cause(ctx)
	}
	c.turn = parts
	return nil
}

func (c *commit) endTurn() {
	if c.turn > 0 {
		c.db.wideParts.Release(c.turn)
		c.turn = 0
	}
}
