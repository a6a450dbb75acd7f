package catalog

import (
	"slices"
	"strings"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// An Enum is the definition of an enum type. The object's id is the type's OID, and the next id is that of its array type.
//
// A stored definition names an enum by id alone, so that changing the enum rewrites no table. In
// memory, each Type in a schema points to that schema's version of the enum: see withEnums.
type Enum struct {
	Values []datum.EnumValue // in their order
}

// Position returns that of the value with a label, or -1.
func (e *Enum) Position(label string) int {
	return slices.IndexFunc(e.Values, func(v datum.EnumValue) bool { return v.Label == label })
}

// Definition returns what follows the name in CREATE TYPE.
func (e *Enum) Definition() string {
	labels := make([]string, len(e.Values))
	for i, value := range e.Values {
		labels[i] = "'" + strings.ReplaceAll(value.Label, "'", "''") + "'"
	}
	return "AS ENUM (" + strings.Join(labels, ", ") + ")"
}

// Enum returns the enum of that name, or nil.
func (s *Schema) Enum(name Name) *datum.EnumType {
	if t := s.Object(name); t != nil {
		return s.enums[uint32(t.ID)]
	}
	return nil
}

// TypeOfOID finds an enum or an array of one.
func (s *Schema) TypeOfOID(oid uint32) (datum.Type, bool) {
	if enum := s.enums[oid]; enum != nil {
		return enum.Type(), true
	}
	if enum := s.enums[oid-1]; enum != nil {
		return enum.Type().ArrayOf(), true
	}
	return datum.Type{}, false
}

// Link returns a type with this schema's version of its enum, if it is of one that the schema has.
func (s *Schema) Link(t datum.Type) datum.Type {
	if t.Enum != nil && s.enums[t.Enum.ID] != nil {
		t.Enum = s.enums[t.Enum.ID]
	}
	return t
}

// putEnum makes every object use a new version of an enum. That changes nothing that is stored.
func (s *Schema) putEnum(t *Table) {
	s.enums[uint32(t.ID)] = &datum.EnumType{ID: uint32(t.ID), Name: s.Spelled(t.FullName()), Values: t.Enum.Values}
	for id, user := range s.tables {
		if linked := s.withEnums(user); linked != user {
			size := s.sizes[id]
			s.put(linked)
			s.sizes[id] = size
		}
	}
}

// respellEnums gives the enums of a namespace its present name.
func (s *Schema) respellEnums(namespace *Table) {
	for id := range s.enums {
		if t := s.tables[TableID(id)]; t.Namespace == namespace.Inside() && s.enums[id].Name != s.Spelled(t.FullName()) {
			s.putEnum(t)
		}
	}
}

// withEnums returns t, or a copy of it, with this schema's versions of the enums that it uses.
func (s *Schema) withEnums(t *Table) *Table {
	stale := false
	t.visitTypes(func(used datum.Type) { stale = stale || s.Link(used) != used })
	if !stale {
		return t
	}
	t = t.Clone()
	for i := range t.Columns {
		t.Columns[i].Type = s.Link(t.Columns[i].Type)
	}
	for i, old := range t.Indexes {
		ix := *old
		ix.Keys, t.Indexes[i] = slices.Clone(ix.Keys), &ix
	}
	t.visitExprs(func(e **expr.Expr) { *e = (*e).MapTypes(s.Link) })
	return t
}

// visitExprs visits the places of the expressions that statements on t are planned with. Some are nil.
func (t *Table) visitExprs(visit func(**expr.Expr)) {
	for i := range t.Columns {
		visit(&t.Columns[i].Default)
		visit(&t.Columns[i].Missing)
		visit(&t.Columns[i].Generated)
	}
	for i := range t.Checks {
		visit(&t.Checks[i].Expr)
	}
	for _, ix := range t.Indexes {
		for i := range ix.Keys {
			visit(&ix.Keys[i].Expr)
		}
		visit(&ix.Predicate)
	}
}

func (t *Table) visitTypes(visit func(datum.Type)) {
	for i := range t.Columns {
		visit(t.Columns[i].Type)
	}
	t.visitExprs(func(e **expr.Expr) {
		(*e).Walk(func(node *expr.Expr) bool {
			visit(node.Type)
			return true
		})
	})
}

// Enums returns the ids of the enums that an object uses. It may be nil.
func (t *Table) Enums() (ids []TableID) {
	if t == nil {
		return nil
	}
	live := t
	if slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Dropped }) {
		live = t.Clone()
		live.Columns = slices.DeleteFunc(live.Columns, func(c Column) bool { return c.Dropped })
	}
	live.visitTypes(func(used datum.Type) {
		if used.Enum != nil {
			ids = append(ids, TableID(used.Enum.ID))
		}
	})
	if view := t.Query(); view != nil {
		ids = append(ids, view.Enums...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
