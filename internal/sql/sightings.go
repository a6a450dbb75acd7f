package sql

import (
	"cmp"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/plpgsql"
)

// Each statement of a routine takes the newest schema, while its caller holds rows and bodies from an older one. In
// PostgreSQL, locks keep a migration from coming between them. Here the client's statement gets 40001 once it would
// combine a definition from before another's change with one from after it, unless the two are sure to fit.

// sightings has the published definitions that a client's statement and its routines have used.
type sightings struct {
	first *catalog.Schema
	seen  map[catalog.TableID]*catalog.Table // each as it was first used
	meant []catalog.Meaning                  // by its plans

	written []catalog.TableID // whose triggers its plans may have fired
	fitting error             // the last error of class 42 whose statement did fit the schema

	filling []catalog.TableID // the materialized views that running statements are filling
}

func (s *sightings) forget() {
	s.first, s.meant, s.written, s.fitting = nil, nil, s.written[:0], nil
	clear(s.seen)
}

// fill keeps routines from reading the materialized view that a plan fills, if any, until done is called. Its old rows are gone by then.
func (s *sightings) fill(p *plan.Plan) (done func()) {
	before := len(s.filling)
	for _, use := range p.Uses {
		if use.Table != nil && use.Table.Materialized != nil && use.Access&logical.Inserts != 0 {
			s.filling = append(s.filling, use.Table.ID)
		}
	}
	return func() { s.filling = s.filling[:before] }
}

// addPlan is add for all that a plan uses.
func (s *sightings) addPlan(schema *catalog.Schema, p *plan.Plan) (err error) {
	for _, use := range p.Uses {
		if use.Table != nil && slices.Contains(s.filling, use.Table.ID) {
			return pgerr.Unsupported("reading the materialized view %q in a function that its REFRESH calls", use.Table.Name)
		} else if use.Table != nil {
			err = cmp.Or(err, s.add(schema, use.Table.ID))
			if use.Access&^logical.Selects != 0 && !slices.Contains(s.written, use.Table.ID) {
				s.written = append(s.written, use.Table.ID)
			}
		}
		err = cmp.Or(err, s.addMeaning(schema.Published(), schema.Published().MeaningOf(use.StoredID(), use.Via == nil)))
	}
	return err
}

// addMeaning holds a call to one meaning of each relation, also if it only reads, and at several snapshots.
func (s *sightings) addMeaning(published *catalog.Schema, now catalog.Meaning) error {
	if now.Relation == nil || slices.Contains(s.meant, now) {
		return nil
	}
	if slices.ContainsFunc(s.meant, func(m catalog.Meaning) bool { return m.Overlaps(now) && m.IsLostIn(published) }) {
		return errChangedDuringCall(now.Relation)
	}
	if !slices.ContainsFunc(s.meant, func(m catalog.Meaning) bool { return m.Covers(now) }) {
		s.meant = append(s.meant, now)
	}
	return nil
}

// add notes the use of an object, and fails if that does not fit an earlier one.
func (s *sightings) add(schema *catalog.Schema, id catalog.TableID) error {
	schema = schema.Published()
	s.first = cmp.Or(s.first, schema)
	object := schema.ObjectByID(id)
	if change := changeBetween(s.first.ObjectByID(id), object); change != unchanged {
		for _, earlier := range s.seen {
			if change.clashesWith(changeBetween(earlier, schema.ObjectByID(earlier.ID))) {
				return errChangedDuringCall(object)
			}
		}
	}
	if s.seen == nil {
		s.seen = map[catalog.TableID]*catalog.Table{}
	}
	if s.seen[id] == nil && object != nil {
		s.seen[id] = object
	}
	return nil
}

func (s routineHost) CheckCurrent(t plpgsql.Type) error {
	schema := s.engine.Leases.Latest()
	for id, was := range s.calls.used.seen {
		if is := schema.ObjectByID(id); is != nil && is != was && isOutgrown(t, was, is) {
			return errChangedDuringCall(is)
		}
	}
	return nil
}

// isOutgrown reports whether a type may have been taken from a table before that got another column, or a wider one.
func isOutgrown(t plpgsql.Type, was, is *catalog.Table) bool {
	fields := t.Fields
	for slot, now := range is.Columns {
		switch {
		case now.Hidden:
		case !t.IsRow:
			if slot < len(was.Columns) && was.Columns[slot].Type.Same(t.Scalar) && !now.Type.Same(t.Scalar) {
				return true
			}
		case len(fields) == 0:
			return slot >= len(was.Columns) || was.Columns[slot].Hidden
		default:
			fields = fields[1:]
		}
	}
	return false
}

func errChangedDuringCall(object *catalog.Table) error {
	return pgerr.New(pgerr.SerializationFailure, "could not serialize access: %s was changed while a function was running", object.Label()).
		WithHint("The transaction might succeed if retried.")
}

type definitionChange uint8

const (
	unchanged definitionChange = iota
	altered                    // a table, whose old rows still fit by position
	reshaped                   // a table that has lost a column, or converted one
	replaced                   // a routine's body
)

// clashesWith reports whether two changes may be parts of one migration that make no sense apart.
func (c definitionChange) clashesWith(other definitionChange) bool {
	if c == other {
		return c == reshaped
	}
	return min(c, other) != unchanged && max(c, other) == replaced
}

func changeBetween(was, is *catalog.Table) (change definitionChange) {
	switch {
	case was == is || was == nil || is == nil:
		return unchanged
	case was.Routine != nil && was.Routine.Body != is.Routine.Body:
		return replaced
	case was.IsTable() && is.HasOtherValues(was):
		return reshaped
	case was.IsTable() && was.Primary().ID != is.Primary().ID && is.Rewritten != nil:
		change = altered
	}
	common := min(len(was.Columns), len(is.Columns))
	for slot, old := range was.Columns[:common] {
		switch now := is.Columns[slot]; {
		case old.Hidden:
		case now.Hidden || !ddl.KeepsValues(old.Type, now.Type):
			return reshaped
		case now.Name != old.Name || !now.Type.Same(old.Type):
			change = altered
		}
	}
	if slices.ContainsFunc(is.Columns[common:], func(added catalog.Column) bool { return !added.Hidden }) {
		return altered
	}
	return change
}
