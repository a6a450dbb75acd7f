package table

import (
	"context"
	"fmt"
	"slices"

	"ledgerline/internal/admission"
	"ledgerline/internal/catalog"
	"ledgerline/internal/datum"
	"ledgerline/internal/expr"
	"ledgerline/internal/store"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/txn"
)

// A Scan asks for rows of a table through one of its indexes. Its expressions
// may run on shards, so they must be folded, portable and not volatile.
type Scan struct {
	Table  *catalog.Table
	Index  *catalog.Index
	Ranges []Range // in any order, and may overlap; none means no rows

	Columns []int      // those that the caller reads; the others are undefined
	Filter  *expr.Expr // nil passes every row

	// Ordered asks for the index's order, which is that of its key columns and
	// then of the primary key. Reverse asks for the opposite.
	Ordered, Reverse bool

	// Limit, if not 0, is how many rows the caller expects to take. It sizes
	// pages and batches of locks, and does not end the scan.
	Limit int64

	Whole bool     // read all columns, and give each row a Ref
	Lock  *Locking // lock each row, and return its newest version; implies Whole
}

// A Row has one value for each column of its table.
type Row struct {
	Values []datum.Datum
	Ref    Ref
}

// A Ref names the version of a row that was read, to lock or write it.
type Ref struct{ entry txn.Entry }

// A source is one stage of a scan. next returns at most limit entries, and
// none only at the end. The slice, but not the bytes, may be reused afterwards.
type source interface {
	next(ctx context.Context, limit int) ([]txn.Entry, error)
}

// maxBatch bounds the entries that pass between two stages at once, and so the
// keys in one lookup or one request for locks.
const maxBatch = 1024

// take removes up to limit elements from the front of a queue.
func take[T any](queue *[]T, limit int) []T {
	n := min(limit, len(*queue))
	taken := (*queue)[:n]
	*queue = (*queue)[n:]
	return taken
}

// Rows is a scan in progress. It does nothing between calls, so it need not be
// closed.
type Rows struct {
	source source
	stint  *admission.Stint
	format *codec.Index // the index whose entries the source gives
	filter *expr.Expr   // what the source has left to apply
	wanted int64        // what is left of the Limit

	batch []txn.Entry
	row   Row

	// Room for all that a read by key needs, in a table of no more than so many columns.
	points pointSource
	values [16]datum.Datum
}

// Next returns the next row, or nil at the end. The Row and its slice of
// values are reused by the next call. The datums themselves stay valid.
func (r *Rows) Next(ctx context.Context) (_ *Row, err error) {
	for {
		if err := r.stint.Step(ctx); err != nil {
			return nil, err
		}
		if len(r.batch) == 0 {
			if r.batch, err = r.source.next(ctx, r.batchSize()); len(r.batch) == 0 {
				return nil, err
			}
		}
		e := take(&r.batch, 1)[0]
		if ok, err := matches(r.format, r.filter, e, r.row.Values); err != nil {
			return nil, err
		} else if ok {
			r.wanted--
			r.row.Ref = Ref{e}
			return &r.row, nil
		}
	}
}

func (r *Rows) batchSize() int {
	if r.wanted > 0 {
		return int(min(r.wanted, maxBatch))
	}
	return maxBatch
}

// matches reads an entry into row, and reports whether it passes the filter.
func matches(index *codec.Index, filter *expr.Expr, e txn.Entry, row []datum.Datum) (bool, error) {
	if err := index.Read(e.Key, e.Value, row); err != nil {
		return false, err
	}
	return filter.Holds(nil, row)
}

// A path is how a Scan will be carried out.
type path struct {
	*Scan
	table *codec.Table
	index *codec.Index

	byKey   bool           // every range is one primary key
	covered bool           // the index's entries hold all that is needed
	own     *bufferedTable // nil if the transaction has not written the table
}

func (s *Statement) choosePath(scan *Scan) (path, error) {
	p := path{Scan: scan, table: s.txn.db.compile(scan.Table)}
	if p.index = p.table.Index(scan.Index.ID); p.index == nil || !s.CanUse(p.index.Index) {
		return p, fmt.Errorf("table: index %q cannot be read at %d", scan.Index.Name, s.snapshot)
	}
	if err := s.checkHistory(scan.Table); err != nil {
		return p, err
	}
	s.txn.noteScan(scan.Table, scan.Index)
	if p.index.Primary {
		p.covered = true
		p.byKey = !slices.ContainsFunc(scan.Ranges, func(r Range) bool { return len(r.Equal) < len(p.index.Keys) })
	} else {
		p.covered = !p.whole() && p.index.Covers(scan.Columns) && p.index.Covers(scan.Filter.Columns())
	}
	if t := s.txn.buffer.find(p.table); t != nil && t.latest.rows > 0 {
		p.own = t
	}
	return p, nil
}

