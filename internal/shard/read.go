package shard

import (
	"bytes"
	"context"
	"errors"

	"ledgerline/internal/admission"
	"ledgerline/internal/clock"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
)

const (
	// maxReplyBytes is about the most that one shard returns to one request.
	maxReplyBytes = 1 << 20
	// maxKeysPerPage bounds the work of a page that a filter leaves empty, to
	// about ten milliseconds.
	maxKeysPerPage = 32 << 10
	// keysPerYield take under a millisecond.
	keysPerYield = 2 << 10
	// arenaBytes is the most that a page allocates at a time for small entries.
	arenaBytes = 32 << 10
)

// read answers one shard's part of a ReadRequest.
func (l *leader) read(ctx context.Context, at clock.Timestamp, part *ReadPart, reply *ReadPartReply) error {
	if err := l.admitRead(ctx, at, part.Spans); err != nil {
		return err
	}
	l.countRead(part.Spans[0].Index, at)
	if part.Paging != nil {
		return l.unlocked(func() error { return l.scan(ctx, at, part, reply) })
	}
	var few [4]lookup
	found, err := l.get(part.Spans, at, few[:0])
	reply.Entries = make([]Entry, len(found))
	for i, f := range found {
		if reply.Seen = max(reply.Seen, f.Time); f.Live {
			reply.Entries[i] = Entry{Value: f.Value, Time: f.Time} // the gateway knows the key
		}
	}
	return err
}

func (m *machine) scan(ctx context.Context, at clock.Timestamp, part *ReadPart, reply *ReadPartReply) error {
	reader, err := m.host.store.NewReader(m.id)
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := m.current().checkReadable(at, part.Spans); err != nil {
		return err
	}
	var reducer Reducer = everything{}
	if program := part.Paging.Program; len(program) > 0 {
		if reducer, err = m.host.programs.Reducer(program); err != nil {
			return err
		}
	}
	page := pageWriter{reply: reply}
	return page.scan(ctx, reader, part.Spans[0], at, part.Paging, reducer)
}

// ErrRedirected reports that a read belongs on another replica, or here but later.
var ErrRedirected = errors.New("this node cannot serve the shard as its leader")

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
	if m.redirectFor(err).Needed {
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
	if err := l.awaitLease(ctx, at); err != nil {
		return err
	}
	l.high = max(l.high, at)
	return l.outwait(ctx, func(c *claim) bool { return c.couldCommitBy(at) && c.changes.overlapsAny(spans) })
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

// A pageWriter copies entries into a reply.
type pageWriter struct {
	reply *ReadPartReply
	size  int
	arena []byte
}

func (p *pageWriter) add(e Entry) {
	n := len(e.Key) + len(e.Value)
	if n > cap(p.arena)-len(p.arena) {
		p.arena = make([]byte, 0, max(n, min(2*p.size, arenaBytes)))
	}
	p.arena = append(append(p.arena, e.Key...), e.Value...)
	copied := p.arena[len(p.arena)-n : len(p.arena) : len(p.arena)]
	p.reply.Entries = append(p.reply.Entries, Entry{Key: copied[:len(e.Key):len(e.Key)], Value: copied[len(e.Key):], Time: e.Time})
	p.size += n + entryOverhead
}

func (p *pageWriter) scan(ctx context.Context, reader *store.Reader, span Span, at clock.Timestamp, paging *Paging, reducer Reducer) error {
	maxEntries, maxBytes := limitTo(paging.MaxEntries, maxKeysPerPage), limitTo(paging.MaxBytes, maxReplyBytes)
	emit := p.add
	cursor := reader.Scan(span.Index, span.Start, span.limit(), at, paging.Reverse)
	for keys := 1; cursor.Step(); keys++ {
		p.reply.Seen = max(p.reply.Seen, cursor.Time)
		if cursor.Live {
			if err := reducer.Add(Entry{Key: cursor.Key, Value: cursor.Value, Time: cursor.Time}, emit); err != nil {
				return err
			}
		}
		if keys == maxKeysPerPage || len(p.reply.Entries) >= maxEntries || p.size >= maxBytes {
			if p.reply.Resume = bytes.Clone(cursor.Key); !paging.Reverse {
				p.reply.Resume = append(p.reply.Resume, 0)
			}
			break
		}
		if keys%keysPerYield == 0 {
			if err := admission.Yield(ctx); err != nil {
				return err
			}
		}
	}
	if err := cursor.Err(); err != nil {
		return err
	}
	return reducer.Finish(emit)
}

// limitTo returns what was asked for, within a bound. Zero asks for the bound.
func limitTo(asked, bound int) int {
	if asked <= 0 {
		return bound
	}
	return min(asked, bound)
}
