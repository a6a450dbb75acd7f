package shard

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/store"
)

type lockKey struct {
	index store.IndexID
	key   string
}

type lock struct {
	holder ID
	line
}

type holding struct {
	keys      []lockKey
	since     time.Time
	confirmed bool // its gateway has been told of a lock
	inherited bool // from an earlier leader
}

// A lockTable holds a leader's exclusive locks, on rows and on unique values.
type lockTable struct {
	byKey    map[lockKey]*lock
	byHolder map[ID]*holding
	places   map[ID]place // of the members of convoys
}

func (t lockTable) grant(key lockKey, held *lock, txn ID) {
	held.holder = txn
	h := t.byHolder[txn]
	if h == nil {
		h = &holding{since: time.Now()}
		t.byHolder[txn] = h
	}
	h.keys = append(h.keys, key)
}

// release passes each of a transaction's locks to whoever is next in turn.
func (t lockTable) release(txn ID) {
	t.vacate(txn)
	h := t.byHolder[txn]
	if h == nil {
		return
	}
	delete(t.byHolder, txn)
	for _, key := range h.keys {
		held := t.byKey[key]
		if t.passOver(&held.line); len(held.waiters) == 0 {
			delete(t.byKey, key)
			continue
		}
		next := held.next(time.Now())
		t.grant(key, held, next.txn)
		close(next.granted)
	}
}

// lockedOut refuses an attempt that would take a key or a unique value from
// under another transaction's lock.
func (l *leader) lockedOut(a *Attempt) *Refusal {
	if len(l.locks.byKey) == 0 {
		return nil
	}
	for w := range a.Writes.All() {
		span, guarded := w.guard()
		if held := l.locks.byKey[lockKey{span.Index, string(span.Start)}]; guarded && held != nil && held.holder != a.Txn {
			refusal := &Refusal{Reason: Locked, Key: Key{l.id, w.Index, w.Bytes}}
			if w.claimsValue() {
				refusal.Other = span.Start
			}
			return refusal
		}
	}
	return nil
}

func (t lockTable) holdersSince(before time.Time) (holders []ID) {
	for txn, h := range t.byHolder {
		if h.since.Before(before) {
			holders = append(holders, txn)
		}
	}
	return holders
}

// acquire takes one lock, or returns the transaction that has it. A wish with an
// intent may be given a forecast instead.
func (l *leader) acquire(ctx context.Context, span Span, wish waiter, wait bool) (holder ID, err error) {
	key := lockKey{span.Index, string(span.Start)}
	held := l.locks.byKey[key]
	if held == nil {
		held = new(lock)
		l.locks.byKey[key] = held
		l.locks.grant(key, held, wish.txn)
	}
	if held.holder == wish.txn || !wait {
		return held.holder, nil
	}
	w := new(wish)
	w.joined, w.granted = time.Now(), make(chan struct{})
	lockWaiters.Inc()
	defer lockWaiters.Dec()
	if w.intent != nil {
		l.intents++
		defer func() { l.intents-- }()
	}
	if err = l.await(ctx, w.granted, held.join(w)); err != nil {
		held.leave(w)
	}
	if err == errImpatient {
		err = nil
	}
	return held.holder, err
}

// lock takes a request's locks in order, as far as it can.
func (l *leader) lock(ctx context.Context, req *LockRequest) (*LockReply, error) {
	if err := l.awaitLease(ctx, req.At); err != nil {
		return nil, err
	}
	l.high = max(l.high, req.At)
	l.locks.vacate(req.Txn) // it has given its forecast up, or never heard it
	yielded := l.yielded
	reply := &LockReply{Locked: make([]LockedEntry, 0, len(req.Locks))}
	vacant, err := l.lockVacant(ctx, req)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, target := range req.Locks {
		if slices.Contains(vacant, target.Index) {
			reply.Locked = append(reply.Locked, LockedEntry{})
			continue
		}
		entry, holder, err := l.lockOne(ctx, req, target)
		if err != nil {
			return nil, err
		}
		if entry.Skipped && req.Wait != SkipLocked {
			reply.Holder = holder
			break
		}
		reply.Locked = append(reply.Locked, entry)
		if size += len(entry.Key) + len(entry.Value); size > maxReplyBytes {
			break
		}
	}
	if l.yielded != yielded {
		return nil, errNotLeader // what was granted since is not in the bequest
	}
	if h := l.locks.byHolder[req.Txn]; h != nil {
		h.confirmed = true
	}
	return reply, nil
}

