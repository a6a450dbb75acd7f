package catalog

import (
	"slices"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/expr"
)

// maxNameBytes is where PostgreSQL's parser cuts an identifier. A longer name
// could not be typed.
const maxNameBytes = 63

// chooseName names an object as PostgreSQL does: stem_label, with a number
// after the label if that is taken.
func chooseName(stem, label string, taken func(string) bool) string {
	suffix := "_" + label
	for n := 1; ; n++ {
		name := strings.ToValidUTF8(stem[:min(len(stem), maxNameBytes-len(suffix))], "") + suffix
		if !taken(name) {
			return name
		}
		suffix = "_" + label + strconv.Itoa(n)
	}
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
	taken := func(name string) bool {
		holder := s.byName[name]
		return holder != nil && holder.ID != t.ID || slices.Contains(own, name) || s.Reserved(nil, []string{name})
	}
	switch {
	case ix.Primary && ix.Constraint:
		return chooseName(t.Name, "pkey", taken)
	case ix.Primary:
		return chooseName(t.Name, "rows", taken)
	}
	parts := []string{t.Name}
	for _, key := range ix.Keys {
		parts = append(parts, key.Label(t))
	}
	for _, position := range ix.Include {
		parts = append(parts, t.ColumnName(position))
	}
	label := "idx"
	if ix.Constraint {
		label = "key"
	}
	return chooseName(strings.Join(parts, "_"), label, taken)
}

// Label returns the name that PostgreSQL gives the key's column in the index.
func (k Key) Label(t *Table) string {
	if position, ok := k.Column(); ok {
		return t.ColumnName(position)
	}
	if k.Expr.Op == expr.Call && expr.QuoteIdentifier(k.Expr.Func.Name) == k.Expr.Func.Name {
		return k.Expr.Func.Name
	}
	return "expr"
}

// CheckFree returns an error if one of the names is in use, or is given twice.
// An empty name stands for one that is yet to be chosen.
func (s *Schema) CheckFree(names ...string) error {
	given := map[string]bool{}
	for _, name := range names {
		if name != "" && (s.Has(name) || given[name]) {
			return pgerr.New(pgerr.DuplicateTable, "relation %q already exists", name)
		}
		given[name] = true
	}
	return nil
}

// BeingAltered returns the table that a name belongs to, if that has an Alteration.
func (s *Schema) BeingAltered(name string) *Table {
	if s.Has(name) && s.byName[name].Alteration != nil {
		return s.byName[name]
	}
	return nil
}

// IsProvisional reports whether a name belongs to something that a job is still adding, or is dropping.
func (s *Schema) IsProvisional(name string) bool {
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
