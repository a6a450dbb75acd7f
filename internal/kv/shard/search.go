package shard

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/postings"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// searchPage is readPage for a scan with a Search.
func (l *leader) searchPage(ctx context.Context, at base.Timestamp, scan *shardapi.Scan, answer *shardapi.Answer[shardapi.Page]) error {
	spans := append([]shardapi.Span{scan.Span()}, scan.Search.Spans()...)
	if err := l.admitRead(ctx, at, spans); err != nil {
		return err
	}
	indexes := spans[:1:1]
	for _, span := range spans {
		if !slices.ContainsFunc(indexes, func(s shardapi.Span) bool { return s.Index == span.Index }) {
			indexes = append(indexes, span)
			l.countRead(span.Index, at)
		}
	}
	s := &search{machine: l.machine, at: at, indexes: indexes, page: pageWriter{scanReader: new(scanReader), answer: answer, scan: scan, reducer: everything{}}}
	err := l.runUnlocking(func() error { return s.run(ctx) })
	if errors.Is(err, errNotLeader) { // the pushdown has wrapped it
		return errNotLeader
	}
	return err
}

// A search fills one page. The page's Reader fetches rows, and another reads the entries, so that each moves only a little at a time.
type search struct {
	machine *machine
	at      base.Timestamp
	indexes []shardapi.Span // one of each index that it reads
	page    pageWriter
	entries *store.Reader
	matcher *postings.Matcher
}

func (s *search) run(ctx context.Context) (err error) {
	p := &s.page
	if len(p.scan.Pushdown) > 0 {
		p.reducer, err = s.machine.host.pushdowns.Reducer(ctx, p.scan.Pushdown, func() error {
			s.closeReaders()
			return s.machine.yieldWithinEntry(ctx, p)
		})
		if err != nil {
			return err
		}
		defer p.reducer.Close()
	}
	defer s.closeReaders()
	if err := s.openReaders(ctx); err != nil {
		return err
	}
	s.matcher, err = postings.NewMatcher(&p.scan.Search.Query, s, postings.Rows{Index: p.scan.Index, Start: p.scan.Start, End: p.scan.End}, p.scan.Reverse)
	emit := p.add
	for full := false; err == nil && !full && !s.matcher.Done(); {
		full, err = s.step(ctx, emit)
	}
	if err != nil {
		return err
	}
	p.answer.Found.Resume = s.matcher.Resume()
	if p.scan.Count {
		p.answer.Found.Examined = p.keys
	}
	return p.reducer.Finish(emit)
}

// maxEntriesPerSearch bounds the work of a page that finds few rows, to about ten milliseconds.
const maxEntriesPerSearch = 4 * maxKeysPerPage

func (s *search) step(ctx context.Context, emit func(shardapi.Entry)) (full bool, _ error) {
	p := &s.page
	if p.reader == nil || p.timeSlice.Expired(ctx) || p.reader.TurnIsOver() {
		s.closeReaders()
		if err := p.timeSlice.Wait(ctx); err != nil {
			return false, err
		}
		if err := s.openReaders(ctx); err != nil {
			return false, err
		}
	}
	key, err := s.matcher.Step()
	if key != nil && err == nil {
		err = s.addRow(key, emit)
	}
	return s.matcher.Examined >= maxEntriesPerSearch || p.keys >= limitTo(p.scan.MaxExamined, maxKeysPerPage) ||
		len(p.answer.Found.Entries) >= limitTo(p.scan.MaxEntries, maxKeysPerPage) || p.size >= limitTo(p.scan.MaxBytes, maxReplyBytes), err
}

func (s *search) addRow(key []byte, emit func(shardapi.Entry)) error {
	p, e := &s.page, shardapi.Entry{Key: key, Time: s.at}
	p.keys++
	if !p.scan.Search.KeysOnly {
		row, err := p.reader.Get(p.scan.Index, key, s.at)
		if err != nil {
			return err
		} else if !row.Live {
			return pgerr.New(pgerr.IndexCorrupted, "an inverted index has an entry without a row").WithDetail("The row's key is %x on shard %d, at %d.", key, s.machine.id, s.at)
		}
		p.copied = append(p.copied[:0], row.Value...) // a pushdown may close the reader
		e.Value, e.Time, p.answer.Seen = p.copied, row.Time, max(p.answer.Seen, row.Time)
	}
	return p.reducer.Add(e, emit)
}

// Read implements postings.Source.
func (s *search) Read(index base.IndexID, start, end []byte, reverse bool, limit int, visit func(key []byte, live bool)) error {
	cursor := s.entries.Scan(index, start, end, s.at, reverse)
	for ; limit > 0 && cursor.Step(); limit-- {
		s.page.answer.Seen = max(s.page.answer.Seen, cursor.Time)
		visit(cursor.Key, cursor.Live)
	}
	return cursor.Err()
}

func (s *search) openReaders(ctx context.Context) (err error) {
	m := s.machine
	if s.page.reader, err = m.host.store.AwaitReader(ctx, m.id, store.BlocksPerScan); err != nil {
		return err
	}
	if s.entries, err = m.host.store.NewReader(m.id); err != nil {
		return err
	}
	return m.checkReadable(m.current(), s.at, s.indexes)
}

func (s *search) closeReaders() {
	s.page.closeReader()
	if s.entries != nil {
		s.entries.Close()
		s.entries = nil
	}
}
