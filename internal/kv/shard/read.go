package shard

import (
	"bytes"
	"context"
	"errors"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/admission"
	"ledgerline/internal/storage/store"
)

const (
	// maxReplyBytes is about the most that one shard returns to one request.
	maxReplyBytes = 1 << 20
	// maxGetBytes is about the most that a node returns to one request for point reads.
	maxGetBytes = 4 * maxReplyBytes
	// maxKeysPerPage bounds the work of a page that a filter leaves empty, to
	// about ten milliseconds.
	maxKeysPerPage = 32 << 10
	// arenaBytes is the most that a page allocates at a time for small entries.
	arenaBytes = 32 << 10
	// firstEntries is how many entries a page allocates for at first.
	firstEntries = 32
)

// readKeys appends the answers for keys, which are all of this shard. If the values are large,
// it answers only the first of them.
func (l *leader) readKeys(ctx context.Context, at base.Timestamp, keys []Key, answers []Answer[Entry]) ([]Answer[Entry], error) {
	const few = 4 // that fit on the stack
	spans := make([]Span, 0, few)
	for _, key := range keys {
		spans = append(spans, PrefixSpan(key.Index, key.Bytes))
	}
	err := l.markServed(ctx, at)
	if err == nil && l.intents.mayChange(spans) {
		err = l.admitRead(ctx, at, spans)
	}
	if err != nil {
		return nil, err
	}
	l.countRead(keys[0].Index, at)
	found, err := l.getUnlocking(ctx, spans, at, make([]lookup, 0, few))
	for _, f := range found {
		answer := Answer[Entry]{Seen: f.Time}
		if f.Live {
			answer.Found = Entry{Value: f.Value, Time: f.Time}
		}
		answers = append(answers, answer)
	}
	return answers, err
}

func (l *leader) readPage(ctx context.Context, at base.Timestamp, scan *Scan, answer *Answer[Page]) error {
	spans := []Span{scan.Span()}
	if err := l.admitRead(ctx, at, spans); err != nil {
		return err
	}
	l.countRead(scan.Index, at)
	return l.runUnlocking(func() error { return l.machine.scan(ctx, at, spans, scan, answer) })
}

func (m *machine) scan(ctx context.Context, at base.Timestamp, spans []Span, scan *Scan, answer *Answer[Page]) (err error) {
	page := pageWriter{answer: answer, scan: scan, reducer: everything{}, start: scan.Start, end: spans[0].Limit()}
	if len(scan.Pushdown) > 0 {
		page.reducer, err = m.host.pushdowns.Reducer(ctx, scan.Pushdown, func() error { return m.yieldWithinEntry(ctx, &page) })
		if err != nil {
			return err
		}
		defer page.reducer.Close()
	}
	for {
		done, err := m.scanTimeSlice(ctx, at, spans, &page)
		if errors.Is(err, errNotLeader) { // the pushdown has wrapped it
			return errNotLeader
		}
		if done || err != nil {
			return err
		}
		if err := page.timeSlice.Wait(ctx); err != nil {
			return err
		}
	}
}

// yieldWithinEntry is called by a pushdown that works for long on one entry. It keeps the scan
// from holding up other requests, the release of old memtables, or the removal of the replica.
func (m *machine) yieldWithinEntry(ctx context.Context, page *pageWriter) error {
	page.closeReader()
	if m.ctx.Err() != nil {
		return errNotLeader
	}
	return admission.Yield(ctx)
}

// scanTimeSlice adds to a page until the page is done or the time slice is over. A scan must not
// wait with a Reader open, because that keeps memtables alive which no budget counts.
func (m *machine) scanTimeSlice(ctx context.Context, at base.Timestamp, spans []Span, page *pageWriter) (done bool, err error) {
	reader, err := m.host.store.AwaitReader(ctx, m.id, store.BlocksPerScan)
	if err != nil {
		return false, err
	}
	page.reader = reader
	defer page.closeReader()
	if err := m.checkReadable(m.current(), at, spans); err != nil {
		return false, err
	}
	return page.fill(ctx, reader.Scan(spans[0].Index, page.start, page.end, at, page.scan.Reverse))
}

// ErrRedirected reports that a read belongs on another replica, or here but later.
var ErrRedirected = errors.New("this node cannot serve the shard as its leader")

// ReadAsLeader lets read use the store directly, to see one index of a shard as of at. It
// fails unless this node leads the shard. As with ReadPinned, read should return soon, and
// what it saw must be discarded unless the result is nil.
func (h *Host) ReadAsLeader(ctx context.Context, shard base.ShardID, index base.IndexID, at base.Timestamp, read func(*store.Store) error) error {
	return h.withReplica(shard, func(m *machine) error {
		spans := []Span{PrefixSpan(index, nil)}
		if err := m.admitReadAsLeader(ctx, at, spans); err != nil {
			return err
		}
		if err := read(h.store); err != nil {
			return err
		}
		return m.checkReadable(m.current(), at, spans)
	})
}

// admitReadAsLeader is admitRead for a caller that does not hold the mutex.
func (m *machine) admitReadAsLeader(ctx context.Context, at base.Timestamp, spans []Span) error {
	err := errNotLeader
	m.ifLeader(func(l *leader) { err = l.admitRead(ctx, at, spans) })
	if needsRedirect(err) {
		return ErrRedirected
	}
	return err
}

