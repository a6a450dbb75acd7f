package catalog

import (
	"slices"

	"ledgerline/internal/value/expr"
)

// An Alteration was bound before its job began, and is not bound again. So until it ends, all that it
// has looked up outside its own table must keep its meaning. Each statement of DDL is checked for that,
// and its commit again, since a job may have begun in between. The job, for its part, begins only if
// those objects are still as its statement found them: see Edit.Rely.

// A reliance lists what an Alteration has looked up.
type reliance struct {
	types     []TableID // the enums that must go on existing
	labels    []TableID // those of them whose labels it has copied, to read or print values
	sequences []Name    // by name
}

func (a *Alteration) reliance(t *Table) (r reliance) {
	visit := func(e *expr.Expr) bool {
		if name, ok := DrawsFrom(e); ok {
			r.sequences = append(r.sequences, name)
		}
		if e.Type.Enum != nil {
			r.labels = append(r.labels, TableID(e.Type.Enum.ID))
		}
		return true
	}
	for _, c := range slices.Concat(a.Conversions, a.Defaults) {
		c.Value.Walk(visit)
	}
	for _, check := range a.Asserts {
		check.Expr.Walk(visit)
	}
	for slot, column := range a.Target.Columns {
		if slot >= len(t.Columns) || !column.Default.Equal(t.Columns[slot].Default) {
			column.Default.Walk(visit)
		}
	}
	r.types = append(a.Target.Enums(), r.labels...)
	return r
}

// Rely touches the enums and sequences that an alteration of t relies on.
func (e *Edit) Rely(a *Alteration, t *Table) {
	r := a.reliance(t)
	for _, id := range r.labels {
		e.Touch(id)
	}
	for _, name := range r.sequences {
		if found, ok := e.next.Sequence(name); ok {
			e.Touch(found.Record.ID)
		}
	}
}

// checkReliances refuses a next schema in which a job that goes on would lose what it relies on.
func (s *Schema) checkReliances(next *Schema) error {
	for id, t := range s.tables {
		if t.Alteration == nil || next.tables[id] == nil || next.tables[id].Alteration == nil {
			continue
		}
		if lost := s.lostIn(next, t.Alteration.reliance(t)); lost != "" {
			return InUse("cannot change %q because an ALTER TABLE that uses it is under way on %q", lost, t.Name)
		}
	}
	return nil
}

// lostIn returns the name of an object that has another meaning in next, or "".
func (s *Schema) lostIn(next *Schema, r reliance) string {
	for _, id := range r.types {
		if old, enum := s.tables[id], next.tables[id]; old != nil && (enum == nil || slices.Contains(r.labels, id) && printsOtherwise(old, enum)) {
			return old.Name
		}
	}
	for _, name := range r.sequences {
		old, existed := s.Sequence(name)
		if now, exists := next.Sequence(name); existed && (!exists || now.ID != old.ID || now.Options() != old.Options()) {
			return name.Local
		}
	}
	return ""
}
