package table

import (
	"context"
	"errors"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/txn"
)

// A commit on more than maxNarrowShards shards is wide, and each of its prepares is a
// part. A shard accepts only so many write intents, from all gateways together, and one
// refusal wastes all the parts of a commit. So a gateway has at most maxWideParts parts
// of wide commits in flight, and other wide commits wait. With two shards for each node,
// that is half of what a shard accepts.
const (
	maxNarrowShards = 64
	maxWideParts    = 2048
)

var errTooManyWide = errors.New("table: too many wide commits are under way")

// widthOf returns how many of maxWideParts some writes take.
func (db *DB) widthOf(writes []txn.Write) (parts int64) {
	if min(len(writes), db.Shards()) <= maxNarrowShards {
		return 0
	}
	seen := make([]bool, db.txns.Layout().IDBound())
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

// takeTurn acquires the attempt's parts, or returns errTooManyWide. It does not wait: the
// parts are known only under a hold on the lease, and waiting would delay index changes.
func (c *commit) takeTurn() error {
	if c.turn > 0 {
		return nil
	}
	parts := c.db.widthOf(c.writes)
	if parts > 0 && !c.db.wideParts.TryAcquire(parts) {
		return errTooManyWide
	}
	c.turn = parts
	return nil
}

// awaitTurn waits for the parts that the next attempt will need.
func (c *commit) awaitTurn(ctx context.Context) error {
	fault.Reach("table.wide-commit-waits")
	parts := c.db.widthOf(c.writes)
	if err := c.db.wideParts.Acquire(ctx, parts); err != nil {
		return err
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
