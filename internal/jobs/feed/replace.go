package feed

import (
	"cmp"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/schema/catalog"
)

// This file has what DDL at the end of a period does to all of a table's rows.
//
// PostgreSQL sends nothing for an ALTER TABLE. We send the rows again, so that a copy stays equal. But a publication that
// leaves out an operation has no copy: its consumer has rows that the table has not, or lacks some. It gets PostgreSQL's silence.

// replaced is what the end of a period sends.
type replaced struct {
	indexes   map[phase][]base.IndexID // by the phase in which all their rows are sent
	truncated []*catalog.Table
}

// gatherReplaced adds that to the sorter. following is the catalog just after the period.
func (p *period) gatherReplaced(ctx context.Context, following *catalog.Schema) error {
	r, end := replaced{indexes: map[phase][]base.IndexID{}}, step{at: p.through}
	for _, t := range following.Tables() {
		if err := p.noteReplaced(&r, following, t); err != nil {
			return err
		}
	}
	truncated, deleted := divideTruncated(p, r.truncated, func(t *catalog.Table) (catalog.TableID, []catalog.TableID) {
		return t.ID, following.Children(t.ID)
	})
	for _, t := range deleted {
		r.indexes[emptying] = append(r.indexes[emptying], p.include(p.tables, p.past.Schema, t))
	}
	var relations []Relation
	for _, t := range truncated {
		relations = append(relations, Relation{p.past.Schema, t})
	}
	if err := p.addTruncation(end, relations); err != nil {
		return err
	}
	for _, in := range []phase{emptying, filling, completing} {
		rows := snapshot{end, in, map[base.IndexID]base.IndexID{}, end.at}
		for _, index := range r.indexes[in] {
			rows.indexes[index] = index
		}
		if err := p.gatherSnapshot(ctx, rows); err != nil {
			return err
		}
	}
	return nil
}

func (p *period) addTruncation(in step, tables []Relation) error {
	if len(tables) == 0 {
		return nil
	}
	p.truncated[in] = tables
	return cmp.Or(p.count(in.at, 1), p.add(in, truncating, 0, &shard.Change{}))
}

// noteReplaced decides what is sent of one table of following.
func (p *period) noteReplaced(r *replaced, following *catalog.Schema, t *catalog.Table) error {
	operations, old, needs := p.selected.operationsOn(following, t), p.past.TableByID(t.ID), p.past.Needs[t.ID]
	if old != nil && p.selected.operationsOn(p.past.Schema, old)|operations != 0 {
		if err := p.checkParts(p.through, old, t); err != nil {
			return err
		}
	}
	if old != nil && old.FullName() != t.FullName() { // the transaction's rows for the table that has taken the name have been sent
		old = old.Clone()
		old.Namespace, old.Name = t.Namespace, t.Name
	}
	send := func(in phase, as Operations) {
		if operations&as != 0 {
			r.indexes[in] = append(r.indexes[in], p.include(p.refilled, following, t))
		}
	}
	switch _, stays := p.tables[t.Primary().ID]; {
	case stays:
		if t.LacksDefaults(len(old.Columns)) {
			send(completing, Update)
		}
	case needs&catalog.Transcribed != 0 && !p.selected.isBackup(): // it has come with its transaction
	case needs&(catalog.Spilled|catalog.Emptied) == catalog.Spilled && (old == nil || p.selected.operationsOn(p.past.Schema, old) != 0 || operations != AllOperations):
		// It had no rows. A copy may still have some if the table was unlogged.
		send(filling, Insert)
	case old != nil && (operations == AllOperations || needs&catalog.Emptied != 0 && operations&Truncate != 0):
		r.truncated = append(r.truncated, old)
		send(filling, Insert)
	case old == nil || needs&(catalog.Emptied|catalog.MustBeEmpty) != 0: // all its rows are new
		send(filling, Insert)
	case operations == anyRow && (needs&catalog.Written != 0 || t.GainsVolatileDefault(old)): // nothing tells what is new from the rest
		r.indexes[emptying] = append(r.indexes[emptying], p.include(p.tables, p.past.Schema, old))
		send(filling, Insert)
	case needs&catalog.Written == 0 || operations&anyRow == 0: // no row is new
	case p.through <= p.start: // the consumer has it
	default: // the commit has no transcript, as it is older than format 7 or than the publication
		return pgerr.New(pgerr.NotInPrerequisiteState, "cannot publish a transaction that has both written and rewritten table %q", t.Name).
			WithHint("Publish insert, update and delete until it has passed. All the table's rows are then sent again.")
	}
	return nil
}

// checkParts stops a divided feed where a table's rows move between parts, or out of its sight. One part's deletion of a row could
// otherwise reach a copy after another's insertion, or never. ALTER TABLE refuses both, but a publication also holds for what came before it.
func (p *period) checkParts(at base.Timestamp, was, is *catalog.Table) error {
	if p.selected[0].Parts <= 1 || at <= p.start || is.PlacesRowsLike(was) && (was.Unlogged || !is.Unlogged) {
		return nil
	}
	return pgerr.New(pgerr.NotInPrerequisiteState, "cannot publish a part of table %q across SET UNLOGGED or a change of its primary key", is.Name).
		WithHint("Leave the table out of the publication until that has passed. Then copy it again.")
}

// divideTruncated finds the tables for whose truncation deletions must stand. A subscriber cannot truncate a table without
// those that refer to it, nor its part of one. family returns a table's id, and those of its children.
func divideTruncated[T any](p *period, tables []T, family func(T) (catalog.TableID, []catalog.TableID)) (truncated, deleted []T) {
	isKept := func(child catalog.TableID) bool {
		return !slices.ContainsFunc(tables, func(t T) bool { id, _ := family(t); return id == child })
	}
	needsDeletes := func(t T) bool {
		_, children := family(t)
		return p.selected[0].Parts > 1 || slices.ContainsFunc(children, isKept)
	}
	for i := slices.IndexFunc(tables, needsDeletes); i >= 0; i = slices.IndexFunc(tables, needsDeletes) {
		deleted = append(deleted, tables[i])
		tables = slices.Delete(tables, i, i+1)
	}
	return tables, deleted
}
