package catalog

import (
	"strconv"
	"strings"

	"ledgerline/internal/expr"
	"ledgerline/internal/pgerr"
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

func (s *Schema) chooseIndexName(t *Table, ix *Index) string {
	switch {
	case ix.Primary && ix.Constraint:
		return chooseName(t.Name, "pkey", s.Has)
	case ix.Primary:
		return chooseName(t.Name, "rows", s.Has)
	}
	parts := []string{t.Name}
	for _, key := range ix.Keys {
		parts = append(parts, key.label(t))
	}
	for _, position := range ix.Include {
		parts = append(parts, t.ColumnName(position))
	}
	label := "idx"
	if ix.Constraint {
		label = "key"
	}
	return chooseName(strings.Join(parts, "_"), label, s.Has)
}

func (k Key) label(t *Table) string {
	if position, ok := k.Column(); ok {
		return t.ColumnName(position)
	}
	if k.Expr.Op == expr.Call && expr.QuoteIdentifier(k.Expr.Func.Name) == k.Expr.Func.Name {
		return k.Expr.Func.Name
	}
	return "expr"
}

func (t *Table) nameChecks() error {
	taken := map[string]bool{}
	for _, check := range t.Checks {
		if check.Name != "" && taken[check.Name] {
			return pgerr.New(pgerr.DuplicateObject, "check constraint %q already exists", check.Name)
		}
		taken[check.Name] = true
	}
	for i, check := range t.Checks {
		if check.Name != "" {
			continue
		}
		stem := t.Name
		if columns := check.Expr.Columns(); len(columns) == 1 {
			stem += "_" + t.ColumnName(columns[0])
		}
		name := chooseName(stem, "check", func(name string) bool { return taken[name] })
		t.Checks[i].Name, taken[name] = name, true
	}
	return nil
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
