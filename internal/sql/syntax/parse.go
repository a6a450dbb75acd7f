// Package syntax turns SQL text into parse trees, with PostgreSQL's own parser.
//
// That parser is C: it recurses without checking its stack, and it is slow
// beside a read by key. So a small lexer runs first. Split cuts a text into
// statements and refuses any that is too deep or too large, and Lift takes the
// literals out of a statement, so that its look-alikes share one tree and plan.
//
// Only a Statement from Split, or the shape that Lift made of one, may be parsed.
package syntax

import (
	"errors"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"ledgerline/internal/pgerr"
)

// Parse returns the tree of one statement. An error's position counts bytes,
// like those in the tree.
func Parse(text string) (*pg.Node, error) {
	result, err := pg.Parse(text)
	if failure, ok := errors.AsType[*parser.Error](err); ok {
		syntaxError := pgerr.New(pgerr.SyntaxError, "%s", failure.Message)
		syntaxError.Position = bytePosition(text, failure.Cursorpos)
		return nil, syntaxError
	}
	if err != nil { // an escape made a string that is not text
		return nil, errEncoding
	}
	if len(result.Stmts) != 1 {
		return nil, pgerr.New(pgerr.SyntaxError, "syntax error: expected one statement")
	}
	return result.Stmts[0].Stmt, nil
}

// bytePosition converts a position in characters. Both count from 1; 0 is none.
func bytePosition(text string, characters int) int32 {
	if characters == 0 {
		return 0
	}
	for offset := range text {
		if characters--; characters == 0 {
			return int32(offset + 1)
		}
	}
	return int32(len(text) + 1)
}

// Names returns the parts of a dotted name.
func Names(parts []*pg.Node) []string {
	names := make([]string, len(parts))
	for i, part := range parts {
		names[i] = part.GetString_().GetSval()
	}
	return names
}
