package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/store"
)

// A contended row takes one transaction at a time, from the grant of its lock until that holder's prepare
// arrives. Every message in between is one of these three, so their delays add up to the row's limit.
var _ = []transport.Urgent{(*LockRequest)(nil), (*LockReply)(nil), (*PrepareRequests)(nil)}

// Urgent implements transport.Urgent.
func (*LockRequest) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (*LockReply) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (p *PrepareRequests) Urgent() bool {
	return slices.ContainsFunc(*p, func(r PrepareRequest) bool { return r.ReleaseEarly })
}

// lockedOut refuses an attempt that would write a key or a unique value that another
// transaction has locked.
func (l *leader) lockedOut(a *Attempt) *Refusal {
	if l.locks.Len() == 0 {
		return nil
	}
	for w := range a.Writes.All() {
		span, latched := w.latchSpan()
		after := locktable.Ended
		if w.Expect == Tentative {
			after = locktable.Prepared
		}
		if latched && l.locks.Blocks(span.Index, span.Start, a.Txn, after) || l.isMarkLocked(&w, a.Txn) {
			refusal := &Refusal{Reason: LockHeld, Key: Key{Shard: l.id, Index: w.Index, Bytes: w.Bytes}}
			if w.isUniquePut() {
				refusal.Other = span.Start
			}
			return refusal
		}
	}
	return nil
}

// acquire takes one lock, and returns req.Txn. If it does not get the lock in time, it returns
// the holder in its way, if there still is one.
func (l *leader) acquire(ctx context.Context, key Key, req locktable.Request[ID], wait bool) (holder ID, err error) {
	holder = l.locks.TryAcquire(key.Index, key.Bytes, req)
	if holder == req.Txn || !wait {
		return holder, nil
	}
	fault.Reach("shard.lock-wait")
	lockWaiters.Inc()
	defer lockWaiters.Dec()
	waiter, timeout := l.locks.Enqueue(key.Index, key.Bytes, req)
	err = l.waitUnlocking(ctx, waiter.Ready(), timeout)
	if err == errWaitTimeout {
		err = nil
	}
	holder = l.locks.Dequeue(waiter)
	// A gateway that has failed may have many requests in one queue. If each got the lock in its turn,
	// the others would have to find out about each, after a timeout. One that is alive asks again.
	// A transaction that has been told of other locks here loses them only through breakLocks.
	t, gateway := l.host.transport, req.Txn.Gateway
	if err == nil && holder == req.Txn && gateway != t.Self() && t.Suspects(gateway) && !l.locks.HasConfirmed(req.Txn) {
		l.locks.Release(req.Txn)
		return ID{}, errNotLeader
	}
	return holder, err
}

