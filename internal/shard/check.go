package shard

import (
	"bytes"
	"slices"

	"ledgerline/internal/store"
)

// check compares an attempt with the stored versions. Its claim keeps the
// answer true until it ends. It runs without the mutex.
func (l *leader) check(c *claim) error {
	a := c.Attempt
	if len(a.Reads) == 0 && !a.Writes.contains(func(w Write) bool { return w.Expect != 0 || w.claimsValue() }) {
		return nil
	}
	reader, err := l.host.store.NewReaderUpTo(l.id, l.lastWritten(c))
	if err != nil {
		return err
	}
	defer reader.Close()
	if len(a.Reads) > 0 {
		if err := l.current().checkReadable(a.Snapshot, nil); err != nil {
			return err
		}
	}
	for _, span := range a.Reads {
		if err := checkUnchanged(reader, span, a); err != nil {
			return err
		}
	}
	return l.checkWrites(reader, c)
}

func (m *machine) checkWrites(reader *store.Reader, c *claim) error {
	var spans []Span
	for guards := c.guards; guards.len() >= manyGuards; {
		var span Span
		span, guards = guards.cutIndex()
		spans = append(spans, span)
	}
	vacant, err := vacantIndexes(reader, spans)
	if err != nil {
		return err
	}
	// Duplicates come last: a gateway may ask to have one waived, which is in
	// vain if the attempt fails anyway.
	for _, duplicates := range [...]bool{false, true} {
		for w, rest := range c.Writes.All() {
			var refusal *Refusal
			switch free := slices.Contains(vacant, w.Index); {
			case !duplicates && w.Expect != 0 && !(free && w.Expect == Absent):
				refusal, err = checkExpectation(reader, &w)
			case duplicates && w.claimsValue() && !w.Waived:
				if refusal = checkUniqueAmong(rest, &w); refusal == nil && !free {
					refusal, err = checkUnique(reader, &w, c.changes)
				}
			}
			if err != nil {
				return err
			} else if refusal != nil {
				refusal.Key = Key{m.id, w.Index, w.Bytes}
				return refusal
			}
		}
	}
	return nil
}

// lastWritten returns a Position after which nothing that c relies on was written.
func (l *leader) lastWritten(c *claim) store.Position {
	if len(c.Reads) > 0 || c.guards.len() >= manyGuards {
		return store.Everything // spans have no marks, and of many keys some mark is sure to be recent
	}
	last := l.inherited
	for w := range c.Writes.All() {
		if w.claimsValue() {
			return store.Everything
		} else if w.Expect != 0 {
			last = max(last, l.host.marks.of(hashOf(Under(w.Index, w.Bytes))).Load())
		}
	}
	return last
}

// manyGuards is the number of keys from which it pays to try them all at once.
const manyGuards = 16

// vacantIndexes takes at most one span of each index, and returns the indexes of those
// that hold no version. A load of rising keys then takes one search, not one for each.
func vacantIndexes(reader *store.Reader, spans []Span) (vacant []store.IndexID, err error) {
	for _, span := range spans {
		cursor := reader.Scan(span.Index, span.Start, span.limit(), store.Newest, false)
		if !cursor.Step() {
			vacant = append(vacant, span.Index)
		}
		if err := cursor.Err(); err != nil {
			return nil, err
		}
	}
	return vacant, nil
}

func checkUnchanged(reader *store.Reader, span Span, a *Attempt) error {
	cursor := reader.Scan(span.Index, span.Start, span.limit(), store.Newest, false)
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

// checkUnique looks for one among the stored keys that the attempt leaves alone.
func checkUnique(reader *store.Reader, w *Write, changes prefixList) (*Refusal, error) {
	value := Under(w.Index, w.Bytes[:w.UniqueLen])
	cursor := reader.Scan(w.Index, value.Start, value.limit(), store.Newest, false)
	for cursor.Next() {
		if !changes.overlaps(Under(w.Index, cursor.Key)) {
			return &Refusal{Reason: Duplicate, Other: bytes.Clone(cursor.Key), Seen: cursor.Time}, nil
		}
	}
	return nil, cursor.Err()
}
