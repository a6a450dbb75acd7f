package plpgsql

import (
	"fmt"
	"strconv"
	"strings"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/value/datum"
)

// The parser has no catalog, and its tree leaves some things out: which block declares a variable, aliases, the
// option #variable_conflict, and the variable of a RETURN NEXT. So this file takes those from the text first.
// It gives the parser plain declarations instead, and a mark as each block's first statement.

const (
	sectionMark = "/* declarations */ "
	// nextMark goes after RETURN NEXT. It makes an expression of whatever follows, or of nothing.
	nextMark = "ALL"
)

// A declaration is one item of a DECLARE section.
type declaration struct {
	name     string
	aliasFor string
	typeName string // of a type or a table; or, with likeColumn, that of a variable, a field or a column
	initial  *Query
	cursor   *Query // of a bound cursor
	scroll   string // likewise: its option, if it has one

	likeColumn, isRow, isCursor, isConstant, notNull bool
}

var conflicts = map[string]bind.Conflict{"error": bind.Ambiguous, "use_variable": bind.UseVariable, "use_column": bind.UseColumn}

// prepare returns the text to parse, in which each statement is on the line that it was on.
func (p *Program) prepare(body string) (string, error) {
	tokens, dotted := append(syntax.Tokens(body), syntax.Token{Start: len(body)}), map[string]bool{}
	for i, t := range tokens[1:] {
		dotted[tokens[i].Name] = dotted[tokens[i].Name] || t.Is(".")
	}
	var out strings.Builder
	copied, begun := 0, false
	for i := 0; i < len(tokens)-1; i++ {
		switch t := tokens[i]; {
		case !begun && t.Is("variable_conflict"):
			p.conflict = conflicts[tokens[i+1].Name]
		case begun && !tokens[i-1].Is(";", ">", "then", "else", "loop", "begin"): // no statement begins here
		case t.Is("return") && tokens[i+1].Is("next"):
			out.WriteString(body[copied:tokens[i+1].End()] + " " + nextMark + " ")
			copied = tokens[i+1].End()
		case t.Is("declare"):
			section, length, err := parseSection(body, tokens[i:])
			if err != nil {
				return "", err
			}
			out.WriteString(body[copied:t.End()])
			for _, d := range section {
				out.WriteString(" " + d.plain(dotted[d.name]) + ";")
			}
			i += length
			copied = tokens[i].End()
			fmt.Fprintf(&out, "%s BEGIN PERFORM %s%d;", strings.Repeat("\n", strings.Count(body[t.Start:copied], "\n")), sectionMark, len(p.sections))
			p.sections = append(p.sections, section)
		}
		begun = begun || tokens[i].Is("begin")
	}
	return out.String() + body[copied:], nil
}

// restoreDeclarations replaces the mark of a block, if it has one.
func (p *Program) restoreDeclarations(block *statement) {
	if block.kind != "block" || len(block.Body) == 0 {
		return
	}
	if kind, first := block.Body[0].open(); kind == "perform" {
		number, isMark := strings.CutPrefix(first.Expr.Text, "SELECT "+sectionMark)
		if n, err := strconv.Atoi(number); isMark && err == nil && uint(n) < uint(len(p.sections)) {
			block.declarations, block.Body = p.sections[n], block.Body[1:]
		}
	}
}

// plain returns a declaration that tells the parser all that it needs. dotted says that the name is somewhere followed by a dot.
func (d *declaration) plain(dotted bool) string {
	kind := "int"
	switch {
	case d.cursor != nil:
		return quote(d.name) + " CURSOR FOR SELECT"
	case d.isCursor:
		kind = "refcursor"
	case d.isRow, dotted && !isBuiltIn(d.typeName):
		kind = "record"
	}
	if d.isConstant {
		kind = "CONSTANT " + kind
	}
	return quote(d.name) + " " + kind
}

func isBuiltIn(typeName string) (found bool) {
	if name, err := syntax.ParseTypeName(typeName); err == nil {
		_, found = datum.KindNamed(bind.BuiltinName(name.Names))
	}
	return found
}

// parseSection reads from a DECLARE on, and returns the position of its BEGIN. The last token is empty.
func parseSection(body string, tokens []syntax.Token) (section []declaration, at int, _ error) {
	for !tokens[at].Is("begin") {
		if tokens[at].Is("declare") {
			at++
			continue
		}
		end := at + find(tokens[at:], ";")
		if end == len(tokens) || end-at < 2 || tokens[at].Name == "" {
			return nil, 0, errSyntax(tokens[at])
		}
		d, err := parseDeclaration(body, tokens[at:end+1])
		if err != nil {
			return nil, 0, err
		}
		section, at = append(section, d), end+1
	}
	return section, at, nil
}

func errSyntax(near syntax.Token) error {
	return pgerr.New(pgerr.SyntaxError, "syntax error in a declaration, at or near %.60q", near.Text)
}

// parseDeclaration takes at least two tokens, and then the semicolon.
func parseDeclaration(body string, tokens []syntax.Token) (d declaration, _ error) {
	d.name, tokens = tokens[0].Name, tokens[1:]
	last := len(tokens) - 1
	text := func(from, to int) string { return body[tokens[from].Start:tokens[to-1].End()] }
	switch cursor := find(tokens[:min(3, last)], "cursor"); {
	case last == 3 && tokens[0].Is("alias") && tokens[1].Is("for") && tokens[2].Name != "":
		d.aliasFor = tokens[2].Name
		return d, nil
	case cursor == min(3, last):
	case tokens[cursor+1].Is("("):
		return d, pgerr.Unsupported("a cursor with arguments")
	case !tokens[cursor+1].Is("for", "is") || cursor+2 == last:
		return d, errSyntax(tokens[cursor+1])
	default:
		d.isCursor, d.cursor, d.scroll = true, newQuery(text(cursor+2, last)), body[tokens[0].Start:tokens[cursor].Start]
		return d, checkSyntax(d.cursor)
	}
	first := 0
	d.isConstant = tokens[0].Is("constant")
	if d.isConstant {
		first++
	}
	end := find(tokens, "collate", "not", "default", ":", "=", ";")
	switch {
	case end == first:
		return d, errSyntax(tokens[end])
	case end-first > 2 && tokens[end-2].Is("%") && tokens[end-1].Is("type", "rowtype"):
		d.typeName, d.isRow, d.likeColumn = text(first, end-2), tokens[end-1].Is("rowtype"), tokens[end-1].Is("type")
	case end-first == 1 && tokens[first].Is("record", "refcursor"):
		d.isRow, d.isCursor = tokens[first].Is("record"), tokens[first].Is("refcursor")
	default:
		d.typeName = text(first, end)
		if _, err := syntax.ParseTypeName(d.typeName); err != nil {
			return d, err
		}
	}
	d.notNull = tokens[end].Is("not") && tokens[end+1].Is("null")
	if d.notNull {
		end += 2
	}
	if tokens[end].Is(":") && tokens[end+1].Is("=") {
		end++
	}
	switch {
	case tokens[end].Is("collate"):
		return d, pgerr.Unsupported("COLLATE in a declaration")
	case end == last:
		return d, nil
	case !tokens[end].Is("default", "=") || end+1 == last:
		return d, errSyntax(tokens[end])
	}
	d.initial = newExpression(text(end+1, last))
	return d, checkSyntax(d.initial)
}

// checkSyntax leaves out the position of an error, which is not one in the client's text.
func checkSyntax(q *Query) error {
	if _, err := syntax.Parse(q.Text); err != nil {
		return pgerr.New(pgerr.From(err).Code, "%v", err)
	}
	return nil
}
