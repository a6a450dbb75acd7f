// Package syntax turns SQL text into parse trees, with PostgreSQL's own parser.
//
// That parser is written in C. It recurses without checking its stack, and it is
// slow compared with a point read. So a small lexer runs first. Split cuts a text
// into statements, and refuses any that is too deep or too large. Parameterize
// replaces a statement's literals with parameters, so that statements which differ
// only in their literals share one tree and one plan.
//
// Parse may be given only the text of a Statement from Split, or its parameterized form.
package syntax

import (
	"cmp"
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"ledgerline/internal/base/pgerr"
)

// Parse returns the tree of one statement. An error's position counts bytes,
// like those in the tree.
func Parse(text string) (*pg.Node, error) {
	result, err := pg.Parse(withoutVerticalTabs(text))
	if failure, ok := errors.AsType[*parser.Error](err); ok {
		if strings.HasSuffix(failure.Message, "at end of input") && opensAtomicBody(text) {
			return nil, pgerr.Unsupported("BEGIN ATOMIC").WithHint("Give the body as a string.")
		}
		syntaxError := pgerr.New(pgerr.SyntaxError, "%s", failure.Message)
		if strings.HasPrefix(failure.Message, "frame ") { // the parser does not pass its codes on
			syntaxError.Code = pgerr.WindowingError
		}
		syntaxError.Position = bytePosition(text, failure.Cursorpos)
		return nil, syntaxError
	}
	if err != nil && strings.Contains(err.Error(), "recursion depth") { // the decoder exports none of its errors
		return nil, errTooDeep
	}
	if err != nil { // an escape made a string that is not text
		return nil, errEncoding
	}
	if len(result.Stmts) != 1 {
		return nil, pgerr.New(pgerr.SyntaxError, "syntax error: expected one statement")
	}
	if alter := result.Stmts[0].Stmt.GetAlterEnumStmt(); alter != nil {
		markEmptyLabel(alter, text)
	}
	return result.Stmts[0].Stmt, nil
}

// opensAtomicBody reports whether a routine's definition has a body of several statements, which Split has cut at its first semicolon.
func opensAtomicBody(text string) bool {
	l := lexer{text: text}
	if !l.next().is("create") {
		return false
	}
	for before, t := l.next(), l.next(); t.kind != end; before, t = t, l.next() {
		if before.is("begin") && t.is("atomic") {
			return true
		}
	}
	return false
}

// withoutVerticalTabs drops the backslash of each \v in an escape string. The parser is PostgreSQL 17's, to which
// that is a vertical tab, and to 15 it is a v. Spaces after the string keep the positions of all that follows.
func withoutVerticalTabs(text string) string {
	if !strings.Contains(text, `\v`) {
		return text
	}
	changed, l := []byte(text), lexer{text: text}
	for t := l.next(); t.kind != end; t = l.next() {
		if t.kind == opaque && t.text[0]|0x20 == 'e' {
			shorter := verticalTabs.Replace(t.text)
			copy(changed[t.start:], shorter+strings.Repeat(" ", len(t.text)-len(shorter)))
		}
	}
	return string(changed)
}

var verticalTabs = strings.NewReplacer(`\\`, `\\`, `\v`, "v")

// EmptyLabel stands for an empty old label or neighbor in ALTER TYPE, where "" means that there is none. No statement can spell it.
const EmptyLabel = "\x00"

// markEmptyLabel tells the forms of the statement apart by their last keyword, which comes after the type's name.
func markEmptyLabel(s *pg.AlterEnumStmt, text string) {
	var last token
	l := lexer{text: text}
	for t := l.next(); t.kind != end; t = l.next() {
		if t.isAny("value", "to", "before", "after") {
			last = t
		}
	}
	if last.is("to") {
		s.OldVal = cmp.Or(s.OldVal, EmptyLabel)
	} else if last.isAny("before", "after") {
		s.NewValNeighbor = cmp.Or(s.NewValNeighbor, EmptyLabel)
	}
}

// bytePosition converts a position in characters. Both count from 1; 0 is none.
func bytePosition(text string, characters int) int32 {
	if characters == 0 {
		return 0
	}
	for offset := range text {
		characters--
		if characters == 0 {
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

// Contains reports whether a tree has a node of the type T that matches.
func Contains[T proto.Message](tree proto.Message, matches func(T) bool) (found bool) {
	if node, ok := tree.(T); ok && matches(node) {
		return true
	}
	tree.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for i := 0; i < value.List().Len() && !found; i++ {
				found = Contains(value.List().Get(i).Message().Interface(), matches)
			}
		default:
			found = Contains(value.Message().Interface(), matches)
		}
		return !found
	})
	return found
}

// Each visits every node of the type T in a tree. It may change the node.
func Each[T proto.Message](tree proto.Message, visit func(T)) {
	Contains(tree, func(node T) bool {
		visit(node)
		return false
	})
}
