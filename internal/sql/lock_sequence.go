package sql

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/value/expr"
)

// A sequence is locked like a table (lock_table.go), under the id of its counter, which no table has. A draw is a write.

// lockCounters follows DDL in a block. ALTER SEQUENCE makes a lock due. A block that replaces a counter
// locks it at once, since the new one would repeat the values that others drew until the commit. If a lock is due on a table that
// draws from it, the block takes all its locks: an insert would hold that table while it waited, and deadlock with later work on rows.
func (s *Session) lockCounters(ctx context.Context, tree *pg.Node) error {
	if tree.GetAlterSeqStmt() == nil && tree.GetAlterTableStmt() == nil {
		return nil
	}
	schema, err := s.planner.schema(ctx)
	if err != nil {
		return err
	}
	counters := schema.ReplacedCounters()
	replaces := len(counters) > 0
	if alter := tree.GetAlterSeqStmt(); alter != nil {
		found, ok := schema.Sequence(s.settings.Planner.Find(schema, alter.Sequence))
		if ok && !schema.IsTemporary(found.Record.Namespace) && schema.Published().HasCounter(found.ID) {
			counters = append(counters, found.ID)
		}
	}
	locks := &s.block.locks
	for _, id := range counters {
		if err := locks.Lock(ctx, tablelock.Lock{Table: catalog.TableID(id), Mode: tablelock.ShareRowExclusive, Kind: tablelock.Due}, s.settings.LockTimeout); err != nil {
			return err
		}
	}
	wasMixed := locks.phase == mixed
	if len(counters) == 0 || !replaces && !wasMixed {
		return nil
	}
	due, published := locks.Due(), schema.Published()
	if !wasMixed && !slices.ContainsFunc(due, func(l tablelock.Lock) bool { return drawsFrom(published, published.TableByID(l.Table), counters) }) {
		return s.takeLocks(ctx, slices.DeleteFunc(due, func(l tablelock.Lock) bool { return !slices.Contains(counters, catalog.SequenceID(l.Table)) }))
	}
	if err := s.takeDueLocks(ctx); err != nil || wasMixed {
		return err
	}
	return s.block.admitEarlierWrites(ctx)
}

// drawsFrom reports whether a default of a table, which may be nil, uses one of some counters.
func drawsFrom(schema *catalog.Schema, t *catalog.Table, counters []catalog.SequenceID) bool {
	isDraw := func(e *expr.Expr) bool {
		name, draws := catalog.DrawsFrom(e)
		if !draws {
			return false
		}
		found, ok := schema.Sequence(name)
		return ok && slices.Contains(counters, found.ID)
	}
	return t != nil && slices.ContainsFunc(t.Columns, func(c catalog.Column) bool {
		return c.Sequence != nil && slices.Contains(counters, c.Sequence.ID) || c.Default != nil && c.Default.Contains(isDraw)
	})
}

// lockToDraw returns the sequence to draw from. That is another if its counter has been replaced since the statement's schema.
func (v *variables) lockToDraw(ctx context.Context, schema *catalog.Schema, sequence *catalog.Sequence) (*catalog.Sequence, error) {
	locks := &v.block.locks
	before := locks.Savepoint()
	if !locks.TryWrite(catalog.TableID(sequence.ID)) {
		v.block.txn.NoteOutside()
		if err := locks.AwaitWrite(ctx, catalog.TableID(sequence.ID), v.settings.LockTimeout); err != nil {
			return nil, err
		}
	}
	if latest := v.block.engine.Leases.Latest(); locks.Savepoint() > before && latest.Version > schema.Version {
		if heir := latest.HeirOf(sequence.ID, schema.Published()); heir != nil {
			locks.RollbackTo(before) // so that the statement's next draw comes here too
			return v.lockToDraw(ctx, latest, heir)
		}
	}
	return sequence, nil
}
