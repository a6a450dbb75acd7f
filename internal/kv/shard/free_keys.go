package shard

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/locktable"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A block locks each free key that it takes. If it loses that lock, another can take the key and give it up again, so it
// is not enough that the key is still free at the commit. But whoever has had it has left a tombstone: that of its row
// or entry, or else a given-up mark. A leader that lacks the block's locks looks for those.

// confirmFreeKeysUnlocking refuses a latched attempt if another may have had one of the keys that its transaction has taken.
func (l *leader) confirmFreeKeysUnlocking(ctx context.Context, in *intent, tenure shardapi.Tenure) error {
	var doubted []shardapi.KeyIndex
	for _, index := range in.keyIndexes {
		if len(index.Unlocked) > 0 {
			doubted = append(doubted, index)
		}
		index.Rewritten, index.Rerouted, index.Unlocked = false, false, nil // its other keys were locked here
		switch {
		case index.Since == 0:
			continue
		case tenure.Term == 0 || l.holds(in.Txn, tenure):
			continue
		case l.heldUntilThisTerm(in.Txn, tenure):
			index.Since = max(index.Since, l.began)
		}
		doubted = append(doubted, index)
	}
	if len(doubted) == 0 {
		return nil
	}
	// Two checks of one key do not wait for each other. So from here on this one keeps the key's next holder waiting,
	// and itself waits for any earlier one whose mark is yet to be stored.
	in.confirming = true
	if refusal := l.lockedOut(in); refusal != nil {
		return refusal
	}
	for _, other := range l.intents.matching(func(other *intent) bool {
		return other.checksRows && other.time != 0 && other.latches.intersects(in.latches)
	}) {
		for !other.ended {
			if err := l.awaitConflict(ctx, in, other); err != nil {
				return err
			}
		}
	}
	return l.runUnlocking(func() error { return l.checkNoRival(in.Writes, doubted) })
}

// freedTimes is what a replica remembers of tombstones that it may have collected. With that, a load can outlast both a failover and the retention.
type freedTimes struct {
	mu sync.Mutex
	// unseen is the end of the read lease when the replica began to see every commit. It has seen all that followed a later lock.
	unseen base.Timestamp
	last   map[base.IndexID]base.Timestamp
}

// maxFreedIndexes bounds a freedTimes, which does not learn that an index has been dropped.
const maxFreedIndexes = 4096

// begin follows each batch of commands. A child has not seen the commits that it was filled with.
func (f *freedTimes) begin(before, after *state) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unseen == 0 || before.filling {
		f.unseen = after.ReadLeaseEnd
	}
}

func (f *freedTimes) note(indexes []base.IndexID, at base.Timestamp) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range indexes {
		if f.last == nil || len(f.last) >= maxFreedIndexes {
			for _, forgotten := range f.last {
				f.unseen = max(f.unseen, forgotten)
			}
			f.last = map[base.IndexID]base.Timestamp{}
		}
		f.last[id] = max(f.last[id], at)
	}
}

// noneSince reports whether it is certain that no key has been given up in an index since a transaction locked some.
func (f *freedTimes) noneSince(index shardapi.KeyIndex) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.unseen != 0 && max(f.unseen, f.last[index.ID], f.last[index.LockedAs]) < index.Since
}

// noteFreed notes the index in which a write gives a key up, if there is one.
func (w *writer) noteFreed(write *shardapi.Write) {
	index := write.Index
	if shardapi.IsGivenUpMark(index, write.Bytes) {
		index = shardapi.IndexOfGivenUp(write.Bytes)
	}
	if write.Op == shardapi.Delete && !slices.Contains(w.frees, index) {
		w.frees = append(w.frees, index)
	}
}

func (m *machine) checkNoRival(writes shardapi.Writes, doubted []shardapi.KeyIndex) error {
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return err
	}
	defer reader.Close()
	safePoint := m.current().SafePoint
	for w := range writes.All() {
		if takes := w.Expect == shardapi.Absent || w.IsUniquePut() && !w.Replaces; !takes {
			continue
		}
		for _, index := range doubted {
			if index.ID != w.Index || index.IsUnlocked() && !index.Lists(&w) {
				continue
			}
			had, err := lastHad(reader, &w, index.LockedAs)
			if err != nil {
				return err
			}
			if had > index.Since || index.Since < safePoint && !index.Rerouted && !m.tallies.freed.noneSince(index) {
				return &shardapi.Refusal{Reason: shardapi.LocksLost}
			}
		}
	}
	return nil
}

// lastHad returns the time of the newest trace that another holder has left of a write's key or unique value, or 0.
// A live entry counts only for a check: beside a write it is a duplicate, or one that the attempt deletes.
func lastHad(reader *store.Reader, w *shardapi.Write, lockedAs base.IndexID) (base.Timestamp, error) {
	key, _ := latchSpan(w)
	name := cmp.Or(lockedAs, key.Index)
	mark, err := reader.Get(store.ReferenceIndex, shardapi.GivenUpMark(name, key.Start), store.Newest)
	had := mark.Time
	for _, index := range slices.Compact([]base.IndexID{name, key.Index}) {
		cursor := scanNewest(shardapi.PrefixSpan(index, key.Start), reader)
		for cursor.Step() {
			if !cursor.Live || w.Op == shardapi.Check {
				had = max(had, cursor.Time)
			}
		}
		err = cmp.Or(err, cursor.Err())
	}
	return had, err
}

// acquireAll is acquire for each name of a lock. The older comes first: whoever has only that must not be kept from committing.
func (l *leader) acquireAll(ctx context.Context, target shardapi.Lock, req locktable.Request[shardapi.ID], wait bool) (holder shardapi.ID, err error) {
	if target.LockedAs != 0 {
		if holder, err := l.acquire(ctx, shardapi.Key{Index: target.LockedAs, Bytes: target.Bytes}, req, wait); err != nil || holder != req.Txn {
			return holder, err
		}
		req.MayDeadlock = true
	}
	return l.acquire(ctx, target.Key, req, wait)
}

// isLockedAsOlder reports whether another transaction has locked a unique value under the older name of its index.
func (l *leader) isLockedAsOlder(in *intent, value shardapi.Span) bool {
	return slices.ContainsFunc(in.keyIndexes, func(index shardapi.KeyIndex) bool {
		return index.ID == value.Index && index.LockedAs != 0 && l.locks.Blocks(index.LockedAs, value.Start, in.Txn, locktable.Ended)
	})
}
