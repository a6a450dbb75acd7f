package sql

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/jobs/change"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/settings"
	"ledgerline/internal/sql/tablelock"
	"ledgerline/internal/table"
	"ledgerline/internal/value/expr"
)

// This file refuses a bulk job whose result would depend on where its batches end, or on when each runs.
// change/footprint.go has the argument. An expiry stands for no one statement, and so is never refused.

// checkBulk refuses what the plan alone shows to be unfit for batches.
func checkBulk(p *genericPlan, isExpiry bool) error {
	modify := modifyOf(p.Plan)
	if modify == nil || p.Columns != nil || len(p.Parameters) > 0 {
		return pgerr.Unsupported("WITH, FROM, USING, RETURNING, a parameter or a volatile condition in a bulk job").WithHint("Read other tables with a subquery.")
	}
	t, assigned, event := modify.Scan.Table, targetOf(p.Plan).Assigns, catalog.OnUpdate
	if len(assigned) == 0 {
		event = catalog.OnDelete
	}
	switch {
	case isExpiry:
		return nil
	case overlap(assigned, t.Primary().Columns()):
		return pgerr.Unsupported("changing the primary key in a bulk job")
	case p.DrawsOnce:
		return pgerr.Unsupported("a volatile subquery that does not depend on the row, in a bulk job,").WithHint(keepFirst)
	case p.TakesAnyRows:
		return pgerr.Unsupported("a LIMIT, DISTINCT ON or window whose order leaves ties, in a bulk job,").
			WithHint("Each batch could get other rows. Add the subquery's columns, or its table's primary key, to its ORDER BY.")
	}
	err := checkNoStatementTrigger(t, event, assigned)
	for _, a := range p.needs.actions {
		if a.onDelete && a.key.OnDelete == catalog.Cascade {
			err = cmp.Or(err, checkNoStatementTrigger(a.child, catalog.OnDelete, nil))
			if a.child.ID == t.ID && slices.ContainsFunc(t.Triggers, precedesDelete) { // for a row that the statement would have reached first
				err = cmp.Or(err, error(pgerr.Unsupported("a bulk job whose foreign key %q fires BEFORE triggers of its own table", a.key.Name)))
			}
			continue
		}
		set := a.child.WithGenerated(slices.Clone(a.key.Columns))
		err = cmp.Or(err, checkNoStatementTrigger(a.child, catalog.OnUpdate, set))
		if a.child.ID == t.ID && (t.RunsRoutines() || overlap(set, t.Primary().Columns()) || overlap(set, assigned) || overlap(set, columnsRead(modify))) {
			err = cmp.Or(err, error(pgerr.Unsupported("a bulk job whose foreign key %q changes rows that it has yet to read", a.key.Name).WithHint(keepFirst)))
		}
	}
	return err
}

func precedesDelete(trigger catalog.Trigger) bool {
	return trigger.Before && trigger.FiresOn(catalog.OnDelete, nil)
}

const keepFirst = "Keep what it reads in another table first."

func overlap(a, b []int) bool {
	return slices.ContainsFunc(a, func(slot int) bool { return slices.Contains(b, slot) })
}

// targetOf returns the use that a plan with a Modify writes.
func targetOf(p *plan.Plan) *logical.Use {
	return &p.Uses[slices.IndexFunc(p.Uses, func(use logical.Use) bool { return use.Access&logical.Deletes != 0 || len(use.Assigns) > 0 })]
}

func columnsRead(m *plan.Modify) (slots []int) {
	for _, e := range append([]*expr.Expr{m.Scan.Where, m.Scan.Filter, m.Condition}, logical.Assigned(m.Set)...) {
		slots = append(slots, e.Columns()...)
	}
	return slots
}

func checkNoStatementTrigger(t *catalog.Table, event catalog.Events, assigned []int) error {
	for _, trigger := range t.Triggers {
		if !trigger.EachRow && trigger.FiresOn(event, assigned) {
			return pgerr.Unsupported("a bulk job that fires the statement trigger %q of %q", trigger.Name, t.Name).
				WithHint("It would fire for each batch. Disable it while the job runs.")
		}
	}
	return nil
}

// A footprinter gathers the footprint of one session's batches. Its note methods may be called on nil.
type footprinter struct {
	isExpiry bool
	path     catalog.Path // the job's
	target   catalog.TableID
	batch    *table.Batch     // that is running
	settings *settings.Values // with which that began

	known    change.Footprint // the job's, as far as the session knows
	isShared bool             // the job's record has it, as it does since wire.V8
	own      change.Footprint
	noted    map[notedPlan]bool // in this batch
	checked  *catalog.Schema    // the last in which known had its meanings
}

type notedPlan struct {
	*genericPlan
	read      change.Use
	isHandled bool // a handler may take its errors
}

