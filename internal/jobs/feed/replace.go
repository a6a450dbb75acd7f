package feed

import (
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/value/expr"
)

// This file has what DDL at the end of a period does to all of a table's rows.
//
// PostgreSQL sends nothing for an ALTER TABLE. We send the rows again, so that a copy stays equal. But a publication that
// leaves out an operation has no copy: its consumer has rows that the table has not, or lacks some. It gets PostgreSQL's silence.

// replaced lists primary indexes, by the phase in which all their rows are sent.
type replaced map[phase][]base.IndexID

// gatherReplaced adds those rows to the sorter. following is the catalog just after the period.
func (p *period) gatherReplaced(ctx context.Context, following *catalog.Schema) error {
	indexes := replaced{}
	for _, t := range following.Tables() {
		if err := p.noteReplaced(indexes, following, t); err != nil {
			return err
		}
	}
	p.deleteInstead(indexes, following)
	if len(p.truncated) > 0 {
		if err := p.add(truncating, &shard.Change{Time: p.through}); err != nil {
			return err
		}
	}
	for _, in := range []phase{emptying, filling, completing} {
		err := p.fetch(ctx, indexes[in], shard.FromSnapshot, func(c *shard.Change) error {
			if in == emptying {
				c.Existed, c.Exists, c.Before, c.After = true, false, c.After, nil
			}
			return p.add(in, c)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// noteReplaced decides what is sent of one table of following.
func (p *period) noteReplaced(indexes replaced, following *catalog.Schema, t *catalog.Table) error {
	operations, old, needs := p.selected.operationsOn(following, t), p.past.TableByID(t.ID), p.past.Needs[t.ID]
	if old != nil && old.FullName() != t.FullName() { // the transaction's rows for the table that has taken the name have been sent
		old = old.Clone()
		old.Namespace, old.Name = t.Namespace, t.Name
	}
	send := func(in phase, as Operations) {
		if operations&as != 0 {
			indexes[in] = append(indexes[in], p.include(p.refilled, following, t))
		}
	}
	switch _, stays := p.tables[t.Primary().ID]; {
	case stays:
		if t.LacksDefaults(len(old.Columns)) {
			send(completing, Update)
		}
	case old != nil && (operations == AllOperations || needs&catalog.Emptied != 0 && operations&Truncate != 0):
		p.truncated = append(p.truncated, old)
		send(filling, Insert)
	case old == nil || needs&(catalog.Emptied|catalog.MustBeEmpty) != 0: // all its rows are new
		send(filling, Insert)
	case operations == anyRow && (needs&catalog.Written != 0 || gainsVolatileDefault(old, t)): // nothing tells what is new from the rest
		indexes[emptying] = append(indexes[emptying], p.include(p.tables, p.past.Schema, old))
		send(filling, Insert)
	case needs&catalog.Written == 0 || operations&anyRow == 0: // no row is new
	default:
		return pgerr.New(pgerr.NotInPrerequisiteState, "cannot publish a transaction that has both written and rewritten table %q", t.Name).
			WithHint("Publish insert, update and delete until it has passed. All the table's rows are then sent again.")
	}
	return nil
}

// gainsVolatileDefault reports whether a rewrite has added a column whose values a subscriber cannot compute.
func gainsVolatileDefault(old, t *catalog.Table) bool {
	return slices.ContainsFunc(t.Columns[min(len(old.Columns), len(t.Columns)):], func(c catalog.Column) bool {
		return !c.Hidden && (c.Filled || c.Sequence != nil || c.Default != nil && c.Default.Volatility() == expr.Volatile)
	})
}

// deleteInstead lets deletions stand for some truncations. A subscriber cannot truncate a table without those that refer to it, nor its part of one.
func (p *period) deleteInstead(indexes replaced, following *catalog.Schema) {
	needsDeletes := func(old *catalog.Table) bool {
		isKept := func(r catalog.Reference) bool {
			return !slices.ContainsFunc(p.truncated, func(t *catalog.Table) bool { return t.ID == r.Child.ID })
		}
		return p.selected[0].Parts > 1 || slices.ContainsFunc(following.ReferencesTo(old.ID), isKept)
	}
	for i := slices.IndexFunc(p.truncated, needsDeletes); i >= 0; i = slices.IndexFunc(p.truncated, needsDeletes) {
		indexes[emptying] = append(indexes[emptying], p.include(p.tables, p.past.Schema, p.truncated[i]))
		p.truncated = slices.Delete(p.truncated, i, i+1)
	}
}