// lock takes a request's locks in order, as far as it can.
func (l *leader) lock(ctx context.Context, req *LockRequest) (*LockReply, error) {
	if err := l.markServed(ctx, req.At); err != nil {
		return nil, err
	}
	l.locks.Reclaim(req.Txn) // it is not committing, whatever has become of its last attempt
	if req.Confirm {
		doubtful := func(target Lock) bool { return !l.vouchesFor(req.Txn, req.Tenure, target.Key) }
		return &LockReply{Lost: !l.holds(req.Txn, req.Tenure) && slices.ContainsFunc(req.Locks, doubtful)}, nil
	}
	if req.Tenure.isHeld() && !l.holds(req.Txn, req.Tenure) {
		return &LockReply{Lost: true}, nil
	}
	leasesEnded := l.leasesEnded
	reply := &LockReply{Locked: make([]LockedEntry, 0, len(req.Locks))}
	size := 0
	for i, target := range req.Locks {
		entry, holder, err := l.lockOne(ctx, req, target, req.MayDeadlock || i > 0)
		if err != nil {
			return nil, err
		}
		if entry.Skipped && req.Wait != SkipLocked {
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
	if !l.stillHolds(req, reply) {
		return nil, errNotLeader // they were broken during a wait, so the request starts again
	}
	l.locks.Confirm(req.Txn)
	if req.Interactive {
		reply.Term = l.term
	}
	return reply, nil
}

// holds reports whether a transaction has had its locks ever since they were granted.
func (l *leader) holds(txn ID, tenure Tenure) bool {
	return tenure.isHeld() && l.locks.HasConfirmed(txn)
}

// vouchesFor reports whether nobody else can have had a lock that a transaction has lost. That is so if it had the lock
// until the term before this one ended, and this leader has granted it to no other. So an election alone fails nobody.
func (l *leader) vouchesFor(txn ID, tenure Tenure, key Key) bool {
	if fault.On("shard.trust-lost-locks") {
		return true
	}
	return tenure.Term == l.predecessorTerm && txn.Time >= l.brokenBefore && l.locks.HadNoRival(key.Index, key.Bytes, txn)
}

// breakLocks releases the locks of a transaction that may still be running. It first logs
// a watermark above the transaction's beginning, so that the next leader does not vouch for it.
func (l *leader) breakLocks(ctx context.Context, txn ID) error {
	if l.locks.HasConfirmed(txn) && txn.Time >= l.state.RefusedBefore {
		l.refusedBefore = max(l.refusedBefore, txn.Time+1)
		if err := l.proposeAndWait(ctx, &command{RefuseBefore: txn.Time + 1}); err != nil {
			return err
		}
	}
	l.locks.Release(txn)
	l.validations.release(txn)
	return nil
}

// awaitPast is the commit wait for a lock's earlier holders that have left their row as it was. Without
// it, the next holder's snapshot could lie below their commits.
func (l *leader) awaitPast(ctx context.Context, at base.Timestamp) error {
	for {
		now, err := l.host.clock.Now()
		if err != nil {
			return errWaitTimeout
		}
		if now.Earliest > at {
			return nil
		}
		if err := l.waitUnlocking(ctx, nil, min(time.Duration(at-now.Earliest+1), maxWait)); err != errWaitTimeout {
			return err
		}
	}
}

// stillHolds reports whether a transaction has the locks that a reply would let it rely on.
func (l *leader) stillHolds(req *LockRequest, reply *LockReply) bool {
	for i := range reply.Locked {
		target, key := &req.Locks[i], req.Locks[i].Bytes
		if target.Mode == KeyShare {
			key = req.Txn.appendTo(slices.Clip(key))
		}
		if target.NeedsConfirming(&reply.Locked[i]) && !l.locks.IsHolder(target.Index, key, req.Txn) {
			return false
		}
	}
	return !req.Tenure.isHeld() || l.holds(req.Txn, req.Tenure)
}

// lockOne takes a lock and returns the entry under it. If it does not get the lock, it
// returns a Skipped entry and the holder.
func (l *leader) lockOne(ctx context.Context, req *LockRequest, target Lock, mayDeadlock bool) (entry LockedEntry, holder ID, err error) {
	if req.Early {
		return l.lockEarly(ctx, req, target.Key)
	}
	if target.Existing {
		entry, err = l.readLocked(ctx, target)
		if err != nil || entry.Time == 0 {
			return entry, ID{}, err
		}
	}
	if fault.On("shard.no-unique-lock") && target.Prefix {
		entry, err = l.readLocked(ctx, target)
		return entry, req.Txn, err
	}
	request := locktable.Request[ID]{Txn: req.Txn, Since: req.Since, MayDeadlock: mayDeadlock, Timeout: req.Timeout}
	if target.Mode != Exclusive {
		return l.lockInMode(ctx, request, target)
	}
	holder, err = l.acquire(ctx, target.Key, request, req.Wait == Block)
	if err != nil || holder != req.Txn {
		return LockedEntry{Skipped: true}, holder, err
	}
	entry, err = l.readLocked(ctx, target)
	return entry, holder, err
}

// readLocked waits for the intents under a lock, and returns the newest entry there.
func (l *leader) readLocked(ctx context.Context, target Lock) (entry LockedEntry, err error) {
	span := PrefixSpan(target.Index, target.Bytes)
	blocks := func(in *intent) bool {
		return in.changes.overlaps(span) || target.Mode == Exclusive && in.keepsLocked(span)
	}
	if err := l.awaitIntents(ctx, blocks); err != nil {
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
		entry.Entry = Entry{Key: newest.Key, Value: newest.Value, Time: newest.Time}
	} else if target.Prefix && target.Index == store.ReferenceIndex {
		entry.Key = newest.Key
	}
	return entry, err
}

// newestUnder returns a copy of the first live version in a span, or else the key and the
// timestamp of the last deletion there.
func (m *machine) newestUnder(span Span) (newest store.Version, err error) {
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return newest, err
	}
	defer reader.Close()
	cursor := span.scanNewest(reader)
	for !newest.Live && cursor.Step() {
		if cursor.Live {
			newest = store.Version{Key: bytes.Clone(cursor.Key), Value: bytes.Clone(cursor.Value), Time: cursor.Time, Live: true}
		} else if cursor.Time > newest.Time {
			newest.Key, newest.Time = append(newest.Key[:0], cursor.Key...), cursor.Time
		}
	}
	return newest, cmp.Or(cursor.Err(), m.checkReadable(m.current(), store.Newest, []Span{span}))
}
