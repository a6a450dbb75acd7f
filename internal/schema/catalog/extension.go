package catalog

import (
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/value/expr"
)

// Needs reports whether PostgreSQL would need one of the Extensions for the schema's definitions.
func (s *Schema) Needs(extension string) bool {
	return s.DependsOn(extension) || slices.ContainsFunc(s.Routines(), func(t *Table) bool { return s.textNeeds(t.Routine.Body, extension) })
}

// DependsOn is Needs without the bodies that are strings, into which PostgreSQL does not look when an extension is dropped.
func (s *Schema) DependsOn(extension string) (needs bool) {
	for _, t := range s.tables {
		t.visitExprs(func(e **expr.Expr) {
			needs = needs || (*e).Contains(func(part *expr.Expr) bool {
				return part.Op == expr.Call && part.Func.Extension() == extension
			})
		})
		if view := t.Query(); view != nil {
			needs = needs || slices.ContainsFunc(view.Functions, func(name string) bool { return expr.ExtensionFunctions[name] == extension })
		}
		for _, trigger := range t.Triggers {
			needs = needs || trigger.When != nil && s.textNeeds(trigger.When.Text, extension)
		}
		if r := t.Routine; r != nil {
			needs = needs || r.Bound && s.textNeeds(r.Body, extension) ||
				slices.ContainsFunc(r.Params, func(p Param) bool { return p.Default != nil && s.textNeeds(p.Default.Text, extension) })
		}
	}
	return needs || s.IndexNeeding(extension) != nil
}

var calledName = regexp.MustCompile(`(\bpublic\.)?(\w+)\s*\(`)

// textNeeds goes by names, and leaves out those that may mean a routine.
func (s *Schema) textNeeds(text, extension string) bool {
	text = strings.ToLower(text)
	for name, of := range expr.ExtensionFunctions {
		if of != extension || !strings.Contains(text, name) {
			continue
		}
		for _, call := range calledName.FindAllStringSubmatch(text, -1) {
			mayBeMeant := func(t *Table) bool { return call[1] == "" || s.ScopeName(t.Namespace) == PublicName }
			if call[2] == name && !slices.ContainsFunc(s.Overloads(name), mayBeMeant) {
				return true
			}
		}
	}
	return extension == "pg_trgm" && strings.Contains(text, "operator(public.")
}
