package bind

import (
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// takesSearchConfig reports whether a function's first argument is a configuration of text search.
func takesSearchConfig(overloads []*expr.Func) bool {
	return len(overloads) > 0 && len(overloads[0].Args) > 0 && overloads[0].Args[0].Is(datum.RegConfig)
}

func lacksSearchConfig(name string, args []*expr.Expr) bool {
	if name != "ts_headline" {
		return len(args) == 1
	}
	return len(args) == 2 || len(args) == 3 && !args[2].Type.Is(datum.TSQuery) && (args[1].Type.Is(datum.TSQuery) || args[0].Type.IsString())
}

// withSearchConfig binds a call that leaves the configuration to the session.
func (b *Binder) withSearchConfig(name string, args []*expr.Expr) (*expr.Expr, error) {
	current := b.Functions["get_current_ts_config"]
	if current == nil {
		return nil, pgerr.New(pgerr.InvalidObjectDefinition, "%s without a configuration depends on a setting, so it cannot be stored", name).
			WithHint("Name one, as in %s('english', ...).", name)
	}
	return b.Apply(name, expr.Builtins(name), slices.Insert(args, 0, expr.NewCall(current[0])))
}

// prepareMatch turns a text on the left of @@ into a tsvector, and then one on its right into a tsquery.
func (b *Binder) prepareMatch(args []*expr.Expr) (err error) {
	left, right := b.refresh(args[0]), b.refresh(args[1])
	if !mayBeText(left) || left.Type.Is(datum.Unknown) && !mayBeText(right) {
		return nil
	}
	args[0], err = b.function("to_tsvector", []*expr.Expr{left})
	if err == nil && mayBeText(right) {
		args[1], err = b.function("plainto_tsquery", []*expr.Expr{right})
	}
	return err
}
