package table

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/table/writeset"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A Scan asks for rows of a table through one of its indexes. Its expressions
// may run on shards, so they must be folded, portable and not volatile.
type Scan struct {
	Table  *catalog.Table
	Index  *catalog.Index
	Ranges []Range // in any order, and may overlap; none means no rows
	Search *Search // nil unless inverted indexes narrow it

	Columns []int      // those that the caller reads; the others are undefined
	Filter  *expr.Expr // nil passes every row

	// Ordered asks for the index's order, which is that of its key columns and
	// then of the primary key. Reverse asks for the opposite.
	Ordered, Reverse bool

	// Limit, if not 0, is how many rows the caller expects to take. It sizes
	// pages and batches of locks, and does not end the scan.
	Limit int64
	// Certain is how many rows the caller will take for sure, if there are so many. Those are read ahead.
	Certain int64
	// Top, if set, lets a scan that is not Ordered leave out rows that are not among the first in some order of Columns.
	Top *pushdown.Top

	Whole bool     // read all columns, and give each row a Ref
	Lock  *Locking // lock each row, and return its newest version; implies Whole
	// LaterLock says how the caller will lock the rows that it goes on to use, after a join or a sort. See overdue.go.
	LaterLock *Locking

	// Residual is the rest of the condition of a scan with a Lock. A row that
	// fails it is not locked.
	Residual Predicate
}

// A Row has one value for each column of its table.
type Row struct {
	Values []datum.Datum
	Ref    Ref
}

// A Ref names the version of a row that was read, to lock or write it.
type Ref struct{ entry txn.Entry }

// A source is one stage of a scan. next returns at most limit entries, and
// none only at the end or with an error. It never returns both entries and an error.
// The slice, but not the bytes, may be reused afterwards.
type source interface {
	next(ctx context.Context, limit int) ([]txn.Entry, error)
}

// maxBatch bounds the entries that pass between two stages at once, and so the
// keys in one lookup or one request for locks.
const maxBatch = 1024

// maxLockBatch is what that grows to in a long scan that locks its rows. A batch of locks goes to one shard after another.
const maxLockBatch = 8 * maxBatch

// take removes up to limit elements from the front of a queue.
func take[T any](queue *[]T, limit int) []T {
	n := min(limit, len(*queue))
	taken := (*queue)[:n]
	*queue = (*queue)[n:]
	return taken
}

// Rows is a scan in progress. Its transaction ends it, so it need not be
// closed, unless its statement goes on to start many more.
type Rows struct {
	stored       *mergeSource    // nil for a read by key
	lookup       *lookupSource   // nil if the entries have all that is needed
	locks        *lockSource     // nil unless rows are locked after they are read
	overlay      *overlaySource  // nil unless the transaction has written the table
	own          *writeset.Table // likewise, but also for a read by key
	source       source
	statement    *Statement
	table        *catalog.Table
	format       *codec.Index // the index whose entries the source gives
	filter       *expr.Expr   // what the source has left to apply
	limit, taken int64        // the scan's Limit, and the rows so far
	locksAhead   int          // see LockAtMost

	scan   *Scan
	begun  bool          // it has been asked for rows
	reader *codec.Reader // of only the columns that are needed; nil until the scan has proved long enough to pay for one

	batch []txn.Entry
	row   Row

	// Inline storage, so that a read by key from a narrow table allocates nothing more.
	points pointSource
	values [16]datum.Datum
}

// Next returns the next row, or nil at the end. The Row and its slice of
// values are reused by the next call. The datums themselves stay valid.
func (r *Rows) Next(ctx context.Context) (*Row, error) {
	for {
		row, err := r.NextAtHand(ctx)
		if row != nil || err != nil {
			return row, err
		}
		r.batch, err = r.read(ctx, r.source, min(r.batchSize(), cmp.Or(r.locksAhead, maxBatch)))
		if len(r.batch) == 0 {
			return nil, err
		}
	}
}

