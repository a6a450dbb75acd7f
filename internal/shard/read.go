package shard

import (
	"bytes"
	"context"
	"errors"

	"ledgerline/internal/admission"
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// maxReplyBytes is about the most that one shard returns to one request.
	maxReplyBytes = 1 << 20
	// maxGetBytes is about the most that a node returns of single keys.
	maxGetBytes = 4 * maxReplyBytes
	// maxKeysPerPage bounds the work of a page that a filter leaves empty, to
	// about ten milliseconds.
	maxKeysPerPage = 32 << 10
	// arenaBytes is the most that a page allocates at a time for small entries.
	arenaBytes = 32 << 10
	// firstEntries is how many entries a page makes room for when it meets its first.
	firstEntries = 32
)

// readKeys appends the answers to the first so many keys, which are all of this shard.
func (l *leader) readKeys(ctx context.Context, at clock.Timestamp, keys []Key, answers []Answer[Entry]) ([]Answer[Entry], error) {
	const few = 4 // that fit on the stack
	spans := make([]Span, 0, few)
	for _, key := range keys {
		spans = append(spans, Under(key.Index, key.Bytes))
	}
	if err := l.admitKeys(ctx, at, spans); err != nil {
		return nil, err
	}
	l.countRead(keys[0].Index, at)
	found, err := l.get(spans, at, make([]lookup, 0, few))
	for _, f := range found {
		answer := Answer[Entry]{Seen: f.Time}
		if f.Live {
			answer.Found = Entry{Value: f.Value, Time: f.Time}
		}
		answers = append(answers, answer)
	}
	return answers, err
}

func (l *leader) readPage(ctx context.Context, at clock.Timestamp, scan *Scan, answer *Answer[Page]) error {
	spans := []Span{scan.Span()}
	if err := l.admitRead(ctx, at, spans); err != nil {
		return err
	}
	l.countRead(scan.Index, at)
	return l.unlocked(func() error { return l.scan(ctx, at, spans, scan, answer) })
}

func (m *machine) scan(ctx context.Context, at clock.Timestamp, spans []Span, scan *Scan, answer *Answer[Page]) (err error) {
	var reducer Reducer = everything{}
	if len(scan.Program) > 0 {
		if reducer, err = m.host.programs.Reducer(scan.Program); err != nil {
			return err
		}
	}
	page := pageWriter{answer: answer, scan: scan, reducer: reducer, start: scan.Start, end: spans[0].limit()}
	for {
		if done, err := m.scanStint(ctx, at, spans, &page); done || err != nil {
			return err
		}
		if err := page.stint.Rest(ctx); err != nil {
			return err
		}
	}
}

// scanStint adds to a page until it is done or has to give way. It must not wait
// with a Reader open, which keeps memtables alive that no budget counts.
func (m *machine) scanStint(ctx context.Context, at clock.Timestamp, spans []Span, page *pageWriter) (done bool, err error) {
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	if err := m.current().checkReadable(at, spans); err != nil {
		return false, err
	}
	return page.fill(ctx, reader.Scan(spans[0].Index, page.start, page.end, at, page.scan.Reverse))
}

// ErrRedirected reports that a read belongs on another replica, or here but later.
var ErrRedirected = errors.New("this node cannot serve the shard as its leader")

// Lifetime returns a context that ends before this node's replica of a shard is
// removed, or replaced by a snapshot.
func (h *Host) Lifetime(shard store.ShardID) (context.Context, error) {
	m := h.enter(shard)
	if m == nil {
		return nil, ErrNoReplica
	}
	defer m.workers.Done()
	return m.ctx, nil
}

// ReadLed lets read use the store to see one index of a shard as of at, with
// no copying. It fails unless this node leads the shard. As with ReadPinned,
// read should return soon, and what it saw counts only if the result is nil.
func (h *Host) ReadLed(ctx context.Context, shard store.ShardID, index store.IndexID, at clock.Timestamp, read func(*store.Store) error) error {
	m := h.enter(shard)
	if m == nil {
		return ErrNoReplica
	}
	defer m.workers.Done()
	spans := []Span{Under(index, nil)}
	err := errNotLeader
	m.ifLeader(func(l *leader) { err = l.admitRead(ctx, at, spans) })
	if h.redirectFor(shard, m, err).Needed {
		return ErrRedirected
	} else if err != nil {
		return err
	}
	if err := read(h.store); err != nil {
		return err
	}
	return m.current().checkReadable(at, spans)
}

// admitRead returns once the store holds every version of the spans that will
// ever exist at or below at.
func (l *leader) admitRead(ctx context.Context, at clock.Timestamp, spans []Span) error {
	if err := l.serve(ctx, at); err != nil {
		return err
	}
	return l.outwait(ctx, func(c *claim) bool { return c.couldCommitBy(at) && c.changes.overlapsAny(spans) })
}

// admitKeys is admitRead for whole keys.
func (l *leader) admitKeys(ctx context.Context, at clock.Timestamp, keys []Span) error {
	if err := l.serve(ctx, at); err != nil || !l.census.mayHave(keys) {
		return err
	}
	return l.admitRead(ctx, at, keys)
}

// serve returns once nothing more can be proposed at or below at, here or by a successor.
func (l *leader) serve(ctx context.Context, at clock.Timestamp) error {
	if err := l.awaitLease(ctx, at); err != nil {
		return err
	}
	l.high = max(l.high, at)
	return nil
}

// checkReadable fails a read whose versions may be gone. It comes after the
// Reader is made: what had not been given up by now was still there then.
func (s state) checkReadable(at clock.Timestamp, spans []Span) error {
	if at < s.Horizon {
		return ErrSnapshotTooOld(at)
	}
	for _, span := range spans {
		if s.indexes[span.Index].Phase == removed {
			return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old: the table or index was dropped, and its data is gone")
		}
	}
	return nil
}

// ErrSnapshotTooOld returns the error for a read behind the horizon.
func ErrSnapshotTooOld(at clock.Timestamp) error {
	return pgerr.New(pgerr.SnapshotTooOld, "snapshot too old: versions as of %d are no longer retained", at)
}

// A pageWriter copies entries into an answer.
type pageWriter struct {
	answer     *Answer[Page]
	scan       *Scan
	reducer    Reducer
	start, end []byte // what is left of the span
	stint      admission.Stint
	keys, size int
	arena      []byte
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
		if cursor.Live {
			if err := p.reducer.Add(Entry{Key: cursor.Key, Value: cursor.Value, Time: cursor.Time}, emit); err != nil {
				return false, err
			}
		}
		if p.keys++; p.keys == maxKeysPerPage || len(p.answer.Found.Entries) >= maxEntries || p.size >= maxBytes {
			p.answer.Found.Resume = p.pass(cursor.Key)
			break
		}
		if p.keys == 2*smallPage { // a filter is turning most of them away
			transport.Linger(ctx)
		}
		if p.stint.Over(ctx) {
			p.pass(cursor.Key)
			return false, cursor.Err()
		}
	}
	if err := cursor.Err(); err != nil {
		return false, err
	}
	return true, p.reducer.Finish(emit)
}

// pass takes all up to a key off the span, and returns the bound that has moved.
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