// lockVacant takes the locks of a long request, if all are free. It returns the
// indexes in which nothing is stored or in flight from the least to the greatest
// of them, as under a COPY in a transaction block. Those keys need not be read.
func (l *leader) lockVacant(ctx context.Context, req *LockRequest) (vacant []store.IndexID, err error) {
	if len(req.Locks) < manyGuards || slices.ContainsFunc(req.Locks, func(t Lock) bool { return t.Existing }) {
		return nil, nil
	}
	for _, target := range req.Locks {
		if holder, err := l.acquire(ctx, Under(target.Index, target.Bytes), waiter{txn: req.Txn, since: req.Since}, false); err != nil || holder != req.Txn {
			return nil, err
		}
	}
	spans := slices.DeleteFunc(enclose(req.Locks), func(span Span) bool {
		return slices.ContainsFunc(l.claims, func(c *claim) bool { return c.changes.overlaps(span) })
	})
	err = l.unlocked(func() error {
		reader, err := l.host.store.NewReader(l.id)
		if err != nil {
			return err
		}
		defer reader.Close()
		vacant, err = vacantIndexes(reader, spans)
		return cmp.Or(err, l.current().checkReadable(store.Newest, spans))
	})
	return vacant, err
}

// enclose returns a span around the locks of each index.
func enclose(locks []Lock) (spans []Span) {
	for _, target := range locks { // End holds the greatest key, for now
		switch i := slices.IndexFunc(spans, func(s Span) bool { return s.Index == target.Index }); {
		case i < 0:
			spans = append(spans, Span{Index: target.Index, Start: target.Bytes, End: target.Bytes})
		case bytes.Compare(target.Bytes, spans[i].Start) < 0:
			spans[i].Start = target.Bytes
		case bytes.Compare(target.Bytes, spans[i].End) > 0:
			spans[i].End = target.Bytes
		}
	}
	for i, s := range spans {
		spans[i].End = Under(s.Index, s.End).limit()
	}
	return spans
}

// lockOne returns the entry under a lock once it has the lock, or else its holder.
func (l *leader) lockOne(ctx context.Context, req *LockRequest, target Lock) (entry LockedEntry, holder ID, err error) {
	if target.Existing {
		if entry, err = l.readSettled(ctx, target); err != nil || entry.Time == 0 {
			return entry, ID{}, err
		}
	}
	if target.Prefix && fault.On("shard.no-unique-lock") {
		entry, err = l.readSettled(ctx, target)
		return entry, req.Txn, err
	}
	wish := waiter{txn: req.Txn, since: req.Since}
	if len(req.Program) > 0 {
		wish.intent = &intent{program: req.Program}
	}
	holder, err = l.acquire(ctx, Under(target.Index, target.Bytes), wish, req.Wait == Block)
	if wish.intent != nil && wish.intent.forecast != nil {
		return LockedEntry{Entry: Entry{Value: wish.intent.forecast, Time: Foreseen}}, ID{}, err
	}
	if err != nil || holder != req.Txn {
		return LockedEntry{Skipped: true}, holder, err
	}
	entry, err = l.readSettled(ctx, target)
	return entry, holder, err
}

// readSettled returns the newest entry under a lock, after the writes in flight.
func (l *leader) readSettled(ctx context.Context, target Lock) (entry LockedEntry, err error) {
	span := Under(target.Index, target.Bytes)
	if err := l.outwait(ctx, func(c *claim) bool { return c.changes.overlaps(span) }); err != nil {
		return entry, err
	}
	var newest store.Version
	if target.Prefix {
		err = l.unlocked(func() (err error) { newest, err = l.newestUnder(span); return err })
	} else {
		newest, err = l.newest(span)
	}
	if entry.Changed = newest.Time; newest.Live {
		entry.Entry = Entry{Key: newest.Key, Value: newest.Value, Time: newest.Time}
	}
	return entry, err
}

// newestUnder returns a copy of the first live version in a span, or else the
// time of the last deletion there.
func (m *machine) newestUnder(span Span) (newest store.Version, err error) {
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return newest, err
	}
	defer reader.Close()
	cursor := reader.Scan(span.Index, span.Start, span.limit(), store.Newest, false)
	for !newest.Live && cursor.Step() {
		if newest.Time = max(newest.Time, cursor.Time); cursor.Live {
			newest = store.Version{Key: bytes.Clone(cursor.Key), Value: bytes.Clone(cursor.Value), Time: cursor.Time, Live: true}
		}
	}
	return newest, cmp.Or(cursor.Err(), m.current().checkReadable(store.Newest, []Span{span}))
}
