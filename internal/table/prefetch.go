package table

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/table/codec"
)

// A query that runs once for each of many rows would make a round trip for each. So its runs are first rehearsed: each
// stops at its first read, which is only noted. One call then makes all those reads, and the real runs find their answers here.
// A statement reads at one snapshot, so an answer is the same whenever it was fetched. A missing one only costs its round trip.

const (
	// A prefetched page is short. A scan that needs more goes on by itself.
	prefetchPageBytes, prefetchExamined = 2 << 10, 256
	// maxPrefetchBytes bounds the pages of a Prefetch, and likewise its rows.
	maxPrefetchBytes = 2 << 20
	maxPrefetchPages = maxPrefetchBytes / (2 * prefetchPageBytes)
)

// ErrRehearsed ends a rehearsal at its first read.
var ErrRehearsed = errors.New("table: the read has been noted for a prefetch")

// A Prefetch is the first reads of a batch of scans. It must be closed.
type Prefetch struct {
	statement *Statement
	scans     []txn.Scan
	lookups   []lookupPath // for each of those
	keys      []txn.Key

	pages map[pageName]txn.Page
	rows  map[keyName]txn.Entry
	wide  wideRows
}

// A lookupPath leads from entries to their rows. It is zero if those are not needed.
type lookupPath struct {
	table *codec.Table
	index *codec.Index
}

// A pageName has all that decides which entries a page begins with.
type pageName struct {
	shard                base.ShardID
	index                base.IndexID
	reverse              bool
	start, end, pushdown string
}

func nameOfPage(s *txn.Scan) pageName {
	return pageName{s.Shard, s.Index, s.Reverse, string(s.Start), string(s.End), string(s.Pushdown)}
}

// NewPrefetch returns nil under SERIALIZABLE, where a needless read could fail the transaction.
func (s *Statement) NewPrefetch() *Prefetch {
	if s.txn.isolation == txn.Serializable {
		return nil
	}
	p := &Prefetch{statement: s, wide: wideRows{txn: s.txn}}
	s.prefetches = append(s.prefetches, p)
	return p
}

// Close gives back what no scan has taken. p may be nil.
func (p *Prefetch) Close() {
	if p != nil {
		p.wide.release()
		p.statement.prefetches = slices.DeleteFunc(p.statement.prefetches, func(other *Prefetch) bool { return other == p })
	}
}

// Rehearse calls run, which must lock nothing. It reports whether there is room for another.
func (p *Prefetch) Rehearse(run func()) bool {
	s, work := p.statement, p.statement.work
	s.rehearsal = p
	defer func() { s.rehearsal, s.work = nil, work }()
	run()
	return len(p.scans) < maxPrefetchPages && len(p.keys) < maxBatch
}

// Rehearses reports whether a call of Rehearse is under way.
func (s *Statement) Rehearses() bool { return s.rehearsal != nil }

func (p *Prefetch) noteScans(requests []txn.Scan, lookup lookupPath) error {
	if len(requests) > 1 { // most of their entries may lose in the merge
		lookup = lookupPath{}
	}
	for _, r := range requests {
		r.MaxBytes, r.Ceiling = prefetchPageBytes, 2*prefetchPageBytes
		r.SkipsOverdue = false // the page may go to another scan
		if r.Count {
			r.MaxExamined = prefetchExamined
		}
		if r.Search == nil && len(r.Start)+len(r.End)+len(r.Pushdown) <= prefetchPageBytes {
			p.scans, p.lookups = append(p.scans, r), append(p.lookups, lookup)
		}
	}
	return ErrRehearsed
}

func (p *Prefetch) noteKeys(keys []txn.Key) error {
	for _, key := range keys {
		key.Bytes = slices.Clone(key.Bytes) // they may lie in the rehearsal's Rows
		p.keys = append(p.keys, key)
	}
	return ErrRehearsed
}

// Fetch makes the reads that were noted, and those of the rows that their entries lead to. It reports whether it has
// anything. An error is left for a real run to meet, since none may come to that read.
func (p *Prefetch) Fetch(ctx context.Context) bool {
	s, bytes := p.statement, 0
	ctx = txn.SkippingOverdue(ctx) // only a real run knows whether to wait for such a commit
	if !p.wide.tryResize(len(p.scans) * 2 * prefetchPageBytes) {
		return false
	}
	if len(p.scans) > 0 {
		s.work.Calls++
		pages, err := s.reads().Scan(ctx, p.scans)
		if err != nil {
			return false
		}
		p.pages = make(map[pageName]txn.Page, len(pages))
		for i, page := range pages {
			if page.Withheld == 0 {
				p.pages[nameOfPage(&p.scans[i])], bytes = page, bytes+page.Size()
				p.noteRowsOf(page, p.lookups[i])
			}
		}
	}
	p.wide.tryResize(bytes)
	if len(p.keys) > 0 {
		s.work.Calls++
		rows, err := s.reads().GetWithin(ctx, nil, p.keys, maxPrefetchBytes)
		if err != nil || !p.wide.tryResize(bytes+(&txn.Page{Entries: rows}).Size()) {
			return false
		}
		p.rows = make(map[keyName]txn.Entry, len(rows))
		for i, row := range rows {
			p.rows[keyName{p.keys[i].Index, string(row.Key)}] = row
		}
	}
	return len(p.pages)+len(p.rows) > 0
}

func (p *Prefetch) noteRowsOf(page txn.Page, lookup lookupPath) {
	if lookup.index == nil || len(p.keys)+len(page.Entries) > 4*maxBatch {
		return
	}
	for _, e := range page.Entries {
		if key, err := p.statement.txn.db.locateRow(lookup.table, lookup.index, e.Key); err == nil {
			p.keys = append(p.keys, key)
		}
	}
}

// prefetchedPages returns the pages of a round, if one Prefetch has them all.
func (s *Statement) prefetchedPages(requests []txn.Scan) (pages []txn.Page) {
	for _, p := range s.prefetches {
		for i := range requests {
			if page, ok := p.pages[nameOfPage(&requests[i])]; ok && requests[i].Search == nil {
				page.Entries = slices.Clone(page.Entries) // the later stages of a scan change them in place
				pages = append(pages, page)
			}
		}
		if len(pages) == len(requests) {
			s.work.Calls--
			return pages
		}
		pages = nil
	}
	return nil
}

// appendPrefetched appends the rows of some keys, if one Prefetch has them all.
func (s *Statement) appendPrefetched(dst []txn.Entry, keys []txn.Key) (_ []txn.Entry, ok bool) {
	for _, p := range s.prefetches {
		rows := dst
		for _, key := range keys {
			if row, ok := p.rows[keyName{key.Index, string(key.Bytes)}]; ok {
				rows = append(rows, row)
			}
		}
		if len(rows) == len(dst)+len(keys) {
			s.work.Calls--
			return rows, true
		}
	}
	return dst, false
}
