package exec

import (
	"slices"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/table/pushdown"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A scanner is the operator of a plan.Scan. Its arrays let a point read run without allocating.
type scanner struct {
	x       *Execution
	request table.Scan
	rows    table.Rows
	ranges  [1]table.Range
	key     [2]datum.Datum
	// late is a filter that the gateway applies, because a part that reads no row has failed. As in
	// PostgreSQL, that is an error only if its value is needed for some row.
	late  *expr.Expr
	empty bool // such a part has failed, and another rejects every row

	node  *plan.Scan // nil if its work is not watched
	spent float64
	tally *tally

	zone *time.Location // under which its filter was folded

	sequential bool // as EXPLAIN has it
	onlyLocks  bool // see table.Locking
}

func (s *scanner) close() { s.rows.Close() }

// newScanner turns a node into a request, with this execution's parameters.
func (x *Execution) newScanner(node *plan.Scan, limit int64) (s *scanner, err error) {
	s = &x.firstScanner
	if s.x != nil {
		s = new(scanner)
	}
	s.x, s.request = x, table.Scan{
		Table: node.Table, Index: node.Index, Columns: node.Columns,
		Ordered: node.Ordered, Reverse: node.Reverse, Whole: node.Whole, Limit: limit,
	}
	if node.LockedLater {
		s.request.LaterLock = &table.Locking{Mode: node.Mode, Wait: node.Wait}
	}
	if s != &x.firstScanner {
		x.own(s)
	}
	s.countScan(node)
	s.zone = x.Env.Zone
	if node.Expected > 0 {
		s.node = node
	}
	if s.request.Ranges, err = node.AppendRanges(s.ranges[:0], s.key[:0], &x.Env); err != nil {
		s.request.Ranges = []table.Range{{}}
		return s, s.putOff(node, err, !node.Ordered) // the order may rest on the ranges
	}
	if err := x.reserveKeys(s.request.Ranges); err != nil {
		return nil, err
	}
	early := node.Filter
	if x.mayWriteInSubquery(early) {
		s.filterLate(node)
		if node.Search == nil {
			return s, nil
		}
		early = expr.NewAnd(slices.DeleteFunc(slices.Clone(early.Conjuncts()), func(e *expr.Expr) bool {
			return x.mayWriteInSubquery(e) && !slices.ContainsFunc(node.Search.Conditions, e.Equal)
		})...)
	}
	if s.request.Filter, err = early.Fold(&x.Env); err != nil {
		return s, s.putOff(node, err, true)
	}
	if x.top().IsCursor && node.Search == nil && s.request.Filter.HasFixedZone() { // each FETCH has its own zone
		s.filterLate(node)
		s.request.Filter = expr.NewAnd(slices.DeleteFunc(slices.Clone(s.request.Filter.Conjuncts()), func(e *expr.Expr) bool {
			return e.HasFixedZone() || e.MayFail()
		})...)
	}
	if filter := s.request.Filter; filter != nil && filter.Op == expr.Const {
		s.request.Filter = nil
		if !filter.Value.Bool() {
			s.request.Ranges = nil
		}
	}
	if node.Search == nil {
		return s, nil
	}
	s.request.Search, err = node.Search.For(&x.Env, s.request.Filter)
	return s, err
}

// putOff handles a failure in what a scan computes before it reads. It does not count if another condition rejects
// all rows. If a subquery or an outer row has caused it, it counts only once a row needs the value.
func (s *scanner) putOff(node *plan.Scan, failure error, mayFilterLate bool) error {
	if !isCausedByValue(failure) || s.x.top().rehearses {
		return failure
	}
	s.request.Filter, s.node = nil, nil
	for _, conjunct := range node.Where.Conjuncts() {
		switch folded, err := conjunct.Fold(&s.x.Env); {
		case err != nil && !isCausedByValue(err):
			return err
		case err == nil && folded.Op == expr.Const && !folded.Value.Bool():
			s.request.Ranges, s.empty = nil, true
			return nil
		}
	}
	isOuter := func(e *expr.Expr) bool { return e.Op == expr.Param && e.Index >= len(s.x.top().plan.Parameters) }
	if !mayFilterLate || !logical.HasSubquery(node.Where) && !node.Where.Contains(isOuter) {
		return failure
	}
	s.filterLate(node)
	return nil
}

// filterLate has the gateway apply the scan's conditions to each row.
func (s *scanner) filterLate(node *plan.Scan) {
	columns := slices.Concat(node.Columns, node.Where.Columns())
	slices.Sort(columns)
	s.late, s.request.Columns, s.node = node.Where, slices.Compact(columns), nil
}

// mayWriteInSubquery reports whether to fold a filter could run a subquery that changes something, and that no row needs.
func (x *Execution) mayWriteInSubquery(filter *expr.Expr) bool {
	top := x.top().plan
	return top.HasEffects && filter.Contains(func(e *expr.Expr) bool { return e.Op == expr.Subquery && top.Subplans[e.Index].Of.Changes }) &&
		len(filter.Columns()) > 0
}

func isCausedByValue(err error) bool {
	return expr.IsDataError(err) || pgerr.Is(err, pgerr.CardinalityViolation)
}

// reserveKeys charges the long keys that ranges will be encoded as. Thousands of
// ranges can share one large value.
func (x *Execution) reserveKeys(ranges []table.Range) error {
	const shortKey = 256
	for i := range ranges {
		r, bytes := &ranges[i], 0
		for _, values := range [...][]datum.Datum{r.Equal, r.Low.Values, r.High.Values} {
			for _, value := range values {
				bytes += len(value.Text())
			}
		}
		if bytes <= shortKey {
			continue
		}
		copies := 3
		if bytes > codec.MaxKeyBytes { // each shard may be sent one
			copies += x.Shards
		}
		if err := x.Env.Reserve(copies * bytes); err != nil {
			return err
		}
	}
	return nil
}

func (x *Execution) scan(node *plan.Scan, want demand) (operator, error) {
	s, err := x.newScanner(node, want.rows)
	if err != nil {
		return nil, err
	}
	s.request.Certain = x.certain(want)
	if s.late != nil && !node.Locks {
		return filterRows(s, func(row []datum.Datum) (bool, error) { return s.late.Keeps(&x.Env, row) }), s.start(node, nil)
	}
	if node.Locks {
		s.onlyLocks = true
		return &lockingScan{scanner: s, want: want}, s.start(node, nil)
	}
	if want.top > 0 && node.SortedBy != nil {
		s.request.Top = x.topOf(node.SortedBy, want.top)
	}
	if node.Fallback != nil {
		return s.hedged(node, want), s.start(node, nil)
	}
	return s, s.start(node, nil)
}

// A lockingScan locks no more rows than will be taken from it.
type lockingScan struct {
	scanner *scanner
	want    demand
	taken   int64
}

func (l *lockingScan) next() ([]datum.Datum, error) {
	s := l.scanner
	s.rows.LockAtMost(s.x.lockable(l.want, l.taken))
	l.taken++
	for {
		row, err := s.nextRow()
		if row == nil || err != nil {
			return nil, err
		}
		if !s.x.Statement.IsRewritten(s.request.Table, row.Ref) {
			return row.Values, nil
		}
	}
}

// topOf returns what lets the shards keep back the rows that a sort would drop, or nil.
func (x *Execution) topOf(order []expr.SortKey, rows int64) *pushdown.Top {
	const maxRows, maxBytes = 1000, 8 << 10
	if rows > maxRows {
		return nil
	}
	top, bytes := &pushdown.Top{Rows: int(rows)}, 0
	for _, key := range order {
		folded, err := key.Expr.Fold(&x.Env)
		bytes += folded.Size()
		if err != nil || bytes > maxBytes { // the sort meets that error, if there is a row
			return nil
		}
		top.Order = append(top.Order, expr.SortKey{Expr: folded, Order: key.Order})
	}
	return top
}

// start opens the scan. If it locks rows, residual is the part of their condition
// that is not in the node.
func (s *scanner) start(node *plan.Scan, residual *expr.Expr) (err error) {
	if node.Locks {
		if s.request.Lock, err = s.locking(node, residual); err != nil {
			return err
		}
		s.request.Residual = s.request.Lock.Residual
	}
	return s.rows.Open(s.x.Statement, &s.request)
}

func (s *scanner) locking(node *plan.Scan, residual *expr.Expr) (*table.Locking, error) {
	x, where := s.x, node.Where
	if s.late != nil || s.empty {
		where, residual = nil, expr.NewAnd(where, residual)
	}
	recheck, err := where.Fold(&x.Env)
	locking := &table.Locking{Mode: node.Mode, Wait: node.Wait, Recheck: recheck, SkipsWritten: true, OnlyLocks: s.onlyLocks}
	locking.ReadsAll = !x.onlyWrites(node) && readsAll(node.Table, func(column int) bool { return slices.Contains(node.Columns, column) })
	if residual != nil {
		locking.Residual = func(row []datum.Datum) (bool, error) { return residual.Keeps(&x.Env, row) }
	}
	return locking, err
}

func (s *scanner) nextRow() (*table.Row, error) {
	if s.zone != s.x.Env.Zone {
		if err := s.followZone(); err != nil {
			return nil, err
		}
	}
	row, err := s.readRow()
	if lock := s.request.Lock; lock != nil && lock.ReadsAll && row != nil && err == nil {
		err = s.x.checkWhole(s.request.Table, row.Ref)
	}
	return row, err
}

// followZone fails if the session's zone has changed, and the filter depends on it. The shards have judged rows ahead under the old zone.
func (s *scanner) followZone() error {
	if s.zone.String() != s.x.Env.Zone.String() && s.request.Filter.HasFixedZone() {
		return pgerr.Unsupported("a change of TimeZone or DateStyle during a scan whose condition depends on it")
	}
	s.zone = s.x.Env.Zone
	return nil
}

func (s *scanner) readRow() (*table.Row, error) {
	if row, err := s.rows.NextAtHand(s.x.Env.Context); row != nil || err != nil {
		return row, err
	}
	defer s.countRows(s.x.Statement.Work())
	if s.node != nil {
		defer s.charge(s.x.work())
	}
	return s.rows.Next(s.x.Env.Context)
}

// skip is table.Rows.Skip.
func (s *scanner) skip(rows int64) (int64, error) {
	if err := s.followZone(); err != nil {
		return 0, err
	}
	defer s.countRows(s.x.Statement.Work())
	if s.node != nil {
		defer s.charge(s.x.work())
	}
	return s.rows.Skip(s.x.Env.Context, rows)
}

func (s *scanner) next() ([]datum.Datum, error) {
	row, err := s.nextRow()
	if row == nil || err != nil {
		return nil, err
	}
	return row.Values, nil
}
