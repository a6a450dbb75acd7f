package sql

import (
	"slices"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/table"
)

// statementLocks are the table locks that a plan runs under. PostgreSQL takes those for a foreign key only when a
// row needs them. Here they are all taken first, so that nothing has to start again half way.
type statementLocks struct {
	locks []tablelock.Lock
	// usesRows is set unless the plan reads only the system catalogs, or does not run its statement.
	usesRows bool
	// readsUnseen is set if it reads a sequence, or runs a routine. One that is STABLE reads at the
	// statement's snapshot, so a lock that it took for itself would come too late.
	readsUnseen bool
	// oneRow is set for a write of one row, by its key or as one VALUES, that reads no other table.
	oneRow bool
	// runsRoutines is set if other statements may run in the middle of it: those of its functions, triggers and defaults.
	runsRoutines bool
	// copied has the functions in the checks and indexes that it computes. Its user must be allowed to call them.
	copied []*catalog.Table
	// sweeps stand for the locks that an earlier ALTER TABLE has not taken: see sweepsOf.
	sweeps []table.Sweep
	// actions has what its foreign keys may write.
	actions []keyAction
	// parents and restrictors are the tables that its foreign keys search without an action: for a parent, and for children.
	parents, restrictors []catalog.TableID
}

func statementLocksOf(p *plan.Plan, schema *catalog.Schema) (needs statementLocks) {
	explain, _ := p.Root.(*plan.Explain)
	runs, readsSequence := explain == nil || explain.Analyze, p.NeedsTime && !p.UsesTables
	needs.usesRows = p.UsesTables && runs
	needs.runsRoutines = len(p.Routines) > 0
	w := writeWalk{statementLocks: &needs, schema: schema, assigned: map[catalog.TableID][]int{}}
	for _, use := range p.Uses {
		switch {
		case use.View != nil && !use.System:
			needs.add(use.View.ID, tablelock.AccessShare)
		case use.Table == nil:
			readsSequence = readsSequence || !use.System && use.Schema != "" // a function in FROM has no schema
		case use.Access&(logical.Inserts|logical.Deletes) != 0 || len(use.Assigns) > 0:
			w.write(use.Table, use.Access&logical.Inserts != 0, use.Access&logical.Deletes != 0, use.Assigns)
			w.assigned[use.Table.ID] = append(w.assigned[use.Table.ID], use.Gives...)
			needs.copied = append(needs.copied, schema.CopiesComputed(use.Table, use.Access&logical.Inserts != 0, use.Assigns)...)
		case use.Access&logical.Updates != 0:
			needs.add(use.Table.ID, tablelock.RowShare)
		default:
			needs.add(use.Table.ID, tablelock.AccessShare)
		}
	}
	w.narrowLocks()
	if needs.usesRows {
		needs.sweeps = sweepsOf(p, schema.Published())
	}
	needs.actions = w.followed
	needs.oneRow = len(p.Uses) == 1 && len(w.followed) == 0 && writesOneRow(p.Root)
	needs.readsUnseen = runs && (readsSequence || needs.runsRoutines)
	return needs
}

func (needs *statementLocks) add(table catalog.TableID, mode tablelock.Mode) {
	if l := (tablelock.Lock{Table: table, Mode: mode}); !slices.Contains(needs.locks, l) {
		needs.locks = append(needs.locks, l)
	}
}

func (needs *statementLocks) writes(table catalog.TableID) bool {
	return slices.ContainsFunc(needs.locks, func(l tablelock.Lock) bool { return l.Table == table && l.Mode == tablelock.RowExclusive })
}

// worksOnRows reports whether the statement may rely on the locks that are due. A migration tool's
// bookkeeping does not: that is a write of one row, which involves none of their tables.
func (needs *statementLocks) worksOnRows(due func() []tablelock.Lock) bool {
	return needs.readsUnseen || needs.usesRows && (!needs.oneRow || slices.ContainsFunc(due(), func(d tablelock.Lock) bool {
		return slices.ContainsFunc(needs.locks, func(l tablelock.Lock) bool { return l.Table == d.Table })
	}))
}

func writesOneRow(root plan.Node) bool {
	switch node := withoutProjects(root).(type) {
	case *plan.Modify:
		return node.Single
	case *plan.Insert:
		values, ok := withoutProjects(node.Input).(*plan.Values)
		return ok && len(values.Lists) == 1
	}
	return false
}

func withoutProjects(node plan.Node) plan.Node {
	if project, ok := node.(*plan.Project); ok {
		return withoutProjects(project.Input)
	}
	return node
}

// A writeWalk follows a write along the foreign keys.
type writeWalk struct {
	*statementLocks
	schema   *catalog.Schema
	followed []keyAction
	assigned map[catalog.TableID][]int // the slots to which the statement gives values
}

type keyAction struct {
	child    *catalog.Table
	key      *catalog.ForeignKey
	onDelete bool
}

// write adds the locks for inserting rows, deleting rows, and assigning some columns.
func (w *writeWalk) write(t *catalog.Table, inserts, deletes bool, assigns []int) {
	assignsAny := func(slots []int) bool {
		return slices.ContainsFunc(slots, func(slot int) bool { return slices.Contains(assigns, slot) })
	}
	w.add(t.ID, tablelock.RowExclusive)
	w.assigned[t.ID] = append(w.assigned[t.ID], assigns...)
	if inserts && canAssign(t, catalog.OnInsert) || len(assigns) > 0 && canAssign(t, catalog.OnUpdate) {
		for slot := range t.Columns {
			w.assigned[t.ID] = append(w.assigned[t.ID], slot)
		}
	}
	w.runsRoutines = w.runsRoutines || t.RunsRoutines()
	for _, r := range t.References() {
		if !r.Pending && (inserts || assignsAny(r.Columns)) {
			w.add(r.Parent, tablelock.RowShare)
			w.parents = append(w.parents, r.Parent)
		}
	}
	for _, r := range w.schema.ReferencesTo(t.ID) {
		if !r.Pending && deletes {
			w.act(r, r.OnDelete, true)
		}
		if !r.Pending && assignsAny(r.ParentColumns) {
			w.act(r, r.OnUpdate, false)
		}
	}
}

// canAssign reports whether a table has a trigger that can give values to any columns of the new row.
func canAssign(t *catalog.Table, event catalog.Events) bool {
	return slices.ContainsFunc(t.Triggers, func(g catalog.Trigger) bool { return g.Before && g.EachRow && !g.Disabled && g.Events&event != 0 })
}

// narrowLocks ends the walk. A write need not wait for a block that drops or renames only columns which it does not assign.
func (w *writeWalk) narrowLocks() {
	for i := range w.locks {
		if l := &w.locks[i]; l.Mode == tablelock.RowExclusive {
			l.Columns = tablelock.ColumnsOf(w.assigned[l.Table])
		}
	}
}

// act adds the locks for what a foreign key does when one of its parent's keys goes.
func (w *writeWalk) act(r catalog.Reference, action catalog.Action, onDelete bool) {
	if action == catalog.NoAction || action == catalog.Restrict {
		w.add(r.Child.ID, tablelock.RowShare)
		w.restrictors = append(w.restrictors, r.Child.ID)
	} else if step := (keyAction{r.Child, r.ForeignKey, onDelete}); !slices.Contains(w.followed, step) {
		w.followed = append(w.followed, step)
		if onDelete && action == catalog.Cascade {
			w.write(r.Child, false, true, nil)
		} else {
			w.write(r.Child, false, false, r.Columns)
		}
	}
}