func newFootprinter(path catalog.Path, isExpiry bool, known *change.Footprint) *footprinter {
	f := &footprinter{isExpiry: isExpiry, path: path, isShared: known != nil, noted: map[notedPlan]bool{}}
	f.own, _ = f.own.With(f.own)
	if known != nil {
		f.known = *known
	}
	return f
}

// noteStatement is given the job's own plan, for each batch.
func (f *footprinter) noteStatement(schema *catalog.Schema, p *genericPlan) error {
	clear(f.noted)
	target := targetOf(p.Plan)
	f.target = target.Table.ID
	for i := range p.Uses {
		if use := &p.Uses[i]; use == target {
			f.own.Uses[f.target] |= change.WrittenWithRows
		} else if use.Table != nil {
			f.own.Uses[use.Table.ID] |= change.ReadAtSnapshot
		}
	}
	for _, a := range p.needs.actions {
		f.own.Uses[a.child.ID] |= change.WrittenAfterRows
		if a.child.ID != f.target { // checkBulk has judged that
			f.own.Uses[a.child.ID] |= change.SearchedAfterRows
		}
	}
	f.noteRekeyed(schema, p)
	if f.isExpiry {
		return nil
	}
	for _, object := range objectsOf(schema, p) {
		if _, isKnown := f.known.Meanings[object.ID]; !isKnown && len(f.known.Meanings) > 0 {
			return errMeaningChanged(object.Label())
		}
		f.noteObject(schema, object)
	}
	return nil
}

// noteNested is given each plan that a routine runs.
func (f *footprinter) noteNested(s *Session, schema *catalog.Schema, p *genericPlan) {
	if f == nil {
		return
	}
	read, written, searched := change.ReadWithRows, change.WrittenWithRows, change.SearchedWithRows
	if f.batch.Exhausted {
		read, written, searched = change.ReadAfterRows, change.WrittenAfterRows, change.SearchedAfterRows
	}
	if view := s.calls.view; view != nil && view.statement == s.running[0].run.Statement {
		read = change.ReadAtSnapshot
	}
	noted := notedPlan{p, read, len(s.block.savepoints) > 0}
	if f.noted[noted] {
		return
	}
	f.noted[noted] = true
	var replaced []*catalog.Table
	for _, use := range p.Uses {
		switch {
		case use.Table == nil:
		case use.Access&logical.Deletes != 0 || len(use.Assigns) > 0:
			replaced = append(replaced, use.Table)
		case use.Access&logical.Inserts == 0:
			f.own.Uses[use.Table.ID] |= read
			if use.Access&logical.Updates != 0 { // SKIP LOCKED must not pass over the rows of the job's other tasks
				f.own.TakeTurns()
			}
		case slices.ContainsFunc(use.Table.Indexes, isUniqueKey) && (noted.isHandled || !onlyInserts(p.Plan)): // it may go on after a duplicate
			f.own.Uses[use.Table.ID] |= read
		}
	}
	for _, id := range p.needs.restrictors {
		f.own.Uses[id] |= read
	}
	for _, id := range p.needs.parents {
		f.own.Uses[id] |= searched
	}
	f.noteRekeyed(schema, p)
	for _, a := range p.needs.actions {
		replaced = append(replaced, a.child)
	}
	for _, t := range replaced {
		f.own.Uses[t.ID] |= read
		if t.ID == f.target { // the job's scan would find the rows changed
			f.own.Uses[t.ID] |= change.ReadAtSnapshot
		}
	}
	for _, l := range p.needs.locks {
		if l.Mode == tablelock.RowExclusive {
			f.own.Uses[l.Table] |= written
		}
	}
	for _, object := range objectsOf(schema, p) {
		f.noteObject(schema, object)
	}
}

// isUniqueKey is false of the index on the hidden row id.
func isUniqueKey(index *catalog.Index) bool {
	return index.Constraint || index.Unique && !index.Primary
}

// noteRekeyed notes the tables in which a plan may add or remove a row, or change a key that others refer to.
func (f *footprinter) noteRekeyed(schema *catalog.Schema, p *genericPlan) {
	for _, use := range p.Uses {
		isChanged := func(r catalog.Reference) bool {
			return overlap(r.ParentColumns, use.Table.WithGenerated(use.Assigns)) ||
				canAssign(use.Table, catalog.OnUpdate) && !overlap(r.ParentColumns, use.Table.Primary().Columns())
		}
		if use.Table != nil && (use.Access&(logical.Inserts|logical.Deletes) != 0 ||
			len(use.Assigns) > 0 && slices.ContainsFunc(schema.ReferencesTo(use.Table.ID), isChanged)) {
			f.own.Uses[use.Table.ID] |= change.Rekeyed
		}
	}
	for _, a := range p.needs.actions {
		f.own.Uses[a.child.ID] |= change.Rekeyed
	}
}

