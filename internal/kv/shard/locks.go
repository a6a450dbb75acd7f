package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/storage/store"
)

// lockedOut refuses an attempt that would write a key or a unique value that another
// transaction has locked.
func (l *leader) lockedOut(in *intent) *shardapi.Refusal {
	if l.locks.Len() == 0 {
		return nil
	}
	a := in.Attempt
	for w := range a.Writes.All() {
		span, latched := latchSpan(&w)
		after := locktable.Ended
		if w.Expect == shardapi.Tentative {
			after = locktable.Prepared
		}
		if latched && (l.locks.Blocks(span.Index, span.Start, a.Txn, after) || l.isLockedAsOlder(in, span)) || l.hasRival(&w, a.Txn) {
			refusal := &shardapi.Refusal{Reason: shardapi.LockHeld, Key: shardapi.Key{Shard: l.id, Index: w.Index, Bytes: w.Bytes}}
			if w.IsUniquePut() {
				refusal.Other = span.Start
			}
			return refusal
		}
	}
	return nil
}

// hasRival reports whether a write conflicts with the mode in which another transaction has a row's lock.
func (l *leader) hasRival(w *shardapi.Write, txn shardapi.ID) bool {
	mode := locktable.NoKeyUpdate
	switch {
	case w.Expect == shardapi.Present:
		mode = locktable.KeyShare
	case w.Op == shardapi.Check || w.Expect == 0 || w.Expect == shardapi.Absent:
		return false
	case w.Op == shardapi.Delete:
		mode = locktable.Update
	}
	return l.locks.HasRival(w.Index, w.Bytes, txn, mode)
}

// acquire takes one lock, and returns req.Txn. If it does not get the lock in time, it returns
// the holder in its way, if there still is one.
func (l *leader) acquire(ctx context.Context, key shardapi.Key, req locktable.Request[shardapi.ID], wait bool) (holder shardapi.ID, err error) {
	holder = l.locks.TryAcquire(key.Index, key.Bytes, req)
	if holder == req.Txn || !wait {
		return holder, nil
	}
	req.Deadline = deadlineOf(ctx)
	if l.locks.Refuses(key.Index, key.Bytes, req) {
		return holder, admission.TooLate("row")
	}
	fault.Reach("shard.lock-wait")
	lockWaiters.Inc()
	defer lockWaiters.Dec()
	waiter, timeout := l.locks.Enqueue(key.Index, key.Bytes, req)
	err = l.waitUnlocking(ctx, waiter.Ready(), timeout)
	if ctx.Err() != nil {
		l.locks.NoteGiveUp(waiter)
	}
	if asksAgain := !req.PushedDown && timeout != req.Timeout; err == errWaitTimeout && asksAgain {
		holder = l.locks.Suspend(waiter)
	} else {
		holder = l.locks.Dequeue(waiter)
	}
	if err == errWaitTimeout {
		err = nil
	}
	if err == nil && waiter.Refused() {
		return holder, admission.TooLate("row")
	}
	// A gateway that has failed may have many requests in one queue. If each got the lock in its turn,
	// the others would have to find out about each, after a timeout. One that is alive asks again.
	// A transaction that has been told of other locks here loses them only through breakLocks.
	if err == nil && holder == req.Txn && l.host.suspectsGateway(req.Txn) && !l.locks.HasConfirmed(req.Txn) {
		l.locks.Release(req.Txn)
		return shardapi.ID{}, errNotLeader
	}
	return holder, err
}

// suspectsGateway reports whether a transaction's gateway seems to have failed.
func (h *Host) suspectsGateway(txn shardapi.ID) bool {
	return txn.Gateway != h.transport.Self() && h.transport.Suspects(txn.Gateway)
}

// serveLock adds this node's vote to the reply, if the gateway's time is unconfirmed.
func (h *Host) serveLock(ctx context.Context, _ base.NodeID, req *shardapi.LockRequest) (*shardapi.LockReply, error) {
	var vote clock.Vote
	if req.Unconfirmed {
		vote = h.clock.BeginVote()
	}
	reply, err := atLeader(h, req.Shard, func(l *leader) (*shardapi.LockReply, error) { return l.lock(ctx, req) })
	if err != nil {
		return nil, err
	}
	var changed base.Timestamp
	for i := range reply.Locked {
		changed = max(changed, reply.Locked[i].Changed)
	}
	reply.Vote = h.clock.EndVote(vote, changed)
	return reply, nil
}

