package table

import (
	"context"
	"errors"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/lease"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A Referee stands between writes and an index that is still being built.
// Such an index may yet be rolled back, so it must not refuse a write: where
// the two disagree, it is the index that gives way. Each method reports
// whether it is too late for that, because the index has been published.
type Referee interface {
	// Waive lets duplicates into one shard of a unique index until the given
	// time. The build looks for them afterwards. A time of 0 means that the
	// build is over, and the caller's schema out of date. needed is how long
	// the write is likely to take to reach the shard.
	Waive(ctx context.Context, index store.IndexID, shard store.ShardID, needed time.Duration) (until clock.Timestamp, published bool, err error)

	// Spoil fails the build, because a row's entry cannot be derived.
	Spoil(ctx context.Context, index store.IndexID, cause *pgerr.Error) (published bool, err error)
}

// maxDerivations bounds a commit's attempts. Each follows a new schema
// version, a lock, a round of waivers, or a wait for a wide commit's turn.
const maxDerivations = 4096

// Commit makes the transaction's writes durable and visible, and returns their
// timestamp, or 0 if there are none. It ends the transaction in any case.
func (t *Txn) Commit(ctx context.Context) (clock.Timestamp, error) {
	defer t.Rollback()
	if t.buffer.writes.len == 0 {
		return t.rewritten, nil
	}
	c := commit{Txn: t}
	defer c.endTurn()
	for range maxDerivations {
		committed, err := c.attempt(ctx)
		if err == nil {
			return committed, nil
		}
		if err := c.recover(ctx, err); err != nil {
			return 0, err
		}
	}
	return 0, pgerr.New(pgerr.CannotConnectNow, "could not commit in %d attempts", maxDerivations)
}

// A commit is what one call of Commit remembers from attempt to attempt.
type commit struct {
	*Txn
	hold     lease.Hold  // of the last attempt
	writes   []txn.Write // likewise
	turn     int64       // the parts that it has taken of the node's wideParts
	waivers  map[waiver]clock.Timestamp
	spoiled  map[store.IndexID]bool
	foreseen bool // its row rests on a forecast
}

type waiver struct {
	index store.IndexID
	shard store.ShardID
}

var errOffline = errors.New("table: a table is offline")

// attempt derives the transaction's entries under a lease, and offers them to
// the shards. It waits for room first, since a lease holds up index changes.
func (c *commit) attempt(ctx context.Context) (clock.Timestamp, error) {
	defer c.endTurn()
	room, err := c.db.commits.enter(ctx, c.buffer.payload)
	if err != nil {
		return 0, err
	}
	if room > 0 {
		defer c.db.commits.Release(room)
	}
	if c.hold, err = c.db.leases.Hold(ctx); err != nil {
		return 0, err
	}
	defer c.hold.Release()
	if err := c.coverReads(); err != nil {
		return 0, err
	}
	batch, err := c.derive(ctx)
	if err != nil || len(batch.Writes) == 0 {
		return 0, err
	}
	c.writes = batch.Writes
	if err := c.takeTurn(); err != nil {
		return 0, err
	}
	fault.Reach("table.commit")
	return c.kv.Commit(ctx, batch)
}

// recover deals with the failure of an attempt, with no lease held. It returns
// nil if another attempt is in order.
func (c *commit) recover(ctx context.Context, failure error) error {
	if errors.Is(failure, errOffline) {
		return c.db.leases.AwaitVersion(ctx, c.hold.Schema.Version+1)
	}
	if errors.Is(failure, errCrowded) {
		return c.awaitTurn(ctx)
	}
	refusal, ok := errors.AsType[*txn.Refusal](failure)
	if !ok {
		return failure
	}
	switch refusal.Reason {
	case txn.StaleLease:
		fault.Reach("table.stale-lease")
		if len(c.waivers) > 0 { // it may be one of these that ran out
			clear(c.waivers)
			return nil
		}
		return c.db.leases.AwaitBetter(ctx, c.hold)
	case txn.LockHeld:
		return c.awaitLock(ctx, refusal)
	case txn.Exists:
		if !c.autocommit || c.upsertSchema != nil {
			return errConcurrentUpdate // the statement found the key free, under a lock that was then lost
		}
		return c.index(refusal.Key.Index).Duplicate(refusal.Key.Bytes)
	case txn.Duplicate:
		return c.settleDuplicate(ctx, refusal.Key)
	default:
		return errConcurrentUpdate
	}
}

var errConcurrentUpdate = pgerr.New(pgerr.SerializationFailure, "could not serialize access due to concurrent update")

// settleDuplicate decides between a write and the unique index that refused
// it. It returns nil if the write is to go ahead.
func (c *commit) settleDuplicate(ctx context.Context, key txn.Key) error {
	index := c.index(key.Index)
	if !index.Published {
		if published, err := c.waive(ctx, key); !published {
			return err
		}
	}
	if c.upsertSchema == nil {
		return index.Duplicate(key.Bytes)
	}
	// ON CONFLICT would have dealt with the row, had it known of the index or
	// kept its lock. The gateway runs an autocommit statement again, unseen.
	if _, known := c.upsertSchema.IndexByID(key.Index); known == nil || !known.Published {
		if err := c.db.leases.AwaitVersion(ctx, c.upsertSchema.Version+1); err != nil {
			return err
		}
	}
	return errConcurrentUpdate
}

// waive gets the waivers that the next attempt needs, unless the index has been
// published. An attempt learns of one clash only, and a large one takes so long
// that the first waiver would run out before the last was known to be needed.
// So from the second clash on, it asks for every shard that it writes to.
func (c *commit) waive(ctx context.Context, clash txn.Key) (published bool, err error) {
	shards := map[store.ShardID]bool{clash.Shard: true}
	now, err := c.db.clock.Now()
	if err != nil {
		return false, err
	}
	took := now.Latest.Sub(c.hold.Now) // the next attempt will be much like the last
	if c.waivers == nil {
		c.waivers = map[waiver]clock.Timestamp{}
	} else {
		for i := range c.writes {
			if w := &c.writes[i]; w.Index == clash.Index && w.UniqueLen > 0 {
				shards[w.Shard] = true
			}
		}
	}
	for shard := range shards {
		until, published, err := c.db.referee.Waive(ctx, clash.Index, shard, took)
		if err != nil || published {
			return published, err
		}
		if until == 0 {
			return false, c.db.leases.AwaitBetter(ctx, c.hold)
		}
		c.waivers[waiver{clash.Index, shard}] = until
	}
	fault.Reach("table.waived")
	return false, nil
}

// index returns an index that the last attempt wrote to.
func (c *commit) index(id store.IndexID) *codec.Index {
	table, _ := c.hold.Schema.IndexByID(id)
	return c.db.compile(table).Index(id)
}

// awaitLock waits for the lock that a write was refused for. It is not waited
// for inside the commit, where it would hold up index changes.
func (t *Txn) awaitLock(ctx context.Context, refusal *txn.Refusal) error {
	lock := txn.Lock{Key: refusal.Key}
	if len(refusal.Other) > 0 {
		lock.Bytes, lock.Prefix = refusal.Other, true
	}
	fault.Reach("table.lock")
	_, err := t.kv.Lock(ctx, []txn.Lock{lock}, txn.Block)
	return err
}
