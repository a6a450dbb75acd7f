package catalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/expr"
)

// maxNameBytes is where PostgreSQL's parser cuts an identifier. A longer name
// could not be typed.
const maxNameBytes = 63

// chooseName names an object as PostgreSQL does: table_columns_label, with a number after the label if
// that is taken. The longer of the first two parts is cut until the name fits. columns may be empty.
func chooseName(table, columns, label string, taken func(string) bool) string {
	if columns != "" {
		columns = "_" + columns
	}
	suffix := "_" + label
	for n := 1; ; n++ {
		first, second := len(table), len(columns)
		for first+second+len(suffix) > maxNameBytes {
			if first >= second {
				first--
			} else {
				second--
			}
		}
		name := strings.ToValidUTF8(table[:first], "") + strings.ToValidUTF8(columns[:second], "") + suffix
		if !taken(name) {
			return name
		}
		suffix = "_" + label + strconv.Itoa(n)
	}
}

// constraintNames returns the names of the constraints without an index, of the other tables in a table's namespace. PostgreSQL chooses none of them again.
func (s *Schema) constraintNames(of *Table) map[string]bool {
	names := map[string]bool{}
	for id, t := range s.tables {
		if id == of.ID || t.Namespace != of.Namespace {
			continue
		}
		for i := 0; i < len(t.Checks); i++ {
			names[t.Checks[i].Name] = true
		}
		for i := 0; i < len(t.ForeignKeys); i++ {
			names[t.ForeignKeys[i].Name] = true
		}
	}
	return names
}

// NameIndexes names those of t's indexes that have no name. t must be a Clone.
func (s *Schema) NameIndexes(t *Table) {
	for i, ix := range t.Indexes {
		if ix.Name == "" {
			named := *ix
			named.Name = s.chooseIndexName(t, ix)
			t.Indexes[i] = &named
		}
	}
}

// chooseIndexName takes t's names from t, which may be newer than the table that s has.
func (s *Schema) chooseIndexName(t *Table, ix *Index) string {
	own := t.Names()
	taken := func(local string) bool {
		name := t.Sibling(local)
		holder := s.byName[name]
		return holder != nil && holder.ID != t.ID || slices.Contains(own, name) || s.Reserved(nil, []Name{name})
	}
	switch {
	case ix.Primary && ix.Constraint:
		return chooseName(t.Name, "", "pkey", taken)
	case ix.Primary:
		return chooseName(t.Name, "", "rows", taken)
	}
	label := "idx"
	if ix.Exclusion {
		label = "excl"
	} else if ix.Constraint {
		label = "key"
	}
	return chooseName(t.Name, strings.Join(ix.ColumnNames(t), "_"), label, taken)
}

// ColumnNames returns the names that PostgreSQL gives the index's keys and included columns. One that repeats gets a number.
func (ix *Index) ColumnNames(t *Table) (names []string) {
	add := func(label string) {
		name := label
		for n := 1; slices.Contains(names, name); n++ {
			number := strconv.Itoa(n)
			name = strings.ToValidUTF8(label[:min(len(label), maxNameBytes-len(number))], "") + number
		}
		names = append(names, name)
	}
	for _, key := range ix.Keys {
		add(cmp.Or(labelOf(t, key.Expr), "expr"))
	}
	for _, position := range ix.Included(t) {
		add(t.ColumnName(position))
	}
	return names
}

// labelOf returns the name that an expression would have in a select list, or "".
func labelOf(t *Table, e *expr.Expr) string {
	switch e.Op {
	case expr.Column:
		return t.ColumnName(e.Index)
	case expr.Cast:
		return cmp.Or(labelOf(t, e.Args[0]), e.Type.Kind.String())
	case expr.Array:
		return "array"
	case expr.Coalesce:
		return "coalesce"
	case expr.Case, expr.Switch:
		return cmp.Or(labelOf(t, e.Args[len(e.Args)-1]), "case")
	case expr.Call:
		if name := e.Func.Name; name[0] >= 'a' && name[0] <= 'z' {
			return name
		}
	}
	return ""
}

// CheckFree returns an error if one of the names is in use, or is given twice.
// An empty name stands for one that is yet to be chosen.
func (s *Schema) CheckFree(names ...Name) error {
	given := map[Name]bool{}
	for _, name := range names {
		if name.Local != "" && (s.Has(name) || given[name]) {
			return pgerr.New(pgerr.DuplicateTable, "relation %q already exists", name)
		}
		given[name] = true
	}
	return nil
}

// checkStillFree is CheckFree for the names of a draft, which were free when it took them. Those of a new
// table's keys and sequences are as a rule chosen for it, so a retry would find others.
func (s *Schema) checkStillFree(t *Table, isNew bool) error {
	err := s.CheckFree(t.Names()...)
	isGiven := func(ix *Index) bool { return !ix.Primary && !ix.Constraint && s.Has(t.Sibling(ix.Name)) }
	if err != nil && isNew && !s.Has(t.FullName()) && !slices.ContainsFunc(t.Indexes, isGiven) {
		return ErrConflict(t.Name)
	}
	return err
}

// BeingAltered returns the table that a name belongs to, if that has an Alteration.
func (s *Schema) BeingAltered(name Name) *Table {
	if s.Has(name) && s.byName[name].Alteration != nil {
		return s.byName[name]
	}
	return nil
}

// IsProvisional reports whether a name belongs to something that a job is still adding, or is dropping.
func (s *Schema) IsProvisional(name Name) bool {
	if _, ix := s.Index(name); ix != nil {
		return !ix.State.Reads()
	}
	t := s.byName[name]
	if t == nil || t.Alteration == nil {
		return false
	}
	t = t.Clone()
	t.Alteration = nil
	return !slices.Contains(t.Names(), name)
}
