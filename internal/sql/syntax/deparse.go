package syntax

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/base/pgerr"
)

// maxPrintedHeight bounds the nested messages of a tree that is printed. An operator takes two. The printer
// needs up to 2 KB of its stack of 8 MB for each, which is over ten times as much as the parser does.
const maxPrintedHeight = 3000

// Deparse returns a text that parses to the given tree, which Parse has returned or could have.
//
// The library's printer leaves out parentheses that matter, as in (a OR b) IS NULL. So its text is
// parsed again and compared. If it differs, every operand is put in parentheses, and that is checked too.
func Deparse(tree *pg.Node) (string, error) {
	want := withoutLocations(proto.CloneOf(tree))
	text, err := deparseAs(tree, want)
	if err != nil {
		tree = proto.CloneOf(tree)
		Each(tree, parenthesizeOperands)
		Each(tree, quoteWindowNames)
		text, err = deparseAs(tree, want)
	}
	if err != nil {
		unqualifyMisprinted(tree)
		unqualifyMisprinted(want)
		text, err = deparseAs(tree, want)
	}
	return text, err
}

// unqualifyMisprinted takes pg_catalog off the built-in names that the printer would take for SQL's own syntax.
func unqualifyMisprinted(tree *pg.Node) {
	Each(tree, func(t *pg.TypeName) {
		if t.Typmods == nil && slices.Equal(Names(t.Names), []string{"pg_catalog", "bpchar"}) {
			t.Names = t.Names[1:]
		}
	})
	Each(tree, func(call *pg.FuncCall) {
		if call.Funcformat != pg.CoercionForm_COERCE_SQL_SYNTAX && slices.Equal(Names(call.Funcname), []string{"pg_catalog", "overlay"}) {
			call.Funcname = call.Funcname[1:]
		}
	})
}

// deparseAs prints a tree, and fails unless the text parses to want.
func deparseAs(tree, want *pg.Node) (string, error) {
	errUnprintable := pgerr.Unsupported("storing this query")
	encoded, err := encode(tree)
	if err != nil {
		return "", err
	}
	text, err := parser.DeparseFromProtobuf(encoded)
	if err != nil {
		return "", errUnprintable.WithDetail("%v", err)
	}
	if _, err := Split(nil, text); err != nil {
		return "", err
	}
	if got, err := Parse(text); err != nil || !proto.Equal(withoutLocations(got), want) {
		return "", errUnprintable.WithDetail("It cannot be printed in a form that means the same.")
	}
	return text, nil
}

// encode returns a tree as the printer takes it, unless it is too deep for that.
func encode(tree *pg.Node) ([]byte, error) {
	result, _ := pg.Parse("") // for the version of the trees
	result.Stmts = []*pg.RawStmt{{Stmt: tree}}
	encoded, err := proto.Marshal(result)
	if err != nil {
		return nil, errEncoding
	}
	if (proto.UnmarshalOptions{RecursionLimit: maxPrintedHeight}).Unmarshal(encoded, new(pg.ParseResult)) != nil {
		return nil, errTooDeep
	}
	return encoded, nil
}

// Fingerprint returns bytes that two subqueries share if they are written alike, wherever they stand.
func Fingerprint(n *pg.SubLink) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(withoutLocations(&pg.Node{Node: &pg.Node_SubLink{SubLink: proto.CloneOf(n)}}))
}

func withoutLocations(tree *pg.Node) *pg.Node {
	Each(tree, func(node proto.Message) {
		message := node.ProtoReflect()
		if field := message.Descriptor().Fields().ByName("location"); field != nil {
			message.Clear(field)
		}
	})
	return tree
}

// quoteWindowNames does what the printer forgets.
func quoteWindowNames(window *pg.WindowDef) {
	if window.Name != "" {
		window.Name = `"` + strings.ReplaceAll(window.Name, `"`, `""`) + `"`
	}
}

// parenthesizeOperands makes each operand that is not a single word a row of one field, which is printed as (x).
func parenthesizeOperands(n *pg.Node) {
	// The printer would turn 't'::boolean into true.
	toBoolean := slices.Equal(Names(n.GetTypeCast().GetTypeName().GetNames()), []string{"pg_catalog", "bool"})
	for _, operand := range operandsOf(n) {
		constant := operand.GetAConst()
		negative := constant.GetIval().GetIval() < 0 || strings.HasPrefix(constant.GetFval().GetFval(), "-")
		if operand.GetNode() == nil || operand.GetColumnRef() != nil || operand.GetRowExpr() != nil || constant != nil && !negative && !toBoolean {
			continue
		}
		operand.Node = &pg.Node_RowExpr{RowExpr: &pg.RowExpr{Args: []*pg.Node{{Node: operand.Node}}, RowFormat: pg.CoercionForm_COERCE_IMPLICIT_CAST}}
	}
}

// operandsOf returns the expressions that a node is printed beside, with no brackets of its own between them.
func operandsOf(n *pg.Node) []*pg.Node {
	switch n := n.Node.(type) {
	case *pg.Node_AExpr:
		left, right := []*pg.Node{n.AExpr.Lexpr}, n.AExpr.Rexpr
		switch {
		case right.GetList() != nil:
			return append(left, right.GetList().Items...)
		case n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_SIMILAR: // the printer takes this call apart
			return append(left, right.GetFuncCall().GetArgs()...)
		}
		return append(left, right)
	case *pg.Node_FuncCall:
		if n.FuncCall.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX {
			return n.FuncCall.Args
		}
	case *pg.Node_BoolExpr:
		return n.BoolExpr.Args
	case *pg.Node_NullTest:
		return []*pg.Node{n.NullTest.Arg}
	case *pg.Node_BooleanTest:
		return []*pg.Node{n.BooleanTest.Arg}
	case *pg.Node_TypeCast:
		return []*pg.Node{n.TypeCast.Arg}
	case *pg.Node_CollateClause:
		return []*pg.Node{n.CollateClause.Arg}
	case *pg.Node_SubLink:
		return []*pg.Node{n.SubLink.Testexpr}
	case *pg.Node_AIndirection:
		return []*pg.Node{n.AIndirection.Arg}
	}
	return nil
}
