package syntax

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/value/datum"
)

// A Token is a word, a constant, a parameter, a quoted name, or one byte of punctuation.
type Token struct {
	Text  string
	Start int
	// Name is what the token means as an identifier, or a parameter's text. It is empty for any other token.
	Name string
}

// Is reports whether t is one of some keywords or symbols.
func (t Token) Is(texts ...string) bool { return token{text: t.Text}.isAny(texts...) }

// End returns the position after t.
func (t Token) End() int { return t.Start + len(t.Text) }

// Tokens returns those of a text that Split accepts.
func Tokens(text string) (tokens []Token) {
	l := lexer{text: text}
	for t := l.next(); t.kind != end; t = l.next() {
		var name string
		if t.kind == word || t.kind == parameter {
			name = strings.Map(lowerASCII, t.text)
		} else if len(t.text) > 2 && t.text[0] == '"' {
			name = strings.ReplaceAll(t.text[1:len(t.text)-1], `""`, `"`)
		}
		truncated, _ := datum.ParseText(datum.Name.Type(), name, nil)
		tokens = append(tokens, Token{t.text, t.start, truncated.Text()})
	}
	return tokens
}

// Select returns the query that has just one expression.
func Select(value *pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: &pg.SelectStmt{
		TargetList: []*pg.Node{pg.MakeResTargetNodeWithVal(value, -1)}, LimitOption: pg.LimitOption_LIMIT_OPTION_DEFAULT, Op: pg.SetOperation_SETOP_NONE,
	}}}
}

// Selected is the reverse of Select. It returns nil for any other statement.
func Selected(statement *pg.Node) *pg.Node {
	targets := statement.GetSelectStmt().GetTargetList()
	bare := Select(nil)
	bare.GetSelectStmt().TargetList = targets
	if len(targets) != 1 || !proto.Equal(statement, bare) {
		return nil
	}
	return targets[0].GetResTarget().Val
}

// ParseStored parses an expression that the catalog has as text.
func ParseStored(expression string) (*pg.Node, error) {
	tree, err := Parse("SELECT " + expression)
	if err != nil {
		return nil, err
	}
	return tree.GetSelectStmt().TargetList[0].GetResTarget().Val, nil
}

// DeparseExpr is the reverse of ParseStored.
func DeparseExpr(value *pg.Node) (string, error) {
	text, err := Deparse(Select(value))
	return strings.TrimPrefix(text, "SELECT "), err
}
