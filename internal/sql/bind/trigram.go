package bind

import (
	"regexp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// similarityOperators are pg_trgm's. Each compares a function of its operands with the setting of that name.
var similarityOperators = map[string]struct {
	function string
	swapped  bool
}{
	"%": {"similarity", false}, "<%": {"word_similarity", false}, "%>": {"word_similarity", true},
	"<<%": {"strict_word_similarity", false}, "%>>": {"strict_word_similarity", true},
}

// trigramNames are the operators and classes that a dump qualifies, since PostgreSQL puts pg_trgm into the schema public.
var trigramNames = regexp.MustCompile(`^(<{0,2}%|%>>?|<{1,3}->|<->>>?|gi(n|st)_trgm_ops)$`)

func (b *Binder) noteTrigramOperator(n *pg.A_Expr) {
	if b.OnTrigramOperator != nil {
		b.OnTrigramOperator(n)
	}
}

func mayBeText(e *expr.Expr) bool { return e.Type.IsString() || e.Type.Is(datum.Unknown) }

// similar binds one of the similarityOperators. The threshold is a stable function, so it is a constant by the time a shard sees it.
func (s clauseBinder) similar(symbol string, args []*expr.Expr) (*expr.Expr, error) {
	operator := similarityOperators[symbol]
	threshold := s.Functions["ledgerline."+operator.function+"_threshold"]
	if threshold == nil {
		return nil, pgerr.Unsupported("the operator %s, which depends on a setting, in %s", symbol, s.clause.Name).
			WithHint("Compare %s() with a number.", operator.function)
	}
	if operator.swapped {
		args[0], args[1] = args[1], args[0]
	}
	call, err := s.function(operator.function, args)
	if err != nil {
		return nil, err
	}
	return expr.NewCompare(expr.GreaterEqual, call, expr.NewCall(threshold[0])), nil
}
