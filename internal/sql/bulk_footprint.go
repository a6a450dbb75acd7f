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
	case slices.ContainsFunc(p.Subplans, takesAnyRows):
		return pgerr.Unsupported("a list from a subquery with LIMIT and no ORDER BY, in a bulk job,").WithHint("Each batch could get other rows.")
	}
	err := checkNoStatementTrigger(t, event, assigned)
	for _, a := range p.needs.actions {
		if a.onDelete && a.key.OnDelete == catalog.Cascade {
			err = cmp.Or(err, checkNoStatementTrigger(a.child, catalog.OnDelete, nil))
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

// takesAnyRows reports whether a subquery gives the whole statement one list, of whichever rows come first.
func takesAnyRows(sub *plan.Subplan) bool {
	if sub == nil || len(sub.Params) > 0 || sub.Of.Kind != logical.Any && sub.Of.Kind != logical.Array {
		return false
	}
	for node, isLimited := sub.Of.Node, false; ; {
		switch n := node.(type) {
		case *logical.Project:
			node = n.Input
		case *logical.Extend:
			node = n.Input
		case *logical.Distinct:
			node = n.Input
		case *logical.Limit:
			node, isLimited = n.Input, true
		case *logical.Sort:
			return false
		default:
			return isLimited
		}
	}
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
	batch    *table.Batch // that is running

	known    change.Footprint // the job's, as far as the session knows
	isShared bool             // the job's record has it, as it does since wire.V8
	own      change.Footprint
	noted    map[notedPlan]bool // in this batch
	checked  *catalog.Schema    // the last in which known had its meanings
}

type notedPlan struct {
	*genericPlan
	read change.Use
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
	}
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
	read, written := change.ReadWithRows, change.WrittenWithRows
	if f.batch.Exhausted {
		read, written = change.ReadAfterRows, change.WrittenAfterRows
	}
	if view := s.calls.view; view != nil && view.statement == s.running[0].run.Statement {
		read = change.ReadAtSnapshot
	}
	if f.noted[notedPlan{p, read}] {
		return
	}
	f.noted[notedPlan{p, read}] = true
	var replaced []*catalog.Table
	for _, use := range p.Uses {
		switch {
		case use.Table == nil:
		case use.Access&logical.Deletes != 0 || len(use.Assigns) > 0:
			replaced = append(replaced, use.Table)
		case use.Access&logical.Inserts == 0:
			f.own.Uses[use.Table.ID] |= read
		}
	}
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
