package table

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/table/codec"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A unique index that calls a Former function (see package expr) has its entries under the former values. It
// enforces the corrected ones too for as long as no row is misplaced, which is to say that the two differ for it.
// So a write that would misplace a row is refused, and so is any new value while the table has such a row.

// Version returns the cluster's format version.
func (s *Statement) Version() wire.Version { return s.txn.db.clusterVersion() }

// misplaced returns the condition that a row is misplaced in an index that enforces uniqueness, or nil if none can be.
func misplaced(index *catalog.Index, version wire.Version) *expr.Expr {
	if !index.Unique || !index.Published || !index.State.Reads() || index.ForTarget {
		return nil
	}
	differs := func(e *expr.Expr) *expr.Expr {
		if revised := e.Revised(version); revised != e && !revised.Equal(e) {
			return &expr.Expr{Op: expr.Distinct, Type: datum.Bool.Type(), Args: []*expr.Expr{e, revised}}
		}
		return nil
	}
	var keys *expr.Expr
	for _, key := range index.Keys {
		if d := differs(key.Expr); d != nil {
			keys = expr.NewOr(keys, d)
		}
	}
	if index.Predicate == nil || keys == nil && differs(index.Predicate) == nil {
		return keys
	}
	yes, no := expr.NewConst(datum.NewBool(true), datum.Bool.Type()), expr.NewConst(datum.NewBool(false), datum.Bool.Type())
	inside := &expr.Expr{Op: expr.Coalesce, Type: no.Type, Args: []*expr.Expr{index.Predicate, no}}
	return &expr.Expr{Op: expr.Case, Type: no.Type, Args: []*expr.Expr{cmp.Or(differs(inside), no), yes, inside, cmp.Or(keys, no), no}}
}

func errFormerValues(index *catalog.Index) error {
	return pgerr.New(pgerr.NotInPrerequisiteState, "unique index %q cannot judge this row, because it has the former values of a function that has been corrected", index.Name).
		WithHint("Rebuild it with REINDEX.")
}

// checkFormerValues refuses the statement's writes if an index of Former functions could miss a duplicate among them.
func (s *Statement) checkFormerValues(ctx context.Context) error {
	version := s.Version()
	s.txn.firstVersion = cmp.Or(s.txn.firstVersion, version)
	for _, buffered := range s.txn.buffer.tables {
		table := s.schema.TableByID(buffered.ID)
		for i := 0; table != nil && i < len(table.Indexes); i++ {
			if misplaced(table.Indexes[i], version) == nil {
				continue
			}
			if safe, err := s.isSafeIn(ctx, s.txn.db.compile(table), table.Indexes[i], version); err != nil {
				return err
			} else if !safe { // a plain duplicate gets its usual error
				return cmp.Or(s.checkUnique(ctx, s.start), errFormerValues(table.Indexes[i]))
			}
		}
	}
	return nil
}

// isSafeIn reports whether an index can judge all that the statement has written to its table.
func (s *Statement) isSafeIn(ctx context.Context, table *codec.Table, index *catalog.Index, version wire.Version) (bool, error) {
	b, condition, takesValue := &s.txn.buffer, misplaced(index, version), false
	row, old := make([]datum.Datum, len(table.Columns)), make([]datum.Datum, len(table.Columns))
	for i := s.start; i < b.writes.len; i++ {
		w := b.writes.at(i)
		if w.row == nil || w.superseded || w.table.ID != table.ID {
			continue
		}
		before := w.base
		if earlier := s.ownWrite(w.table, w.key); earlier != nil {
			before = earlier.row
		}
		if err := table.Decode(w.row, row); err != nil {
			return false, err
		}
		if before != nil && table.Decode(before, old) == nil && sameAt(index.Columns(), row, old) {
			continue
		}
		if is, err := s.holdsForAny(condition, row); is || err != nil {
			return false, err
		}
		value, err := b.newUniqueValue(w, table.Index(index.ID), nil)
		if err != nil {
			return false, err
		}
		takesValue = takesValue || value != nil
	}
	// From wire.V5 on every node refuses to misplace a row. Before that, what a search finds would not last.
	if !takesValue || version < wire.V5 {
		return true, nil
	}
	return s.hasNoneMisplaced(ctx, index, condition)
}

func sameAt(slots []int, a, b []datum.Datum) bool {
	return !slices.ContainsFunc(slots, func(slot int) bool {
		return !bytes.Equal(datum.AppendValues(nil, a[slot:slot+1]), datum.AppendValues(nil, b[slot:slot+1]))
	})
}

