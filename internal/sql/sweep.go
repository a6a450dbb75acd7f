package sql

import (
	"context"
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
	"ledgerline/internal/value/expr"
)

// sweepsOf says how a plan may be the next step of a migration, and so rely on the end of the transactions that wrote
// a table before it was altered (table/sweep.go). A write does so if it:
//
//   - scans a whole table that has been altered, or may copy a range of it;
//   - assigns a column that has been added or renamed, even in one row, as a client's loop would;
//   - assigns a column that has been altered otherwise, unless it names one row. That is what ordinary traffic goes on
//     doing while a column gets another type.
func sweepsOf(p *plan.Plan, published *catalog.Schema) (sweeps []table.Sweep) {
	if p.Writes == "" || p.Writes == plan.LocksRows {
		return nil
	}
	add := func(id catalog.TableID, slot int, since uint64) {
		if sweep := (table.Sweep{Table: id, Slot: slot, Since: since}); since != 0 && !slices.Contains(sweeps, sweep) {
			sweeps = append(sweeps, sweep)
		}
	}
	var target *plan.Scan
	if modify, ok := withoutProjects(p.Root).(*plan.Modify); ok {
		target = modify.Scan
	}
	var visit func(plan.Node)
	visit = func(node plan.Node) {
		scan, isScan := node.(*plan.Scan)
		if !isScan { // a scan's only input is its fallback, which reads the same rows
			for _, input := range node.Inputs() {
				visit(input)
			}
			return
		}
		switch t := published.TableByID(scan.Table.ID); {
		case t == nil || scan.Search != nil:
		case scan.Limit > 0 && (scan.Limit <= 1 || changesRowsOf(p, t.ID)): // a minimum, or the pop of a queue
		case scan == target && len(scan.Conditions) == 0:
			add(t.ID, table.WholeTarget, t.RedefinedIn)
		case scan != target && !slices.ContainsFunc(scan.Conditions, looksUp): // a range may span the table, or be a part of a copy
			add(t.ID, table.WholeSource, t.RedefinedIn)
		}
	}
	visit(p.Root)
	for _, sub := range p.Subplans {
		if sub != nil {
			visit(sub.Root)
		}
	}
	for _, use := range p.Uses {
		for _, slot := range use.Assigns {
			t := published.TableByID(use.Table.ID)
			switch {
			case t == nil || slot >= len(t.Columns): // the transaction has made it
			case t.Columns[slot].Generated != nil: // every commit computes it
			case writesOneRow(p.Root):
				add(t.ID, slot, t.Columns[slot].NamedIn)
			default:
				add(t.ID, slot, t.Columns[slot].RedefinedIn)
			}
		}
	}
	return sweeps
}

func changesRowsOf(p *plan.Plan, table catalog.TableID) bool {
	return slices.ContainsFunc(p.Uses, func(use logical.Use) bool { return changesRows(use) && use.Table.ID == table })
}

// changesRows reports whether a use updates or deletes.
func changesRows(use logical.Use) bool {
	return use.Access&logical.Deletes != 0 || len(use.Assigns) > 0
}

// looksUp reports whether a condition names the values that it wants.
func looksUp(condition *expr.Expr) bool {
	return condition.Contains(func(e *expr.Expr) bool { return e.Op == expr.Equal || e.Op == expr.In || e.Op == expr.Any })
}

// sweepsLast reports whether a plan takes the steps of its sweeps once it has run, and not before. An update or a
// deletion of many rows does, since it may wait for an older writer's rows, and that writer can then commit.
// Any other would gain nothing by it, and a write of one row may commit as it runs.
func sweepsLast(p *plan.Plan) bool {
	return !writesOneRow(p.Root) && slices.ContainsFunc(p.Uses, changesRows)
}

// drainSweeping is drain for a write that has sweeps.
func (s *Session) drainSweeping(ctx context.Context, p *Portal) (count int64, err error) {
	at, generic := p.run.Statement, p.target.plan
	last := sweepsLast(generic.Plan)
	if !last {
		if err := at.MarkSweeps(ctx, generic.needs.sweeps, true); err != nil {
			return 0, err
		}
	}
	count, err = s.drain(ctx, p)
	if err != nil || !last || s.block.txn.MayHaveCommitted() {
		return count, err
	}
	return count, at.MarkSweeps(ctx, generic.needs.sweeps, false)
}