// lock takes a request's locks in order, as far as it can.
func (l *leader) lock(ctx context.Context, req *shardapi.LockRequest) (*shardapi.LockReply, error) {
	if err := l.markLockServed(ctx, req); err != nil {
		return nil, err
	}
	l.locks.Reclaim(req.Txn) // it is not committing, whatever has become of its last attempt
	if req.Confirm {
		doubtful := func(target shardapi.Lock) bool {
			return !l.vouchesFor(req.Txn, req.Tenure, target.Key, target.Mode == shardapi.ForKeyShare)
		}
		return &shardapi.LockReply{Lost: !l.holds(req.Txn, req.Tenure) && slices.ContainsFunc(req.Locks, doubtful)}, nil
	}
	if req.Tenure.IsHeld() && !l.holds(req.Txn, req.Tenure) {
		return &shardapi.LockReply{Lost: true}, nil
	}
	ctx, leasesEnded := withDeadline(ctx, req.TimeLeft), l.leasesEnded
	reply := &shardapi.LockReply{Locked: make([]shardapi.LockedEntry, 0, len(req.Locks))}
	size, stamp := 0, uint32(0)
	for i, target := range req.Locks {
		if holder := l.overdueHolder(req, target); holder != (shardapi.ID{}) {
			if req.Wait != shardapi.SkipLocked {
				return &shardapi.LockReply{Redirect: shardapi.Redirect{Redirected: true, Leader: l.host.transport.Self()}, Holder: holder}, nil
			}
			reply.Locked = append(reply.Locked, shardapi.LockedEntry{Skipped: true})
			continue
		}
		entry, holder, err := l.lockOne(ctx, req, target, req.MayDeadlock || i > 0)
		if err != nil {
			return nil, err
		}
		if stamp == 0 {
			stamp = l.locks.Stamp(req.Txn)
		}
		if entry.Skipped && req.Wait != shardapi.SkipLocked {
			reply.Holder = holder
			break
		}
		reply.Locked = append(reply.Locked, entry)
		size += len(entry.Key) + len(entry.Value)
		if size > maxReplyBytes {
			break
		}
	}
	if len(reply.Locked) > 0 {
		if err := l.awaitPast(ctx, l.unlockedAt); err != nil {
			return nil, err
		}
	}
	if l.leasesEnded != leasesEnded || l.sealed {
		return nil, errNotLeader // the locks granted since then were not transferred
	}
	if !l.stillHolds(req, reply) || stamp != l.locks.Stamp(req.Txn) && len(reply.Locked) > 0 {
		return nil, errNotLeader // they were broken during a wait, so the request starts again
	}
	l.locks.Confirm(req.Txn)
	if req.Interactive {
		reply.Term = l.term
	}
	if req.Stamped {
		reply.Stamp = l.locks.TellStamp(req.Txn)
	}
	if req.Unconfirmed {
		reply.LeaseEnd = l.servesUntil
	}
	return reply, nil
}

// markLockServed treats a request as a read: of its one row if it is Early, and otherwise of the shard, since it may name prefixes.
func (l *leader) markLockServed(ctx context.Context, req *shardapi.LockRequest) error {
	if req.Early && len(req.Locks) == 1 {
		return l.markKeysServed(ctx, req.At, shardapi.PrefixSpan(req.Locks[0].Index, req.Locks[0].Bytes))
	}
	return l.markServed(ctx, req.At)
}

// holds reports whether a transaction has had its locks ever since they were granted.
func (l *leader) holds(txn shardapi.ID, tenure shardapi.Tenure) bool {
	return tenure.IsHeld() && l.locks.HasConfirmed(txn) && (tenure.Stamp == 0 || tenure.Stamp == l.locks.Stamp(txn))
}

