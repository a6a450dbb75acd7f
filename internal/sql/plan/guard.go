package plan

import (
	"math"
	"slices"

	"ledgerline/internal/sql/stats"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// A statement's best plan can depend on its parameters: a common value wants the table, and a rare one
// the index. Planning each execution would cost more than most of them do. So a generic plan has guards,
// which sort the values of the parameters into classes by how many rows they select, and the
// statement gets a plan for each class. A statement whose choices depend on no value has no guards.

// A guard estimates one number from the parameters.
type guard struct {
	// For a LIMIT or an OFFSET, count is the parameter.
	count *expr.Expr

	// For conditions on a subject, the number is the rows that meet them.
	handle     *stats.Handle
	subject    *expr.Expr
	simple     []*expr.Expr // if they all have the form subject op parameter, which takes no allocation to estimate
	constraint *constraint  // otherwise
}

// maxGuards bounds what classifying costs an execution, and makes a class fit in 64 bits.
const maxGuards, bitsPerGuard = 10, 6

func (p *planner) isParameter(e *expr.Expr) bool {
	return e.Op == expr.Param && e.Index < len(p.binder.Params)
}

func (p *planner) addGuard(g guard) {
	same := func(other guard) bool {
		return g.count.Equal(other.count) && g.handle == other.handle && g.subject.Equal(other.subject) && slices.EqualFunc(g.simple, other.simple, (*expr.Expr).Equal)
	}
	if len(p.plan.guards) < maxGuards && !slices.ContainsFunc(p.plan.guards, same) {
		p.plan.guards = append(p.plan.guards, g)
	}
}

func (p *planner) guardCount(e *expr.Expr) {
	if e.Op == expr.Cast {
		e = e.Args[0]
	}
	if p.isParameter(e) && e.Type.IsInteger() {
		p.addGuard(guard{count: e})
	}
}

// guardConditions adds guards for the conditions of a scan whose estimate matters.
func (p *planner) guardConditions(f *profile, conditions []*expr.Expr) {
	subjects, others := subjectsOf(conditions)
	// No histogram tells about these, so the values of the first execution are tried on the sample.
	p.plan.peeks = p.plan.peeks || expr.NewAnd(others...).Contains(p.isParameter)
	for _, s := range subjects {
		all, d := expr.NewAnd(s.conditions...), f.Distribution(s.Expr)
		unknowable := all.Contains(func(e *expr.Expr) bool { return !isBuiltIn(e) || e.Op == expr.Param && !p.isParameter(e) })
		if d == nil || unknowable || !all.Contains(p.isParameter) || !d.Skewed && s.constraint.shape <= points && all.Op != expr.Any {
			continue
		}
		g := guard{handle: f.handle, subject: s.Expr, simple: s.conditions}
		if !every(s.conditions, func(e *expr.Expr) bool {
			return e.Op.IsComparison() && e.Op != expr.NotEqual && e.Args[0].Equal(s.Expr) && e.Args[1].Op == expr.Param
		}) {
			g.constraint = s.constraint
		}
		p.addGuard(g)
	}
}

// Current reports whether the statistics that the plan was made from are still the newest.
func (p *Plan) Current() bool {
	for _, handle := range p.Statistics {
		if handle.Table() == nil {
			return false
		}
	}
	return true
}

// Varies reports whether a plan that is made with Input.Peek may be better.
func (p *Plan) Varies() bool {
	return len(p.Statistics) > 0 && len(p.Parameters) > 0 && (p.peeks || len(p.guards) > 0)
}

// Class returns a number that is the same for arguments which select about as many rows: within a factor of two.
// It calls newEnv if it has to evaluate expressions.
func (p *Plan) Class(args []datum.Datum, newEnv func() *expr.Env) (class uint64) {
	for i := range p.guards {
		g, rows := &p.guards[i], 0.0
		if g.count != nil {
			rows = 4 * float64(args[g.count.Index].Int()) // a small limit matters more than a few rows do
		} else if t := g.handle.Table(); t != nil && len(t.Sample) > 0 {
			rows = t.Rows * g.share(t.Distribution(g.subject), args, newEnv)
		}
		const few = 8 // rows, below which differences do not matter
		class = class<<bitsPerGuard | uint64(min(math.Ilogb(max(rows/few, 0.5))+1, 1<<bitsPerGuard-1))
	}
	return class
}

func (g *guard) share(d *stats.Distribution, args []datum.Datum, newEnv func() *expr.Env) float64 {
	if d == nil {
		return 0
	}
	if g.constraint != nil {
		set, err := g.constraint.values(newEnv())
		if err != nil {
			return 0
		}
		return shareOfSet(d, set)
	}
	low, high := 0.0, 1-d.Nulls
	for _, e := range g.simple {
		switch value := args[e.Args[1].Index]; {
		case value.IsNull():
			return 0
		case e.Op == expr.Equal:
			return d.Equal(value)
		case e.Op == expr.Less || e.Op == expr.LessEqual:
			high = min(high, d.Below(value, e.Op == expr.LessEqual))
		default:
			low = max(low, d.Below(value, e.Op == expr.Greater))
		}
	}
	return d.Between(low, high)
}