func (s *Statement) holdsForAny(condition *expr.Expr, rows ...[]datum.Datum) (holds bool, err error) {
	if env := s.env(); env != nil {
		defer env.ReleaseTo(env.Held())
	}
	for i := 0; i < len(rows) && !holds && err == nil; i++ {
		holds, err = condition.Holds(s.env(), rows[i])
	}
	return holds, err
}

// checkSameValue refuses to let ON CONFLICT take two rows for duplicates that may be so only by the former values.
func (s *Statement) checkSameValue(index *catalog.Index, a, b []datum.Datum) error {
	condition := misplaced(index, s.Version())
	if condition == nil || sameAt(condition.Columns(), a, b) {
		return nil
	}
	if is, err := s.holdsForAny(condition, a, b); !is {
		return err
	}
	return errFormerValues(index)
}

// A misplacedSearch is a node's search of one index for misplaced rows.
type misplacedSearch struct {
	turn      chan struct{}
	left      []span // what an interrupted scan has yet to read, or nil for all
	marked    bool   // it has called gate.Gate.MarkSearched
	foundNone bool
}

// hasNoneMisplaced scans the committed rows, until it once has found none. It goes on from where
// the last statement was interrupted, or a statement_timeout could keep every write from the table.
func (s *Statement) hasNoneMisplaced(ctx context.Context, index *catalog.Index, condition *expr.Expr) (bool, error) {
	db := s.txn.db
	stored, _ := db.searches.LoadOrStore(index.ID, &misplacedSearch{turn: make(chan struct{}, 1)})
	search := stored.(*misplacedSearch)
	select {
	case search.turn <- struct{}{}:
		defer func() { <-search.turn }()
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
	if search.foundNone {
		return true, nil
	}
	if !search.marked {
		err := db.gate(index.ID).MarkSearched(ctx)
		if _, refused := errors.AsType[*txn.Refusal](err); refused || pgerr.Is(err, pgerr.CompletionUnknown) {
			return false, errCorrectedMeanwhile(index) // the statement itself has committed nothing
		} else if err != nil {
			return false, err
		}
		search.marked = true
	}
	t := db.Begin(txn.ReadCommitted, true)
	defer t.Rollback()
	present, err := t.Statement(ctx)
	if err != nil {
		return false, err
	}
	table, _ := present.schema.IndexByID(index.ID)
	if table == nil { // it has been dropped, or is the transaction's own
		return true, nil
	}
	t.buffer.env = s.env()
	filter, err := condition.Fold(s.env())
	if err != nil {
		return false, err
	}
	rows, err := present.Scan(&Scan{Table: table, Index: table.Primary(), Ranges: []Range{{}}, Columns: filter.Columns(), Filter: filter})
	if err != nil {
		return false, err
	}
	if search.left != nil {
		rows.stored.spans = slices.Clone(search.left)
	}
	row, err := rows.Next(ctx)
	if err != nil && rows.stored.given == 0 {
		if left, ok := rows.stored.unread(); ok {
			search.left = left
		}
	}
	search.foundNone = row == nil && err == nil
	return search.foundNone, err
}

// checkVersion fails a transaction that may have misplaced a row before the cluster's version rose.
func (t *Txn) checkVersion() error {
	version := t.db.clusterVersion()
	if t.firstVersion == 0 || t.firstVersion == version {
		return nil
	}
	for _, table := range t.buffer.tables {
		for _, index := range table.Indexes {
			if misplaced(index, version) != nil && index.RevisedBetween(t.firstVersion, version) {
				return errCorrectedMeanwhile(index)
			}
		}
	}
	return nil
}

func errCorrectedMeanwhile(index *catalog.Index) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: an upgrade has corrected a function of index %q", index.Name)
}

// precedeSearches makes a commit come before every search of an index in which its statements may have misplaced
// a row. They may have if their node had yet to learn of the version, or of the index's publication.
func (d *derivation) precedeSearches(buffered *bufferedTable, table *codec.Table) {
	if d.firstVersion == 0 { // a job's writes, which change no key of an index
		return
	}
	for _, index := range table.Table.Indexes {
		dropping := index.Published && index.State < catalog.Backfilled // no statement judges rows for it any more
		if !index.Unique || dropping || !index.RevisedBetween(wire.Oldest, wire.Newest) {
			continue
		}
		known := buffered.Index(index.ID)
		if known == nil || misplaced(known.Index, wire.Newest) == nil || index.RevisedBetween(d.firstVersion, wire.Newest) {
			d.batch.Writes = append(d.batch.Writes, d.db.gate(index.ID).RequireUnsearched())
		}
	}
}
