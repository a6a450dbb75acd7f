package shard

import (
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A read at T needs only that none of its own keys gets a version at or below T. If a read by key held back the whole
// shard, nearly every commit would get a later timestamp than its gateway has proposed, and the gateway could not begin
// its commit wait until it had the reply. So such a read leaves a mark for its key, as in CockroachDB's timestamp cache.
// A scan still raises the leader's highest timestamp, which binds every key.
//
// Marks are not logged. They lie within the read lease, and a successor starts above that. So whatever ends
// the lease early, as a transfer or a split does, must hand on latestServed.

const (
	// markSlots is how many marks a leader has. Keys with one hash share a mark, which is safe.
	markSlots = 512
	// maxMarkedBytes bounds the writes that are looked up one by one. A larger commit is put above all marks.
	maxMarkedBytes = 16 << 10
)

// readMarks holds, by the hash of a key, the latest timestamp at which it was read.
type readMarks struct {
	slots  *[markSlots]base.Timestamp // nil until there is a mark
	latest base.Timestamp             // of all
}

func (m *readMarks) add(key shardapi.Span, at base.Timestamp) {
	if m.slots == nil {
		m.slots = new([markSlots]base.Timestamp)
	}
	slot := &m.slots[hashOf(key)%markSlots]
	*slot, m.latest = max(*slot, at), max(m.latest, at)
}

// above returns the first timestamp from at on that is above the marks of all the keys that some writes change.
func (m *readMarks) above(writes shardapi.Writes, at base.Timestamp) base.Timestamp {
	if m.latest < at || fault.On("shard.no-read-marks") {
		return at
	}
	if len(writes) > maxMarkedBytes {
		return m.latest + 1
	}
	for w := range writes.All() {
		if w.Op != shardapi.Check {
			at = max(at, m.slots[hashOf(shardapi.PrefixSpan(w.Index, w.Bytes))%markSlots]+1)
		}
	}
	return at
}

// latestServed is at or above every timestamp that the leader has served, proposed or committed.
func (l *leader) latestServed() base.Timestamp { return max(l.highest, l.marks.latest) }

// markKeysServed is markServed for some whole keys, and for no others.
func (l *leader) markKeysServed(ctx context.Context, at base.Timestamp, keys ...shardapi.Span) error {
	if err := l.awaitServable(ctx, at); err != nil {
		return err
	}
	for _, key := range keys {
		if key.Index == store.GateIndex || key.Index == store.ReferenceIndex { // where one key may be a prefix of another
			l.highest = max(l.highest, at)
		} else if at > l.highest {
			l.marks.add(key, at)
		}
	}
	return nil
}
