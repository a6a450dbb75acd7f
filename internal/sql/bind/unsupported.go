package bind

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
)

// These match what PostgreSQL has and Ledgerline lacks, so that a user is told
// that it is unsupported, not that it is misspelt.
var (
	absentTypes = anyOf(`
		jsonpath xml money macaddr8? timetz tid xid8? cid pg_lsn record
		point line lseg box path polygon circle
		reg(oper|operator|dictionary|collation)
		(int4|int8|num|ts|tstz|date)(multi)?range`)
	absentFunctions = anyOf(`
		.*json.* .*xml.* xpath.* pg_.* txid_.* lo_.* has_.*_privilege .*_description ts_.* .*ts(vector|query)
		regexp_.* array_.*
		corr covar_.* regr_.* percentile_.* mode
		currval setval lastval setseed current_time timetz timeofday overlaps
		to_(date|number|ascii|reg.*) make_(interval|time|timestamptz) justify_.* date_bin
		hash.* gcd lcm factorial width_bucket min_scale cotd a?(sin|cos|tan)[dh] atan2d
		normalize is_normalized unistr parse_ident convert current_query
		pgp_.* (en|de)crypt(_iv)? (de)?armor format_type inet_.* abbrev (int4|int8|num|ts|tstz|date)range`)
)

func anyOf(patterns string) *regexp.Regexp {
	return regexp.MustCompile("^(" + strings.Join(strings.Fields(patterns), "|") + ")$")
}

func unsupportedNode(n *pg.Node) error {
	switch n.GetNode().(type) {
	case *pg.Node_RowExpr:
		return pgerr.Unsupported("a row outside a comparison")
	case *pg.Node_NamedArgExpr:
		return pgerr.Unsupported("a named argument")
	case *pg.Node_GroupingFunc, *pg.Node_GroupingSet:
		return pgerr.Unsupported("a grouping set")
	case *pg.Node_CurrentOfExpr:
		return pgerr.Unsupported("WHERE CURRENT OF")
	case *pg.Node_MultiAssignRef:
		return pgerr.Unsupported("assigning to several columns at once")
	}
	return pgerr.Unsupported("an expression of the kind %s", proto.MessageName(contents(n)).Name())
}