// vouchesFor reports whether nobody else can have had a lock that a transaction has lost. That is so if it had the lock
// until the term before this one ended, and this leader has granted it to no other. So an election alone fails nobody.
// Unless the transaction relies only on the row's key, the lock counts as one of the strongest that it has had here.
func (l *leader) vouchesFor(txn shardapi.ID, tenure shardapi.Tenure, key shardapi.Key, onlyKey bool) bool {
	if fault.On("shard.trust-lost-locks") {
		return true
	}
	mode := locktable.NoKeyUpdate
	if onlyKey {
		mode = locktable.KeyShare
	} else if tenure.ForUpdate {
		mode = locktable.Update
	}
	return l.heldUntilThisTerm(txn, tenure) && l.locks.HadNoRival(key.Index, key.Bytes, txn, mode)
}

// heldUntilThisTerm reports whether a transaction had its locks until the last leader's term ended.
func (l *leader) heldUntilThisTerm(txn shardapi.ID, tenure shardapi.Tenure) bool {
	return tenure.Term == l.predecessorTerm && txn.Time >= l.brokenBefore
}

// breakLocks releases the locks of a transaction that may still be running. It first logs
// a watermark above the transaction's beginning, so that the next leader does not vouch for it.
func (l *leader) breakLocks(ctx context.Context, txn shardapi.ID) error {
	if l.locks.HasConfirmed(txn) && txn.Time >= l.state.RefusedBefore {
		l.refusedBefore = max(l.refusedBefore, txn.Time+1)
		if err := l.proposeAndWait(ctx, &command{RefuseBefore: txn.Time + 1}); err != nil {
			return err
		}
	}
	l.releaseUncommitted(txn)
	return nil
}

// releaseUncommitted ends a transaction that commits nothing on this shard. An attempt that its locks have held up may
// have a timestamp from before that wait, and no commit of the holder's will raise it (invariant 9). The attempt need
// not be in a queue: it may still be on its way here.
func (l *leader) releaseUncommitted(txn shardapi.ID) {
	if l.locks.HasConfirmed(txn) && !fault.On("shard.no-release-mark") {
		l.closePast()
	}
	l.locks.Release(txn)
	l.validations.release(txn)
}

// closePast puts all later proposals above the present, and so above every time that had passed at the sender of the
// message in hand. That needs no read lease, since a successor does the same when it begins.
func (l *leader) closePast() {
	now, _ := l.host.clock.Now() // zero if the clock is not synchronized
	reached, _ := l.host.clock.Reached()
	l.highest = max(l.highest, now.Latest, reached)
}

// awaitPast is the commit wait for a lock's earlier holders that have left their row as it was. Without
// it, the next holder's snapshot could lie below their commits.
func (l *leader) awaitPast(ctx context.Context, at base.Timestamp) error {
	if l.host.clock.HasPassed(at) {
		return nil
	}
	l.mu.Unlock()
	err := l.host.clock.WaitPast(clock.Urgently(ctx), at)
	l.mu.Lock()
	switch {
	case l.leader != l:
		return errNotLeader
	case err != nil && ctx.Err() == nil:
		return errWaitTimeout
	}
	return err
}

// stillHolds reports whether a transaction has the locks that a reply would let it rely on.
func (l *leader) stillHolds(req *shardapi.LockRequest, reply *shardapi.LockReply) bool {
	for i := range reply.Locked {
		target := &req.Locks[i]
		if target.NeedsConfirming(&reply.Locked[i]) && !l.locks.Has(target.Index, target.Bytes, req.Txn, tableMode(target.Mode)) {
			return false
		}
	}
	return !req.Tenure.IsHeld() || l.holds(req.Txn, req.Tenure)
}

