package pgcatalog

import (
	"cmp"
	"fmt"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/logical"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// This file describes the schema's sequences, enums and views.

// addObjects comes after the tables have been added. Every user sees every enum, as in PostgreSQL.
func (s *snapshot) addObjects() {
	for _, t := range s.local.Objects() {
		switch {
		case t.Enum != nil:
			s.addEnum(t, s.schema.Enum(t.FullName()).Type())
		case t.View != nil && s.user.Privileges(s.schema, t) != 0:
			s.deriveOID(ruleKey(s.addOwned(t, relation{oid: uint32(t.ID), name: t.Name, kind: viewKind, comment: t.Comment, columns: t.Columns})))
		}
	}
	for _, found := range s.local.Sequences() {
		r := relation{oid: uint32(found.Record.ID), name: found.Name, kind: sequenceKind, comment: found.Comment, columns: sequenceColumns, sequence: &found}
		if found.InColumn() {
			r.oid = uint32(found.ID)
		}
		if found.Owner != nil {
			r.column = found.Slot + 1
		}
		if found.Owner == nil && s.schema.PrivilegesOn(s.user.Role(s.schema), found) != 0 || found.Owner != nil && s.byOID[uint32(found.Owner.ID)] != nil {
			s.addOwned(cmp.Or(found.Owner, found.Record), r)
		}
	}
}

// addMissingEnums stands in for the enums that columns have and the schema lacks. That happens
// between the versions that install a large transaction's DDL.
func (s *snapshot) addMissingEnums() {
	for _, r := range s.relations {
		for _, column := range r.columns {
			if enum := column.Type.Enum; enum != nil && !column.Hidden && s.typesByOID[enum.ID] == nil {
				s.addEnum(&catalog.Table{Name: cmp.Or(expr.UnquoteIdentifier(enum.Name), "???")}, enum.Type())
			}
		}
	}
}

func (s *snapshot) addEnum(t *catalog.Table, enum datum.Type) {
	described := &sqlType{
		Type: enum, oid: enum.OID(), namespace: namespaceOf(t.Namespace), owner: s.ownerOf(t), name: t.Name, comment: t.Comment, kind: "e", category: "E",
		length: int(enum.Size()), array: enum.ArrayOf().OID(), functions: "enum_",
	}
	s.addType(described)
	s.addType(described.arrayType())
	for _, value := range enum.Enum.Values {
		s.deriveOID(labelKey(described, value))
	}
}

func labelKey(t *sqlType, value datum.EnumValue) string {
	return fmt.Sprint("label ", t.oid, value.Stored)
}
func ruleKey(view *relation) string { return fmt.Sprint("rule ", view.oid) }

func (s *snapshot) fillEnums(w *writer) {
	add := w.columns("oid enumtypid enumsortorder enumlabel")
	for _, t := range s.types {
		if !t.Is(datum.Enum) {
			continue
		}
		for i, value := range t.Enum.Values {
			add(s.derived[labelKey(t, value)], t.oid, datum.NewFloat(float64(i+1)), value.Label)
		}
	}
}

func (s *snapshot) fillSequences(w *writer) {
	add := w.columns("seqrelid seqtypid seqstart seqincrement seqmax seqmin seqcache seqcycle")
	for _, r := range s.relations {
		if sequence := r.sequence; sequence != nil {
			least, greatest := sequence.Limits()
			add(r.oid, sequence.Type().OID(), sequence.Start, sequence.Increment, greatest, least, max(sequence.Cache, 1), sequence.Cycle)
		}
	}
}

// isStoredView is false of the system's own views.
func (r *relation) isStoredView() bool {
	return r.kind == viewKind && r.table != nil || r.kind == materializedKind
}

// fillRules lists the rule that PostgreSQL keeps a view's query in. Dependencies of a view are those of its rule.
func (s *snapshot) fillRules(w *writer) {
	add := w.columns("oid ev_class")
	for _, r := range s.relations {
		if r.isStoredView() {
			add(s.derived[ruleKey(r)], r.oid)
		}
	}
}

// addObjectDependencies adds those of a table or a view on sequences, enums and other relations.
func (s *snapshot) addObjectDependencies(r *relation, add func(...any)) {
	if r.sequence != nil {
		return
	}
	for _, id := range r.table.Enums() {
		add(relationClass, r.oid, 0, typeClass, uint32(id), 0, normalDependency)
	}
	for i, column := range r.attributes {
		for _, sequence := range s.drawnFrom(column) {
			add(defaultClass, s.derived[defaultKey(r, i)], 0, relationClass, sequence.oid, 0, normalDependency)
		}
	}
	if !r.isStoredView() {
		return
	}
	rule := s.derived[ruleKey(r)]
	add(rewriteClass, rule, 0, relationClass, r.oid, 0, internalDependency)
	for _, binding := range r.table.Query().Relations {
		if s.byOID[uint32(binding.ID)] != nil {
			add(rewriteClass, rule, 0, relationClass, uint32(binding.ID), 0, normalDependency)
		}
	}
	names, _ := logical.NamedObjects(s.schema, r.table, r.table.Query()) // whoever asks for the view's definition gets the error
	for _, name := range names {
		if named := s.byName[keyOf(name)]; named != nil && named != r {
			add(rewriteClass, rule, 0, relationClass, named.oid, 0, normalDependency)
		}
	}
	for _, id := range s.system.ViewBuilder(s.schema, r.table).KeysUnder(s.schema, r.table) {
		if table := s.byOID[uint32(id)]; table != nil {
			for _, c := range table.constraints {
				if c.kind == primaryConstraint {
					add(rewriteClass, rule, 0, constraintClass, c.oid, 0, normalDependency)
				}
			}
		}
	}
}

// drawnFrom returns the visible sequences that a column's default names.
func (s *snapshot) drawnFrom(column *catalog.Column) (sequences []*relation) {
	column.Default.Walk(func(e *expr.Expr) bool {
		if name, ok := catalog.DrawsFrom(e); ok {
			if r := s.byName[keyOf(name)]; r != nil {
				sequences = append(sequences, r)
			}
		}
		return true
	})
	return sequences
}

func viewDefinition(c call) (any, error) {
	r, err := c.relation(0)
	if r == nil || !r.isStoredView() {
		return nil, err
	}
	query, err := c.system.ViewBuilder(c.schema, r.table).ViewQuery(c.schema, r.table)
	return " " + query + ";", err
}

// lastValue is pg_sequence_last_value. It gives NULL for a sequence that has not been used, or that the user may not read.
func lastValue(c call) (any, error) {
	r := c.byOID[c.oid(0)]
	if r == nil || r.sequence == nil {
		return nil, nil
	}
	if c.user.CheckSequence(c.schema, *r.sequence, catalog.Usage|catalog.Select) != nil {
		return nil, nil
	}
	value, called, err := c.node.sequences.Last(c.env.Context, r.sequence.Sequence)
	return choose[any](called, value, nil), err
}
