package bind

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
)

func unsupportedNode(n *pg.Node) error {
	switch n.GetNode().(type) {
	case *pg.Node_RowExpr:
		return pgerr.Unsupported("a row outside a comparison")
	case *pg.Node_NamedArgExpr:
		return pgerr.Unsupported("a named argument of this function")
	case *pg.Node_GroupingFunc, *pg.Node_GroupingSet:
		return pgerr.Unsupported("a grouping set")
	case *pg.Node_CurrentOfExpr:
		return pgerr.Unsupported("WHERE CURRENT OF")
	case *pg.Node_MultiAssignRef:
		return pgerr.Unsupported("assigning to several columns at once")
	}
	return pgerr.Unsupported("an expression of the kind %s", proto.MessageName(contents(n)).Name())
}
