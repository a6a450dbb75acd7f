package shard

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// checkUnlocking compares an attempt with the stored versions. The intent's latches keep the answer true
// until it ends. No other intent changes a key of which it expects a stored version, so the row cache is up to date there.
func (l *leader) checkUnlocking(ctx context.Context, in *intent) error {
	keys, scans := 0, len(in.Reads) > 0
	for w := range in.Writes.All() {
		if w.ExpectsStored() {
			keys++
		}
		// A write to a removed index must be refused for its stale lease, and not as a read would be.
		scans = scans || w.IsUniquePut() || w.Expect == shardapi.Present || w.Unchanged || w.ExpectsStored() && l.isRemoved(&l.state, w.Index)
	}
	if scans || keys >= bulkWrites {
		return l.runUnlocking(func() error { return l.checkStored(in) })
	}
	for w := range in.Writes.All() {
		if !w.ExpectsStored() {
			continue
		}
		newest, err := l.newestUnlocking(ctx, shardapi.PrefixSpan(w.Index, w.Bytes))
		if err != nil {
			return err
		}
		if refusal := checkExpectation(newest, &w); refusal != nil {
			refusal.Key = shardapi.Key{Shard: l.id, Index: w.Index, Bytes: w.Bytes}
			return refusal
		}
	}
	return nil
}

func (m *machine) checkStored(in *intent) error {
	a := in.Attempt
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return err
	}
	defer reader.Close()
	if len(a.Reads) > 0 {
		if err := m.checkReadable(m.current(), a.Snapshot, nil); err != nil {
			return err
		}
	}
	for _, span := range a.Reads {
		if err := checkUnchanged(reader, span, a); err != nil {
			return err
		}
	}
	return m.checkWrites(reader, in)
}

func (m *machine) checkWrites(reader *store.Reader, in *intent) error {
	empty, err := emptyIndexes(reader, in)
	if err != nil {
		return err
	}
	// Duplicates are checked last. A gateway may respond to one with another attempt, which
	// would be wasted if an expectation fails too.
	for _, duplicates := range [...]bool{false, true} {
		for w, rest := range in.Writes.All() {
			var refusal *shardapi.Refusal
			switch free := slices.Contains(empty, w.Index); {
			case !duplicates && w.Expect == shardapi.Present:
				refusal, err = checkPresent(reader, &w)
			case !duplicates && w.Unchanged:
				refusal, err = m.checkUnchangedSince(reader, &w)
			case !duplicates && w.ExpectsStored() && !(free && w.Expect == shardapi.Absent):
				var newest store.Version
				newest, err = reader.Get(w.Index, w.Bytes, store.Newest)
				refusal = checkExpectation(newest, &w)
			case duplicates && w.IsUniquePut():
				refusal = checkUniqueAmong(rest, &w)
				if refusal == nil && !free {
					refusal, err = checkUnique(reader, &w, in.changes)
				}
			}
			if err != nil {
				return err
			} else if refusal != nil {
				refusal.Key = shardapi.Key{Shard: m.id, Index: w.Index, Bytes: w.Bytes}
				return refusal
			}
		}
	}
	return nil
}

// manyKeys is the number of keys from which it pays to ask whether their whole span is empty.
const manyKeys = 16

// emptyIndexes returns the indexes in which an intent checks many keys, and no version lies
// between the first of them and the last. A load of ascending keys then takes one search,
// and not one for each key.
func emptyIndexes(reader *store.Reader, in *intent) (empty []base.IndexID, err error) {
	for _, keys := range [...]prefixList{in.latches, in.noWaitValues} {
		for keys.len() >= manyKeys {
			var span shardapi.Span
			span, keys = keys.cutIndex()
			cursor := scanNewest(span, reader)
			if !cursor.Step() {
				empty = append(empty, span.Index)
			}
			if err := cursor.Err(); err != nil {
				return nil, err
			}
		}
	}
	return empty, nil
}

func checkUnchanged(reader *store.Reader, span shardapi.Span, a *shardapi.Attempt) error {
	cursor := scanNewest(span, reader)
	for cursor.Step() {
		if cursor.Time > a.Snapshot {
			return &shardapi.Refusal{Reason: shardapi.ReadChanged, Seen: cursor.Time}
		}
	}
	return cursor.Err()
}

func checkExpectation(newest store.Version, w *shardapi.Write) *shardapi.Refusal {
	switch {
	case w.Expect == shardapi.Absent && newest.Live:
		return &shardapi.Refusal{Reason: shardapi.Exists, Seen: newest.Time}
	case w.Expect != shardapi.Absent && (!newest.Live || newest.Time != w.Expect):
		return &shardapi.Refusal{Reason: shardapi.Changed, Seen: newest.Time}
	}
	return nil
}

// checkUniqueAmong looks for a second key with w's value in the writes that follow it.
func checkUniqueAmong(rest shardapi.Writes, w *shardapi.Write) *shardapi.Refusal {
	for other := range rest.All() {
		if other.Index != w.Index || !bytes.HasPrefix(other.Bytes, w.Bytes[:w.UniqueLen]) {
			break
		}
		if other.Op == shardapi.Put {
			return &shardapi.Refusal{Reason: shardapi.Duplicate, Other: other.Bytes}
		}
	}
	return nil
}

// checkUnique looks for a key with w's value among the stored keys that the attempt does not change.
func checkUnique(reader *store.Reader, w *shardapi.Write, changes prefixList) (*shardapi.Refusal, error) {
	value := shardapi.PrefixSpan(w.Index, w.Bytes[:w.UniqueLen])
	cursor := scanNewest(value, reader)
	for cursor.Next() {
		if !changes.overlaps(shardapi.PrefixSpan(w.Index, cursor.Key)) {
			return &shardapi.Refusal{Reason: shardapi.Duplicate, Other: bytes.Clone(cursor.Key), Seen: cursor.Time}, nil
		}
	}
	return nil, cursor.Err()
}