// read returns the next entries of one of the scan's stages.
func (r *Rows) read(ctx context.Context, stage source, limit int) ([]txn.Entry, error) {
	if err := cmp.Or(r.statement.timeSlice.Step(ctx), r.statement.txn.used.checkNotFollowed(r.table, r.statement.start)); err != nil {
		return nil, err
	}
	if !r.begun {
		r.begun = true
		r.statement.noteScanned(r.scan)
	}
	batch, err := stage.next(r.statement.beforeLaterLock(ctx, r.scan), limit)
	if err == nil {
		err = r.statement.confirmOwnRows(ctx)
	}
	if err == nil {
		err = r.statement.checkNewerConstraints(ctx, r.own, r.table)
	}
	if err != nil {
		return nil, err
	}
	return batch, nil
}

// Skip passes over the first rows of a scan, up to n, and returns how many. It decodes none, and if the entries of a
// secondary index alone choose the rows, it fetches none either. It passes over no row that it would have to lock or to filter.
func (r *Rows) Skip(ctx context.Context, n int64) (int64, error) {
	if r.begun || r.filter != nil || r.scan.Lock != nil {
		return 0, nil
	}
	stage := r.source
	if lookup, isLast := stage.(*lookupSource); isLast {
		stage = lookup.entries
	}
	for r.taken < n {
		batch, err := r.read(ctx, stage, int(min(n-r.taken, maxBatch)))
		if len(batch) == 0 {
			return r.taken, err
		}
		r.taken += int64(len(batch))
	}
	return n, nil
}

// NextAtHand is Next, but returns nil rather than add to the statement's Work.
func (r *Rows) NextAtHand(ctx context.Context) (*Row, error) {
	for len(r.batch) > 0 {
		if err := r.statement.timeSlice.Step(ctx); err != nil {
			return nil, err
		}
		e := &r.batch[0]
		r.batch = r.batch[1:]
		if ok, err := r.matches(e); err != nil {
			return nil, err
		} else if ok {
			r.taken++
			r.row.Ref.entry = *e
			return &r.row, nil
		}
	}
	return nil, nil
}

func (r *Rows) matches(e *txn.Entry) (bool, error) {
	longScan := int64(64)
	if invariant.Enabled { // so that small tests notice a caller that reads other columns
		longScan = 1
	}
	if r.reader == nil {
		if r.taken < longScan || r.scan.whole() {
			return matches(r.statement.env(), r.format, r.filter, *e, r.row.Values)
		}
		r.reader = r.format.Reader(append(r.filter.Columns(), r.scan.Columns...))
		clear(r.row.Values)
	}
	if err := r.reader.Read(e.Key, e.Value, r.row.Values); err != nil || r.filter == nil {
		return err == nil, err
	}
	return r.filter.Keeps(r.statement.env(), r.row.Values)
}

// LockAtMost bounds the rows that the next calls of Next lock at once. A row that is locked and
// then not taken would be kept from other transactions for no reason.
func (r *Rows) LockAtMost(rows int64) {
	r.locksAhead = int(min(rows, max(r.taken, maxBatch), maxLockBatch))
}

// Close gives back the memory of a scan that has not been read to its end.
func (r *Rows) Close() {
	if r.stored != nil {
		r.stored.releaseMemory()
	}
	if r.lookup != nil {
		r.lookup.wide.release()
	}
	if r.overlay != nil {
		r.overlay.release()
	}
	if r.locks != nil {
		r.locks.wide.release()
	}
	r.points.wide.release()
}

// Changed reports whether a row that the statement has locked was written after its snapshot.
func (s *Statement) Changed(ref Ref) bool { return ref.entry.Time > s.snapshot }

// batchSize is what is left of the limit. A scan that goes past that is likely to end soon, so it only doubles what it has taken.
func (r *Rows) batchSize() int {
	switch {
	case r.limit == 0:
		return maxLockBatch
	case r.taken < r.limit:
		return int(min(r.limit-r.taken, maxBatch))
	}
	return int(min(r.taken, maxBatch))
}

// matches reads an entry into row, and reports whether it passes the filter.
func matches(env *expr.Env, index *codec.Index, filter *expr.Expr, e txn.Entry, row []datum.Datum) (bool, error) {
	if err := index.Read(e.Key, e.Value, row); err != nil {
		return false, err
	}
	return filter.Keeps(env, row)
}

