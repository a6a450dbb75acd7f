package plpgsql

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/expr"
)

// maxJudgedBytes bounds the bodies that OnlyComputes parses, since the planner calls it without a meter.
const maxJudgedBytes = 8 << 10

// OnlyComputes reports whether a routine is certain to touch no table, to change nothing and to send no notice,
// whatever volatility it has declared. Nobody can then tell when it is called. Most routines are volatile only
// because that is the default. A body that has anything but the statements and calls listed here counts as unsafe.
func OnlyComputes(schema *catalog.Schema, r *catalog.Routine) bool {
	if len(r.Body) > maxJudgedBytes {
		return false
	}
	program, err := Parse(r, new(expr.Meter))
	return err == nil && effectsJudge{schema}.allCompute(program.body)
}

type effectsJudge struct{ schema *catalog.Schema }

func (j effectsJudge) allCompute(list []*statement) bool {
	return !slices.ContainsFunc(list, func(s *statement) bool { return !j.computes(s) })
}

func (j effectsJudge) computes(s *statement) bool {
	switch s.kind {
	case "block", "assign", "return", "result", "assert", "exit", "loop", "while", "fori", "foreach_a":
	case "if", "if_elsif", "case", "case_when":
	case "raise":
		if severities[s.Level] != "" {
			return false
		}
	default:
		return false
	}
	queries := slices.Concat([]*Query{s.Expr, s.Cond, s.Lower, s.Upper, s.Step, s.Tested, s.subscript}, s.Params)
	for _, node := range s.Options {
		_, option := node.open()
		queries = append(queries, option.Expr)
	}
	for _, d := range s.declarations {
		queries = append(queries, d.initial)
	}
	return !slices.ContainsFunc(queries, j.mayHaveEffects) && j.allCompute(slices.Concat(s.body, s.branches, s.otherwise))
}

func (j effectsJudge) mayHaveEffects(q *Query) bool {
	if q == nil {
		return false
	}
	tree, err := syntax.Parse(q.Text)
	if err != nil || tree.GetSelectStmt() == nil {
		return true
	}
	// Every part of a name is a String, so this also finds a routine that is called as a field: t.f.
	namesRoutine := func(name *pg.String) bool { return len(j.schema.Overloads(name.Sval)) > 0 }
	return syntax.Contains(tree, namesRoutine) || syntax.Contains(tree, func(*pg.RangeVar) bool { return true }) ||
		syntax.Contains(tree, func(call *pg.FuncCall) bool {
			builtins := expr.Builtins(call.Funcname[len(call.Funcname)-1].GetString_().GetSval())
			return len(builtins) == 0 || slices.ContainsFunc(builtins, func(f *expr.Func) bool { return f.Volatility == expr.Volatile })
		})
}
