package shard

import (
	"context"

	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// pushedUpdate reads a row, evaluates an update of it and commits the result, in one call and one
// round of replication. It builds on the row's writes in flight (see dependency.go), so a hot row
// is limited by the time to evaluate the update, and not by the time to replicate it.
func (l *leader) pushedUpdate(ctx context.Context, req *shardapi.PushedUpdateRequest, batch *prepareBatch) (*shardapi.PrepareReply, error) {
	if err := l.awaitReadLease(ctx, req.ID.Time); err != nil {
		return asReply(nil, err)
	}
	if in := l.intents.lastProposed(shardapi.PrefixSpan(req.Key.Index, req.Key.Bytes)); in != nil && in.isOverdue() {
		return asReply(nil, &shardapi.Refusal{Reason: shardapi.LockHeld, Key: req.Key}) // only the ordinary way heeds lock_timeout
	}
	if l.locks.IsConfirmed(req.Key.Index, req.Key.Bytes) {
		// The lock is confirmed: its holder has been told of it, and may keep it for as long as
		// its client likes. As in PostgreSQL, an UPDATE whose WHERE does not match the row must
		// skip it, without waiting for the holder or seeing what the holder commits. The code
		// below would do both, since it takes the lock first. Nor can this evaluation be the
		// answer, since it holds no latch and may have read a version that is not yet durable. So
		// an update that does not apply is refused, which has the gateway run the statement the
		// ordinary way, with a read at its snapshot.
		updated, _, _, err := l.evaluateUnlocking(ctx, req)
		if err == nil && updated.Op == shardapi.Check {
			err = &shardapi.Refusal{Reason: shardapi.LockHeld, Key: req.Key}
		}
		if err != nil {
			return asReply(nil, err)
		}
	}
	defer l.locks.Release(req.ID)
	if err := l.lockForUpdate(ctx, req); err != nil {
		return asReply(nil, err)
	}
	in := newIntent(&shardapi.Attempt{ID: req.ID, Txn: req.ID, SchemaLease: req.SchemaLease, Writes: shardapi.Pack(shardapi.Write{Key: req.Key, Expect: shardapi.Tentative})})
	in.Spacing, in.releasesEarly = req.Spacing, true
	if err := l.latch(ctx, in); err != nil {
		return asReply(nil, err)
	}

	updated, old, oldIntent, err := l.evaluateUnlocking(ctx, req)
	if err == nil && updated.Op == shardapi.Delete {
		if l.locks.HasRival(req.Key.Index, req.Key.Bytes, req.ID, locktable.Update) {
			err = &shardapi.Refusal{Reason: shardapi.LockHeld, Key: req.Key}
		}
		l.locks.NoteUse(req.Key.Index, req.Key.Bytes, req.ID, locktable.Update)
	}
	if err == nil && updated.Op != shardapi.Check {
		w := shardapi.Write{Key: req.Key, Op: updated.Op, Value: updated.Value, Expect: shardapi.Absent}
		if old.Live {
			w.Expect = old.Time // this needs no check, but it tells GC which version is overwritten
		}
		in.Writes = shardapi.Pack(w)
		in.buildOn(oldIntent)
		return asReply(l.proposePrepare(in, updated.Result, batch))
	}

	// Nothing is written, so this was a read, and its reply may depend only on what is durable.
	l.end(in)
	l.locks.Release(req.ID)
	l.highest = max(l.highest, req.ID.Time)
	if err := l.awaitIntents(ctx, func(other *intent) bool { return other == oldIntent }); err != nil {
		return nil, err
	}
	if oldIntent != nil {
		old.Time = oldIntent.committed
		if old.Time == 0 {
			err = &shardapi.Refusal{Reason: shardapi.Changed, Key: req.Key} // the row that it read never was
		}
	}
	if err != nil {
		return asReply(nil, err)
	}
	return &shardapi.PrepareReply{PrepareResult: shardapi.PrepareResult{Status: shardapi.Aborted, Time: old.Time, Result: updated.Result}}, nil
}

// lockForUpdate takes a pushed-down update's lock. If the holder before it has not prepared yet,
// it hands the lock on while it waits for that.
func (l *leader) lockForUpdate(ctx context.Context, req *shardapi.PushedUpdateRequest) error {
	request := locktable.Request[shardapi.ID]{Txn: req.ID, Since: req.ID.Time, PushedDown: true, After: locktable.Written}
	if holder, err := l.acquire(ctx, req.Key, request, true); err != nil {
		return err
	} else if holder != req.ID {
		return &shardapi.Refusal{Reason: shardapi.LockHeld, Key: req.Key}
	}
	if row := l.locks.WrittenAhead(req.Key.Index, req.Key.Bytes, req.ID); row != nil {
		if err := l.releaseWrittenUnlocking(req.ID, req.Key, req.Pushdown, shardapi.Entry{Value: row, Time: shardapi.Tentative}); err != nil {
			return err
		}
	}
	return l.awaitTurn(ctx, req.ID, req.Key)
}

// evaluateUnlocking evaluates an update on its row's latest version. It also returns what
// latestUnlocking does.
func (l *leader) evaluateUnlocking(ctx context.Context, req *shardapi.PushedUpdateRequest) (updated UpdateResult, old store.Version, oldIntent *intent, err error) {
	old, oldIntent, err = l.latestUnlocking(ctx, shardapi.PrefixSpan(req.Key.Index, req.Key.Bytes))
	if err != nil {
		return updated, old, oldIntent, err
	}
	updated, err = l.updateUnlocking(req.Pushdown, req.Key, old)
	return updated, old, oldIntent, err
}

// updateUnlocking evaluates an update on one version of its row.
func (l *leader) updateUnlocking(pushdown []byte, key shardapi.Key, old store.Version) (updated UpdateResult, err error) {
	written := old.Time
	if !old.Live {
		written = 0
	} else if written == shardapi.Tentative {
		written = store.Newest
	}
	err = l.runUnlocking(func() (err error) {
		updated, err = l.host.pushdowns.Update(pushdown, key.Bytes, old.Value, written)
		return err
	})
	return updated, err
}

// latestUnlocking returns a row's latest version, and its intent if that version is
// proposed but not yet stored. The version's Time is Tentative if that intent is undecided.
func (l *leader) latestUnlocking(ctx context.Context, row shardapi.Span) (store.Version, *intent, error) {
	if in := l.intents.lastProposed(row); in != nil {
		return in.version(row), in, nil
	}
	stored, err := l.newestUnlocking(ctx, row)
	return stored, nil, err
}