// A path is how a Scan will be carried out.
type path struct {
	*Scan
	table *codec.Table
	index *codec.Index

	byKey   bool             // every range is one primary key
	covered bool             // the index's entries hold all that is needed
	search  *shardapi.Search // what the shards are sent of the Search
	own     *writeset.Table  // nil if the transaction has not written the table
}

func (s *Statement) choosePath(scan *Scan) (path, error) {
	scan = s.atSnapshot(scan)
	p := path{Scan: scan, table: s.txn.db.compile(scan.Table)}
	p.index = p.table.Index(scan.Index.ID)
	if p.index == nil || !s.CanUse(p.index.Index) {
		return p, fmt.Errorf("table: index %q cannot be read at %d", scan.Index.Name, s.snapshot)
	}
	if err := cmp.Or(s.checkHistory(scan.Table), s.checkNested(scan.Table), s.txn.used.checkNotFollowed(scan.Table, s.start)); err != nil {
		return p, err
	}
	if s.reader == nil {
		s.txn.noteScan(s.schema, scan.Table, scan.Index)
		if !s.txn.autocommit {
			s.txn.used.noteRead(s.schema, scan.Table.ID, s.snapshot)
		}
	}
	if p.index.Primary {
		p.covered = true
		p.byKey = !slices.ContainsFunc(scan.Ranges, func(r Range) bool { return len(r.Equal) < len(p.index.Keys) })
	} else {
		p.covered = !p.whole() && p.index.Covers(scan.Columns) && p.index.Covers(scan.Filter.Columns())
	}
	if t := s.txn.buffer.Find(p.table); t != nil && t.Rows() > 0 {
		p.own = t
	}
	if scan.Search != nil && !p.byKey {
		err := s.narrow(&p)
		return p, err
	}
	return p, nil
}

func (scan *Scan) whole() bool { return scan.Whole || scan.Lock != nil }

// locksUnread reports whether a scan by key locks its row without reading it at
// the snapshot first. That is right only if the row's values play no part in
// choosing it. Nor may several keys be locked so: while the statement waits for
// one, a row could be inserted under another, and it would wait for that as well.
func (p *path) locksUnread() bool {
	return p.Lock.usesNewest() && p.Filter == nil && p.Residual == nil && len(p.Ranges) == 1
}

// ScanOnly makes the statement read only the entries with some hashes. It is for a statement that does nothing
// but scan one whole index, in a transaction that has written nothing.
func (s *Statement) ScanOnly(hashes hashspace.Range) { s.onlyHashes = &hashes }

// A hashFilter leaves out the entries whose hashes lie outside a range.
type hashFilter struct {
	input  source
	index  *codec.Index
	hashes hashspace.Range
}

func (f *hashFilter) next(ctx context.Context, limit int) (kept []txn.Entry, _ error) {
	for len(kept) == 0 {
		batch, err := f.input.next(ctx, limit)
		if len(batch) == 0 {
			return nil, err
		}
		kept = batch[:0]
		for _, e := range batch {
			if hash, err := f.index.Hash(e.Key); err != nil {
				return nil, err
			} else if f.hashes.Contains(hash) {
				kept = append(kept, e)
			}
		}
	}
	return kept, nil
}

// Scan starts a scan, which must not change while it is in progress.
func (s *Statement) Scan(scan *Scan) (*Rows, error) {
	r := new(Rows)
	return r, r.Open(s, scan)
}

