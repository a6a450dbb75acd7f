package bind

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
)

// parameterNames has those of the built-in functions, as PostgreSQL names them. Most have none.
var parameterNames = map[string]string{
	"make_interval":    "years months weeks days hours mins secs",
	"make_date":        "year month day",
	"make_time":        "hour min sec",
	"make_timestamp":   "year month mday hour min sec",
	"make_timestamptz": "year month mday hour min sec timezone",
	"jsonb_set":        "jsonb_in path replacement create_if_missing",
	"jsonb_insert":     "jsonb_in path replacement insert_after",
}

var errPositionalAfterNamed = pgerr.New(pgerr.SyntaxError, "positional argument cannot follow named argument")

// inOrder returns the arguments of a call of a built-in function as if none were named.
func (b *Binder) inOrder(function string, args []*pg.Node) ([]*pg.Node, error) {
	first := slices.IndexFunc(args, func(n *pg.Node) bool { return n.GetNamedArgExpr() != nil })
	if first < 0 || parameterNames[function] == "" {
		return args, nil
	}
	names := strings.Fields(parameterNames[function])
	undefined := pgerr.New(pgerr.UndefinedFunction, "function %s with these named arguments does not exist", function).
		WithHint("Its parameters are %s.", strings.Join(names, ", "))
	ordered := slices.Clone(args[:first])
	for _, arg := range args[first:] {
		named := arg.GetNamedArgExpr()
		if named == nil {
			return nil, errPositionalAfterNamed
		}
		place := slices.Index(names, named.Name)
		ordered = append(ordered, make([]*pg.Node, max(place+1-len(ordered), 0))...)
		if place < first {
			return nil, undefined
		} else if ordered[place] != nil {
			return nil, pgerr.New(pgerr.SyntaxError, "argument name %q used more than once", named.Name)
		}
		ordered[place] = named.Arg
	}
	for i := range ordered {
		if ordered[i] == nil && function != "make_interval" { // no other has a default before its last parameter
			return nil, undefined
		} else if ordered[i] == nil {
			ordered[i] = pg.MakeAConstIntNode(0, -1)
		}
	}
	return ordered, b.CheckUpgraded("a named argument of " + function)
}
