package plan

import (
	"testing"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// Allocations stand for the work, as they do not depend on the machine.
func TestAProofAboutLargeConditionsGivesUp(t *testing.T) {
	anyOf := func(first, count int) *expr.Expr {
		arms, integer := make([]*expr.Expr, count), datum.Int8.Type()
		for i := range arms {
			arms[i] = expr.NewCompare(expr.Equal, expr.NewColumn(0, integer), expr.NewConst(datum.NewInt(int64(first+i)), integer))
		}
		return expr.NewOr(arms...)
	}
	facts, goal := []*expr.Expr{anyOf(0, 5000)}, anyOf(-1000, 1000)
	allocations := testing.AllocsPerRun(1, func() {
		if implies(facts, goal) {
			t.Error("a wrong proof")
		}
	})
	if allocations > 5e6 {
		t.Errorf("it took %.0f allocations", allocations)
	}
}
