package plan

import (
	"slices"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// implies reports whether goal is true of every row of which all the facts are.
// It may miss a proof, but never makes a wrong one. A nil goal is true.
func implies(facts []*expr.Expr, goal *expr.Expr) bool { return new(prover).implies(facts, goal) }

// Trying every arm of every OR on both sides takes exponential time, and each step looks at
// its facts and its goal in full.
const (
	maxSteps        = 2000    // of one proof
	maxNodesVisited = 1 << 20 // by all the proofs of one prover
)

type prover struct{ steps, visited int }

func (p *prover) implies(facts []*expr.Expr, goal *expr.Expr) bool {
	p.steps = maxSteps
	return goal == nil || p.prove(facts, goal)
}

func (p *prover) prove(facts []*expr.Expr, goal *expr.Expr) bool {
	const factsPerStep = 32
	p.steps -= 1 + len(facts)/factsPerStep
	if p.steps < 0 || p.visited > maxNodesVisited {
		return false
	}
	count := func(*expr.Expr) bool { p.visited++; return true }
	goal.Walk(count)
	for _, fact := range facts {
		fact.Walk(count)
	}
	proven := func(part *expr.Expr) bool { return p.prove(facts, part) }
	switch {
	case slices.ContainsFunc(facts, goal.Equal), provedByValues(facts, goal):
		return true
	case goal.Op == expr.And:
		return every(goal.Args, proven)
	case goal.Op == expr.Or && slices.ContainsFunc(goal.Args, proven):
		return true
	}
	return slices.ContainsFunc(facts, func(fact *expr.Expr) bool {
		return fact.Op == expr.Or && every(fact.Args, func(arm *expr.Expr) bool { return p.prove(arm.Conjuncts(), goal) })
	})
}

func every[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

// provedByValues proves a goal about one subject, such as a > 0, by comparing
// the values that it allows with those that the facts allow.
func provedByValues(facts []*expr.Expr, goal *expr.Expr) bool {
	subject := subjectOf(goal)
	allowed := constrain(subject, goal)
	if allowed == nil || !allowed.exact || goal.Volatility() != expr.Immutable {
		return false
	}
	possible := valueSet{intervals: notNull.intervals, null: true}
	for _, fact := range facts[:min(len(facts), maxConstraints)] {
		if rejectsNull(fact, subject) {
			possible.null = false
		}
		if c := constrain(subject, fact); c != nil && fact.Volatility() == expr.Immutable {
			if values, err := c.values(nil); err == nil {
				possible = possible.intersect(values)
			}
		}
	}
	values, err := allowed.values(nil)
	return err == nil && possible.within(values)
}

// subjectOf guesses what a condition is about.
func subjectOf(condition *expr.Expr) *expr.Expr {
	switch op := condition.Op; {
	case op == expr.And, op == expr.Or, op == expr.Not:
		return subjectOf(condition.Args[0])
	case op.IsComparison() && isRowIndependent(condition.Args[0]):
		return condition.Args[1]
	case op.IsComparison(), op == expr.In, op == expr.Any, op == expr.IsNull, op == expr.Distinct:
		return condition.Args[0]
	}
	return condition
}

// rejectsNull reports whether a condition cannot be true while subject is NULL,
// whatever its parameters are.
func rejectsNull(condition, subject *expr.Expr) bool {
	isSubject := func(e *expr.Expr) bool {
		return e.Equal(subject) || e.Op == expr.Cast && e.Args[0].Equal(subject)
	}
	switch op := condition.Op; {
	case op.IsComparison(), isLike(condition):
		return slices.ContainsFunc(condition.Args, isSubject)
	case op == expr.In, op == expr.Any, op == expr.RowCompare:
		return isSubject(condition.Args[0])
	}
	return false
}

// asBoundNow drops the casts of a varchar to text that an index of format version 2 has on its operands, as the binder does.
func asBoundNow(e *expr.Expr) *expr.Expr {
	return e.Rewrite(func(e *expr.Expr) *expr.Expr {
		for i, arg := range e.Args {
			takesText := e.Op.IsComparison() || e.Op == expr.Call && i < len(e.Func.Args) && e.Func.Args[i].Is(datum.Text)
			if takesText && arg.Op == expr.Cast && arg.Type == datum.Text.Type() && arg.Args[0].Type.Is(datum.Varchar) {
				bare := *e
				bare.Args = slices.Clone(e.Args)
				bare.Args[i] = arg.Args[0]
				return asBoundNow(&bare)
			}
		}
		return nil
	})
}

// simplify computes the parts of e that are constant, so that two spellings of
// one expression compare equal. If that fails, it is left to fail at execution.
func (p *planner) simplify(e *expr.Expr) *expr.Expr {
	if folded, err := e.Simplify(p.Env); err == nil {
		return folded
	}
	return e
}