// Open is Statement.Scan, into a zero Rows that the caller provides.
func (r *Rows) Open(s *Statement, scan *Scan) error {
	if s.dependent {
		return ErrDependent
	}
	if s.batch != nil && scan.Lock != nil && scan.Table.Primary().ID == s.batch.Task.Primary {
		return r.openBatch(s, scan)
	}
	p, err := s.choosePath(scan)
	if err != nil {
		return err
	}
	s.readSeveral, s.hasScanned = s.hasScanned || !p.byKey || len(scan.Ranges) > 1, true
	r.statement, r.table, r.format, r.filter, r.limit, r.own = s, scan.Table, p.index, scan.Filter, scan.Limit, p.own
	width := len(scan.Table.Columns)
	r.scan = scan
	r.row.Values = slices.Grow(r.values[:0], width)[:width:width]
	if p.byKey {
		r.source = &r.points
		err = r.points.init(s, p)
	} else {
		err = r.openEntries(p)
	}
	if err != nil || p.byKey && p.locksUnread() {
		return err
	}
	filtered := r.filter != nil || scan.Residual != nil
	if !p.covered {
		// If the entries alone choose the rows, and each is used in its newest version,
		// reading a row before locking it would only cost a round trip.
		locking := scan.Lock.usesNewest() && !filtered && s.txn.isolation == txn.ReadCommitted
		r.lookup = &lookupSource{statement: s, path: p, entries: r.source, locking: locking, wide: wideRows{txn: s.txn}}
		r.source, r.format = r.lookup, p.table.Primary
		if locking {
			return nil
		}
	}
	if filtered && (!p.covered || scan.Lock != nil) {
		r.source = &filterSource{input: r.source, statement: s, format: r.format, filter: r.filter, residual: scan.Residual, row: slices.Clone(r.row.Values)}
		r.filter = nil
	}
	if scan.Lock != nil {
		r.locks = &lockSource{locker: locker{s, p.table, *scan.Lock, scan.Ordered}, rows: r.source, wide: wideRows{txn: s.txn}}
		r.source = r.locks
	}
	return nil
}

// openEntries sets the source of the index's entries, and the part of the
// filter that it does not apply.
func (r *Rows) openEntries(p path) (err error) {
	s := r.statement
	spans := s.txn.db.spans(p.index, p.Ranges)
	layout := s.txn.db.txns.Layout()
	if s.onlyHashes != nil {
		spans[0].shards = layout.Overlapping(*s.onlyHashes)
	}
	if p.own == nil {
		var pushdown []byte
		pushdown, r.filter = p.pushDown(s.maxPushdownBytes(p.Scan))
		r.stored = s.newMergeSource(p, spans, pushdown)
		r.stored.request.OnlyTrims = pushdown != nil && p.Filter == nil && p.Top == nil
		r.source = r.stored
		if only := s.onlyHashes; only != nil && layout.Range(spans[0].shards[0]) != *only {
			r.source = &hashFilter{r.stored, p.index, *only}
		}
		return nil
	}
	// Shards are sent no work. They would do it on rows that the transaction
	// has replaced, and a filter can fail on those.
	r.stored = s.newMergeSource(p, spans, nil)
	r.overlay, err = s.newOverlaySource(r.stored, p.own, p.index, spans, p.Reverse)
	r.source = r.overlay
	return err
}

// A filterSource applies a filter ahead of a stage that is costly for each row.
// When rows are rejected it reads further ahead, to save round trips.
type filterSource struct {
	input     source
	statement *Statement
	format    *codec.Index
	filter    *expr.Expr
	residual  Predicate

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
			if err := f.statement.timeSlice.Step(ctx); err != nil {
				return nil, err
			}
			ok, err := matches(f.statement.env(), f.format, f.filter, e, f.row)
			if ok {
				ok, err = f.residual.holds(f.row)
			}
			if err != nil {
				return nil, err
			}
			if ok {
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
	AtFirst   bool // more are asked if those do not have enough rows for the limit
	IndexOnly bool // a secondary index answers without the table
	Searches  bool // it uses its Search
}

// Explain says how a scan would read. It may read an occupancy record.
func (s *Statement) Explain(ctx context.Context, scan *Scan) (Access, error) {
	p, err := s.choosePath(scan)
	if err != nil {
		return Access{}, nil
	}
	access := Access{IndexOnly: p.covered && p.index != p.table.Primary, Searches: p.search != nil}
	var shards []base.ShardID
	m := s.newMergeSource(p, s.txn.db.spans(p.index, scan.Ranges), nil)
	for len(m.spans) > 0 && !access.AtFirst && len(shards) < s.txn.db.Shards() {
		if err := m.startWave(ctx); err != nil {
			return access, err
		}
		for _, stream := range m.streams {
			shards = append(shards, stream.shard)
		}
		shards, m.streams = distinctShards(shards), nil
		access.AtFirst = m.windower != nil && m.windower.limited && len(m.spans) > 0
	}
	access.Shards = len(shards)
	return access, nil
}