func (scan *Scan) whole() bool { return scan.Whole || scan.Lock != nil }

// Scan starts a scan, which must not change while it is in progress.
func (s *Statement) Scan(scan *Scan) (*Rows, error) {
	r := new(Rows)
	return r, r.Open(s, scan)
}

// Open is Statement.Scan, in a zero Rows that the caller has room for.
func (r *Rows) Open(s *Statement, scan *Scan) error {
	p, err := s.choosePath(scan)
	if err != nil {
		return err
	}
	r.stint, r.format, r.filter, r.wanted = &s.stint, p.index, scan.Filter, scan.Limit
	width := len(scan.Table.Columns)
	r.row.Values = slices.Grow(r.values[:0], width)[:width:width]
	if p.byKey {
		r.source = &r.points
		return r.points.init(s, p)
	}
	if r.source, r.filter, err = s.entries(p); err != nil {
		return err
	}
	if !p.covered && scan.Lock != nil && r.filter == nil && s.txn.isolation == txn.ReadCommitted {
		// The entries alone choose the rows, and each is used in its newest version.
		// So reading it first would only cost a round trip.
		r.source = &lockingLookup{lookupSource{statement: s, path: p, entries: r.source}}
		r.format, r.filter = p.table.Primary, scan.Lock.Recheck
		return nil
	}
	if !p.covered {
		r.source, r.format = &lookupSource{statement: s, path: p, entries: r.source}, p.table.Primary
	}
	if r.filter != nil && (!p.covered || scan.Lock != nil) {
		r.source, r.filter = &filterSource{input: r.source, stint: r.stint, format: r.format, filter: r.filter, row: slices.Clone(r.row.Values)}, nil
	}
	if scan.Lock != nil {
		r.source = &lockSource{locker: s.newLocker(p.table, *scan.Lock, scan.Ordered), rows: r.source}
	}
	return nil
}

// entries returns the source of the index's entries, and the part of the
// filter that it does not apply.
func (s *Statement) entries(p path) (source, *expr.Expr, error) {
	spans := s.txn.db.spans(p.index, p.Ranges)
	if p.own == nil {
		program, rest := p.pushDown()
		return s.newMergeSource(p, spans, program), rest, nil
	}
	// Shards are sent no work. They would do it on rows that the transaction
	// has replaced, and a filter can fail on those.
	entries, err := s.newOverlaySource(s.newMergeSource(p, spans, nil), p.own, p.index, spans, p.Reverse)
	return entries, p.Filter, err
}

// A filterSource applies a filter ahead of a stage that is costly for each row.
// When rows are rejected it reads further ahead, to save round trips.
type filterSource struct {
	input  source
	stint  *admission.Stint
	format *codec.Index
	filter *expr.Expr

	row    []datum.Datum
	passed []txn.Entry
	ahead  int
}

func (f *filterSource) next(ctx context.Context, limit int) ([]txn.Entry, error) {
	for len(f.passed) == 0 {
		batch, err := f.input.next(ctx, max(limit, f.ahead))
		if len(batch) == 0 {
			return nil, err
		}
		for _, e := range batch {
			if err := f.stint.Step(ctx); err != nil {
				return nil, err
			}
			if ok, err := matches(f.format, f.filter, e, f.row); err != nil {
				return nil, err
			} else if ok {
				f.passed = append(f.passed, e)
			}
		}
		if len(f.passed) < len(batch) {
			f.ahead = min(growth*len(batch), maxBatch)
		}
	}
	return take(&f.passed, limit), nil
}

// Access describes how a scan reads, for EXPLAIN.
type Access struct {
	Shards    int  // how many are asked for the index's entries
	IndexOnly bool // a secondary index answers without the table
}

// Explain says how a scan would read.
func (s *Statement) Explain(scan *Scan) Access {
	p, err := s.choosePath(scan)
	if err != nil {
		return Access{}
	}
	access := Access{IndexOnly: p.covered && !p.index.Primary}
	var shards []store.ShardID
	for _, span := range s.txn.db.spans(p.index, scan.Ranges) {
		if span.shards == nil {
			access.Shards = s.txn.db.Shards()
			return access
		}
		shards = append(shards, span.shards...)
	}
	access.Shards = len(distinctShards(shards))
	return access
}
