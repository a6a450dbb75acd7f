package syntax

import (
	"math"
	"strconv"
	"strings"

	"ledgerline/internal/value/datum"
)

// A Literal is a constant that Parameterize took out of a statement.
type Literal struct {
	Kind datum.Kind // Unknown for a string, whose type the context decides
	Text string
}

// Parameterize returns the text of a query or a write with parameters in place of
// its literals. The result may fail to parse or to plan (as varchar($1) does), or its plan may
// say that it NeedsLiterals, and then the caller falls back on the original. Otherwise it means the same.
// literals is nil if there is nothing to replace.
func Parameterize(statement string) (parameterized string, literals []Literal) {
	lexer := lexer{text: statement}
	previous := lexer.skipExplain()
	if !previous.isAny("select", "insert", "update", "delete", "with") {
		return "", nil
	}
	var (
		out      strings.Builder
		copied   int
		ordinals ordinals
	)
	for t := lexer.next(); t.kind != end; previous, t = t, lexer.next() {
		if t.kind == parameter {
			return "", nil
		}
		if ordinals.possible(previous, t) {
			continue
		}
		literal, ok := asLiteral(t)
		// The planner can drop LIMIT 1 from an EXISTS, and so make a join of it, only if it sees the 1.
		if !ok || !precedesValue(previous) || previous.is("limit") && t.text == "1" {
			continue
		}
		if literals == nil {
			out.Grow(len(statement) + 8)
		}
		literals = append(literals, literal)
		out.WriteString(statement[copied:t.start])
		out.WriteString(" $")
		out.WriteString(strconv.Itoa(len(literals)))
		out.WriteByte(' ')
		copied = lexer.at
	}
	if literals == nil {
		return "", nil
	}
	out.WriteString(statement[copied:])
	return out.String(), literals
}

// Explained returns the statement that an EXPLAIN is about.
func Explained(explain string) string {
	lexer := lexer{text: explain}
	return explain[lexer.skipExplain().start:]
}

// skipExplain returns the first token of a statement, or of the statement that it explains.
func (l *lexer) skipExplain() token {
	t := l.next()
	if !t.is("explain") {
		return t
	}
	t = l.next()
	if ahead := *l; t.is("(") && !ahead.next().isAny("(", "select", "with", "values", "table") {
		for t.kind != end && !t.is(")") {
			t = l.next()
		}
		t = l.next()
	}
	for t.isAny("analyze", "analyse", "verbose") {
		t = l.next()
	}
	return t
}

// ordinals tracks ORDER BY, GROUP BY and DISTINCT ON, where 1 names a column.
type ordinals struct {
	depth  int
	inside bool
	began  int // the depth of the outermost such clause
}

func (o *ordinals) possible(previous, t token) bool {
	switch {
	case t.is("("):
		o.depth++
	case t.is(")"):
		o.depth--
	case t.kind != word:
	case t.is("by") || t.is("on") && previous.is("distinct"):
		if !o.inside || o.depth < o.began {
			o.inside, o.began = true, o.depth
		}
	case o.depth <= o.began && t.isAny("limit", "offset") && !previous.isAny(".", "as"):
		o.inside = false
	}
	return o.inside
}

// precedesValue excludes the places where a literal is part of a longer form,
// such as DATE '2020-01-01', X'1F' and U&'\00e9'.
func precedesValue(t token) bool {
	if t.kind == symbol {
		return !t.isAny("&", ".", "$")
	}
	return t.isAny("select", "and", "between", "like", "ilike", "limit", "offset", "when", "then", "else")
}

func asLiteral(t token) (Literal, bool) {
	switch t.kind {
	case plainText:
		return Literal{datum.Unknown, strings.ReplaceAll(t.text[1:len(t.text)-1], "''", "'")}, true
	case number:
		whole, fraction, hasPoint := strings.Cut(t.text, ".")
		if !allDigits(whole) || !allDigits(fraction) {
			return Literal{}, false
		}
		if hasPoint {
			return Literal{datum.Numeric, t.text}, true
		}
		// The type of 2147483648, and of its 64-bit counterpart, depends on a minus sign before it.
		n, err := strconv.ParseInt(whole, 10, 64)
		if n <= math.MaxInt32 {
			return Literal{datum.Int4, t.text}, true
		}
		return Literal{datum.Int8, t.text}, err == nil && n != -math.MinInt32
	}
	return Literal{}, false
}

func allDigits(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r < '0' || r > '9' })
}