// objectsOf returns the objects that a plan binds, with the tables that its actions write, and their types and triggers' functions.
func objectsOf(schema *catalog.Schema, p *genericPlan) []*catalog.Table {
	objects, ids := slices.Clone(p.Routines), []catalog.TableID(nil)
	for _, use := range p.Uses {
		if !use.System {
			ids = append(ids, use.StoredID())
		}
	}
	for _, a := range p.needs.actions {
		ids = append(ids, a.child.ID)
	}
	for _, enum := range p.Labels {
		ids = append(ids, catalog.TableID(enum.ID))
	}
	for seen := map[catalog.TableID]bool{}; len(ids) > 0; ids = ids[1:] {
		object := schema.ObjectByID(ids[0])
		if object == nil || seen[object.ID] {
			continue
		}
		seen[object.ID], objects = true, append(objects, object)
		if object.IsTable() { // what only an index uses may come and go
			object = object.Clone()
			object.Indexes, object.Alteration = object.Indexes[:1], nil
		}
		ids = append(ids, object.Enums()...)
		if p.needs.writes(object.ID) {
			ids = append(ids, object.RoutineUses()...)
		}
	}
	return objects
}

func (f *footprinter) noteObject(schema *catalog.Schema, object *catalog.Table) {
	if _, isNoted := f.own.Meanings[object.ID]; !isNoted && !f.isExpiry {
		f.own.Meanings[object.ID] = f.meaningOf(schema, object)
	}
}

// meaningOf digests an object's definition, the name of its schema, and the namesakes that a mention of it could come to mean.
// Its result is stored.
func (f *footprinter) meaningOf(schema *catalog.Schema, object *catalog.Table) uint64 {
	if object == nil {
		return 0
	}
	var namesakes []catalog.TableID
	searched := append(slices.Collect(schema.Searched(f.path, "", "")), object.Namespace)
	if object.Routine != nil {
		for _, other := range schema.Overloads(object.Routine.Name) {
			if slices.Contains(searched, other.Namespace) {
				namesakes = append(namesakes, other.ID)
			}
		}
		slices.Sort(namesakes)
	} else if first := schema.Object(schema.Find(f.path, "", "", object.Name)); first != nil {
		namesakes = append(namesakes, first.ID)
	}
	return xxhash.Sum64String(fmt.Sprintf("%d %d %s", object.Digest(), namesakes, schema.ScopeName(object.Namespace)))
}

func errMeaningChanged(label string) error {
	return pgerr.New(pgerr.NotInPrerequisiteState, "%s has been changed since the job began, so its statement may now mean something else", label)
}

// checkSettings comes before each outermost trigger, and at the end of a batch. A setting would not carry over to another
// batch, and an AFTER trigger would find what the last row of its own batch has set. f may be nil.
func (f *footprinter) checkSettings(s *Session) error {
	if f == nil || f.isExpiry || s.calls.env != nil {
		return nil
	}
	if name := f.settings.Differing(s.settings.Values); name != "" {
		return pgerr.Unsupported("a bulk job that changes the setting %q", name).
			WithHint("Have the routine restore it, or set it to that value before the job.")
	}
	return nil
}

// share adds what the session has used to the job's footprint.
func (f *footprinter) share(ctx context.Context, jobs *change.Jobs) (err error) {
	sum, grew := f.known.With(f.own)
	if grew && f.isShared {
		sum, err = jobs.ExtendFootprint(ctx, change.JobID(f.batch.Task.Job), f.own)
	}
	if grew && err == nil {
		f.known, f.checked = sum, nil
	}
	return err
}

// check follows share. It fails unless the job has kept to its rules, up to and including a schema.
func (f *footprinter) check(schema *catalog.Schema) error {
	if f.isExpiry {
		return nil
	}
	label := func(id catalog.TableID) string {
		if object := schema.ObjectByID(id); object != nil {
			return object.Label()
		}
		return "an object"
	}
	for _, id := range slices.Sorted(maps.Keys(f.known.Meanings)) {
		own, isUsed := f.own.Meanings[id]
		if known := f.known.Meanings[id]; isUsed && own != known || f.checked != schema && f.meaningOf(schema, schema.ObjectByID(id)) != known {
			return errMeaningChanged(label(id))
		}
	}
	f.checked = schema
	for _, id := range slices.Sorted(maps.Keys(f.known.Uses)) {
		if f.known.Uses[id].CrossesPhases() {
			return pgerr.Unsupported("a bulk job that both reads and writes %s, in a subquery, a routine or a foreign key's action,", label(id)).
				WithHint("Later batches would see what earlier ones have written. " + keepFirst)
		}
	}
	return nil
}
