package shard

import (
	"bytes"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
)

// check compares an attempt with the stored versions. The intent's latches keep the answer true
// until it ends.
func (m *machine) check(in *intent) error {
	a := in.Attempt
	if len(a.Reads) == 0 && !a.Writes.contains(func(w Write) bool { return w.expectsStored() || w.isUniquePut() }) {
		return nil
	}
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
			var refusal *Refusal
			switch free := slices.Contains(empty, w.Index); {
			case !duplicates && w.Expect == Present:
				refusal, err = checkPresent(reader, &w)
			case !duplicates && w.Unchanged:
				refusal, err = m.checkUnchangedSince(reader, &w)
			case !duplicates && w.expectsStored() && !(free && w.Expect == Absent):
				refusal, err = checkExpectation(reader, &w)
			case duplicates && w.isUniquePut():
				refusal = checkUniqueAmong(rest, &w)
				if refusal == nil && !free {
					refusal, err = checkUnique(reader, &w, in.changes)
				}
			}
			if err != nil {
				return err
			} else if refusal != nil {
				refusal.Key = Key{Shard: m.id, Index: w.Index, Bytes: w.Bytes}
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
			var span Span
			span, keys = keys.cutIndex()
			cursor := span.scanNewest(reader)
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

func checkUnchanged(reader *store.Reader, span Span, a *Attempt) error {
	cursor := span.scanNewest(reader)
	for cursor.Step() {
		if cursor.Time > a.Snapshot {
			return &Refusal{Reason: ReadChanged, Seen: cursor.Time}
		}
	}
	return cursor.Err()
}

func checkExpectation(reader *store.Reader, w *Write) (*Refusal, error) {
	newest, err := reader.Get(w.Index, w.Bytes, store.Newest)
	switch {
	case err != nil:
		return nil, err
	case w.Expect == Absent && newest.Live:
		return &Refusal{Reason: Exists, Seen: newest.Time}, nil
	case w.Expect != Absent && (!newest.Live || newest.Time != w.Expect):
		return &Refusal{Reason: Changed, Seen: newest.Time}, nil
	}
	return nil, nil
}

// checkUniqueAmong looks for a second key with w's value in the writes that follow it.
func checkUniqueAmong(rest Writes, w *Write) *Refusal {
	for other := range rest.All() {
		if other.Index != w.Index || !bytes.HasPrefix(other.Bytes, w.Bytes[:w.UniqueLen]) {
			break
		}
		if other.Op == Put {
			return &Refusal{Reason: Duplicate, Other: other.Bytes}
		}
	}
	return nil
}

// checkUnique looks for a key with w's value among the stored keys that the attempt does not change.
func checkUnique(reader *store.Reader, w *Write, changes prefixList) (*Refusal, error) {
	value := PrefixSpan(w.Index, w.Bytes[:w.UniqueLen])
	cursor := value.scanNewest(reader)
	for cursor.Next() {
		if !changes.overlaps(PrefixSpan(w.Index, cursor.Key)) {
			return &Refusal{Reason: Duplicate, Other: bytes.Clone(cursor.Key), Seen: cursor.Time}, nil
		}
	}
	return nil, cursor.Err()
}