// admitRead returns once the store holds every version of the spans that will
// ever exist at or below at.
func (l *leader) admitRead(ctx context.Context, at base.Timestamp, spans []Span) error {
	if err := l.markServed(ctx, at); err != nil {
		return err
	}
	blocks := func(in *intent) bool { return in.couldCommitBy(at) && in.changes.overlapsAny(spans) }
	err := l.awaitIntents(ctx, blocks)
	if invariant.Enabled && err == nil && l.intents.first(blocks) != nil {
		invariant.Violated("shard %d has proposed a write at or below %d, after it served that timestamp", l.id, at)
	}
	return err
}

// markServed returns once nothing more can be proposed at or below at, by this leader or a successor.
func (l *leader) markServed(ctx context.Context, at base.Timestamp) error {
	if err := l.awaitReadLease(ctx, at); err != nil {
		return err
	}
	if l.isClosed() && !fault.On("shard.serve-when-sealed") {
		return errNotLeader
	}
	l.highest = max(l.highest, at)
	return nil
}

// checkReadable fails a read whose versions GC may have removed. Call it after opening the
// Reader: what GC was not allowed to remove by now was still there then.
func (m *machine) checkReadable(s state, at base.Timestamp, spans []Span) error {
	if at < s.SafePoint {
		return ErrSnapshotTooOld(at)
	}
	for _, span := range spans {
		if s.indexes[span.Index].Phase == removed || m.host.isDiscarded(m.id, span.Index) {
			return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old: the table or index was dropped, and its data is gone")
		}
	}
	return nil
}

// ErrSnapshotTooOld returns the error for a read below the GC safe point.
func ErrSnapshotTooOld(at base.Timestamp) error {
	return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old: versions as of %d are no longer retained", at)
}

// A pageWriter copies entries into an answer.
type pageWriter struct {
	answer     *Answer[Page]
	scan       *Scan
	reducer    Reducer
	start, end []byte // what is left of the span
	timeSlice  admission.TimeSlice
	keys, size int
	arena      []byte

	reader *store.Reader // nil once it is closed, which a pushdown may cause by yielding
	copied []byte        // a copy of the entry that a pushdown is working on, which outlives the reader
}

func (p *pageWriter) closeReader() {
	if p.reader != nil {
		p.reader.Close()
		p.reader = nil
	}
}

// current returns the entry at a cursor.
func (p *pageWriter) current(cursor *store.Cursor) Entry {
	e := Entry{Key: cursor.Key, Value: cursor.Value, Time: cursor.Time}
	if len(p.scan.Pushdown) > 0 {
		p.copied = append(append(p.copied[:0], e.Key...), e.Value...)
		e.Key, e.Value = p.copied[:len(e.Key):len(e.Key)], p.copied[len(e.Key):]
	}
	return e
}

func (p *pageWriter) add(e Entry) {
	n := len(e.Key) + len(e.Value)
	if p.size == 0 {
		expected := limitTo(p.scan.MaxEntries, firstEntries)
		p.answer.Found.Entries, p.arena = make([]Entry, 0, expected), make([]byte, 0, min(expected*n, arenaBytes))
	}
	if n > cap(p.arena)-len(p.arena) {
		p.arena = make([]byte, 0, max(n, min(2*p.size, arenaBytes)))
	}
	p.arena = append(append(p.arena, e.Key...), e.Value...)
	copied := p.arena[len(p.arena)-n : len(p.arena) : len(p.arena)]
	p.answer.Found.Entries = append(p.answer.Found.Entries, Entry{Key: copied[:len(e.Key):len(e.Key)], Value: copied[len(e.Key):], Time: e.Time})
	p.size += n + entryOverhead
}

func (p *pageWriter) fill(ctx context.Context, cursor *store.Cursor) (done bool, err error) {
	maxEntries, maxBytes := limitTo(p.scan.MaxEntries, maxKeysPerPage), limitTo(p.scan.MaxBytes, maxReplyBytes)
	emit := p.add
	for cursor.Step() {
		p.answer.Seen = max(p.answer.Seen, cursor.Time)
		e := p.current(cursor)
		if cursor.Live {
			if err := p.reducer.Add(e, emit); err != nil {
				return false, err
			}
		}
		p.keys++
		if p.scan.Count {
			p.answer.Found.Examined = p.keys
		}
		if p.keys == limitTo(p.scan.MaxExamined, maxKeysPerPage) || len(p.answer.Found.Entries) >= maxEntries || p.size >= maxBytes {
			p.answer.Found.Resume = p.pass(e.Key)
			return true, p.reducer.Finish(emit)
		}
		if p.reader == nil {
			p.pass(e.Key)
			return false, nil
		}
		if p.timeSlice.Expired(ctx) || p.reader.TurnIsOver() {
			p.pass(e.Key)
			return false, cursor.Err()
		}
	}
	if err := cursor.Err(); err != nil {
		return false, err
	}
	return true, p.reducer.Finish(emit)
}

// pass removes the keys up to and including key from what is left of the span, and returns the
// new bound.
func (p *pageWriter) pass(key []byte) []byte {
	if p.scan.Reverse {
		p.end = append([]byte{}, key...) // nil would mean no bound
		return p.end
	}
	p.start = append(bytes.Clone(key), 0)
	return p.start
}

// limitTo returns what was asked for, within a bound. Zero asks for the bound.
func limitTo(asked, bound int) int {
	if asked <= 0 {
		return bound
	}
	return min(asked, bound)
}