// lockOne takes a lock and returns the entry under it. If it does not get the lock, it
// returns a Skipped entry and the holder.
func (l *leader) lockOne(ctx context.Context, req *shardapi.LockRequest, target shardapi.Lock, mayDeadlock bool) (entry shardapi.LockedEntry, holder shardapi.ID, err error) {
	if req.Early {
		return l.lockEarly(ctx, req, target.Key)
	}
	if target.Existing {
		entry, err = l.readLocked(ctx, target)
		if err != nil || entry.Time == 0 {
			return l.findGone(req.Txn, entry, err)
		}
	}
	if fault.On("shard.no-unique-lock") && target.Prefix {
		entry, err = l.readLocked(ctx, target)
		return entry, req.Txn, err
	}
	request := locktable.Request[shardapi.ID]{Txn: req.Txn, Mode: tableMode(target.Mode), Since: req.Since, MayDeadlock: mayDeadlock, Timeout: req.Timeout}
	request.Patient = req.Wait == shardapi.Block && req.Since == req.At // it asks for the first time
	if !target.Mode.IsOfRows() {
		return l.lockInMode(ctx, request, target)
	}
	holder, err = l.acquireAll(ctx, target, request, req.Wait == shardapi.Block)
	if err != nil || holder != req.Txn {
		return shardapi.LockedEntry{Skipped: true}, holder, err
	}
	if !target.Unread {
		entry, err = l.readLocked(ctx, target)
	}
	if target.Existing && err == nil && entry.Time == 0 { // the holder before it has deleted the row
		l.locks.GiveUp(target.Index, target.Bytes, req.Txn)
	}
	return entry, holder, err
}

// findGone answers a request for a row that does not exist, or could not be read. If the request is back from
// a wait, the row's lock may have been granted to it meanwhile.
func (l *leader) findGone(txn shardapi.ID, entry shardapi.LockedEntry, err error) (shardapi.LockedEntry, shardapi.ID, error) {
	if err == nil {
		l.locks.Forfeit(txn)
	}
	return entry, shardapi.ID{}, err
}

// intentsUnder returns those that a lock's holder must wait for.
func (l *leader) intentsUnder(target shardapi.Lock) []*intent {
	span := shardapi.PrefixSpan(target.Index, target.Bytes)
	blocks := func(in *intent) bool {
		return in.changes.overlaps(span) || (target.Mode.IsOfRows() || target.Mode == shardapi.IfFree) && in.keepsLocked(span) ||
			target.Mode == shardapi.ForUpdate && in.time != 0 && in.required.overlaps(span)
	}
	return l.intents.matchingIn(blocks, span)
}

// readLocked waits for the intents under a lock, and returns the newest entry there.
func (l *leader) readLocked(ctx context.Context, target shardapi.Lock) (entry shardapi.LockedEntry, err error) {
	span := shardapi.PrefixSpan(target.Index, target.Bytes)
	if err := l.awaitEnds(ctx, l.intentsUnder(target)); err != nil {
		return entry, err
	}
	var newest store.Version
	if target.Prefix {
		err = l.runUnlocking(func() (err error) { newest, err = l.newestUnder(span); return err })
	} else {
		newest, err = l.newestUnlocking(ctx, span)
	}
	entry.Changed = newest.Time
	if newest.Live {
		entry.Entry = shardapi.Entry{Key: newest.Key, Value: newest.Value, Time: newest.Time}
	} else if target.Prefix && target.Index == store.ReferenceIndex {
		entry.Key = newest.Key
	}
	return entry, err
}

// newestUnder returns a copy of the first live version in a span, or else the key and the
// timestamp of the last deletion there.
func (m *machine) newestUnder(span shardapi.Span) (newest store.Version, err error) {
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return newest, err
	}
	defer reader.Close()
	cursor := scanNewest(span, reader)
	for !newest.Live && cursor.Step() {
		if cursor.Live {
			newest = store.Version{Key: bytes.Clone(cursor.Key), Value: bytes.Clone(cursor.Value), Time: cursor.Time, Live: true}
		} else if cursor.Time > newest.Time {
			newest.Key, newest.Time = append(newest.Key[:0], cursor.Key...), cursor.Time
		}
	}
	return newest, cmp.Or(cursor.Err(), m.checkReadable(m.current(), store.Newest, []shardapi.Span{span}))
}

// tableMode returns a row's mode as the lock table has it.
func tableMode(m shardapi.LockMode) locktable.Mode {
	switch m {
	case shardapi.ForUpdate:
		return locktable.Update
	case shardapi.ForShare:
		return locktable.Share
	case shardapi.ForKeyShare:
		return locktable.KeyShare
	}
	return locktable.NoKeyUpdate
}
