package catalog

import (
	"slices"
	"strings"

	"ledgerline/internal/value/expr"
)

// Needs reports whether PostgreSQL would need one of the Extensions for the schema's definitions.
func (s *Schema) Needs(extension string) (needs bool) {
	for _, t := range s.tables {
		t.visitExprs(func(e **expr.Expr) {
			needs = needs || (*e).Contains(func(part *expr.Expr) bool {
				return part.Op == expr.Call && expr.ExtensionFunctions[part.Func.Name] == extension
			})
		})
		if view := t.Query(); view != nil {
			needs = needs || slices.ContainsFunc(view.Functions, func(name string) bool { return expr.ExtensionFunctions[name] == extension })
		}
		if t.Routine != nil {
			text := strings.ToLower(s.RoutineDefinition(t, func(*Table, string) string { return "" }))
			for name, of := range expr.ExtensionFunctions {
				needs = needs || of == extension && len(s.routines[name]) == 0 && strings.Contains(text, name+"(")
			}
		}
	}
	return needs || s.IndexNeeding(extension) != nil
}
