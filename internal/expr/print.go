package expr

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/datum"
)

var symbols = [...]string{
	And: "AND", Or: "OR", Distinct: "IS DISTINCT FROM", Any: "ANY", All: "ALL",
	Equal: "=", NotEqual: "<>", Less: "<", LessEqual: "<=", Greater: ">", GreaterEqual: ">=",
}

// Symbol returns how SQL writes a comparison.
func (op Op) Symbol() string { return symbols[op] }

// ComparisonNamed is the inverse of Symbol.
func ComparisonNamed(symbol string) (Op, bool) {
	op := Op(slices.Index(symbols[:], symbol))
	return op, op.IsComparison()
}

// SQL returns e in the style of PostgreSQL's EXPLAIN and index definitions.
// Parsing and binding the text gives an expression that means the same.
func (e *Expr) SQL(columnName func(slot int) string) string { return printer(columnName).expr(e) }

// String returns e with its columns named by slot.
func (e *Expr) String() string {
	return e.SQL(func(slot int) string { return fmt.Sprint("column", slot) })
}

// A printer is the function that names the columns.
type printer func(slot int) string

func (p printer) list(list []*Expr, separator string) string {
	texts := make([]string, len(list))
	for i, e := range list {
		texts[i] = p.expr(e)
	}
	return strings.Join(texts, separator)
}

func (p printer) expr(e *Expr) string {
	switch e.Op {
	case Const:
		return literal(e.Value, e.Type)
	case Column:
		return QuoteIdentifier(p(e.Index))
	case Param:
		return fmt.Sprint("$", e.Index+1)
	case AggregateRef:
		return fmt.Sprint("aggregate", e.Index+1)
	case Not:
		if e.Args[0].Op == IsNull {
			return "(" + p.expr(e.Args[0].Args[0]) + " IS NOT NULL)"
		}
		return "(NOT " + p.expr(e.Args[0]) + ")"
	case IsNull:
		return "(" + p.expr(e.Args[0]) + " IS NULL)"
	case In:
		return fmt.Sprintf("(%s IN (%s))", p.expr(e.Args[0]), p.list(e.Args[1:], ", "))
	case Any, All:
		return fmt.Sprintf("(%s %s %s (%s))", p.expr(e.Args[0]), symbols[e.Compare], symbols[e.Op], p.expr(e.Args[1]))
	case RowCompare:
		width := len(e.Args) / 2
		return fmt.Sprintf("(ROW(%s) %s ROW(%s))", p.list(e.Args[:width], ", "), symbols[e.Compare], p.list(e.Args[width:], ", "))
	case Case, Switch:
		return p.cases(e)
	case Coalesce:
		return "COALESCE(" + p.list(e.Args, ", ") + ")"
	case Array:
		return "ARRAY[" + p.list(e.Args, ", ") + "]"
	case Cast:
		return "(" + p.expr(e.Args[0]) + ")::" + castName(e.Type)
	case Call:
		return p.call(e)
	}
	return "(" + p.list(e.Args, " "+symbols[e.Op]+" ") + ")"
}

func (p printer) cases(e *Expr) string {
	words, arms := []string{"CASE"}, e.Args
	if e.Op == Switch {
		words, arms = append(words, p.expr(arms[0])), arms[1:]
	}
	for ; len(arms) > 1; arms = arms[2:] {
		words = append(words, "WHEN", p.expr(arms[0]), "THEN", p.expr(arms[1]))
	}
	return strings.Join(append(words, "ELSE", p.expr(arms[0]), "END"), " ")
}

func (p printer) call(e *Expr) string {
	switch name := e.Func.Name; {
	case name == Subscript:
		return fmt.Sprintf("(%s)[%s]", p.expr(e.Args[0]), p.expr(e.Args[1]))
	case IsOperator(name) && len(e.Args) == 1:
		return "(" + name + " " + p.expr(e.Args[0]) + ")"
	case IsOperator(name):
		return "(" + p.list(e.Args, " "+name+" ") + ")"
	case name == "nullif" || name == "greatest" || name == "least":
		return strings.ToUpper(name) + "(" + p.list(e.Args, ", ") + ")"
	case keywords[name] && len(e.Args) == 0:
		return strings.ToUpper(name)
	case keywords[name]:
		return QuoteIdentifier(name) + "(" + p.list(e.Args, ", ") + ")"
	}
	return e.Func.Name + "(" + p.list(e.Args, ", ") + ")"
}

// literal writes a constant bare if it would be read back with its own type.
func literal(d datum.Datum, t datum.Type) string {
	text := datum.Format(t, d)
	switch {
	case d.IsNull():
		return "NULL::" + castName(t)
	case t.Is(datum.Bool):
		return fmt.Sprint(d.Bool())
	case t.Is(datum.Int4) && d.Int() >= 0, t == datum.Numeric.Type() && d.Numeric().Sign() >= 0 && d.Numeric().Scale() > 0:
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'::" + castName(t)
}

// castName avoids a bare "character", which would mean character(1).
func castName(t datum.Type) string {
	if t.Kind == datum.Char && t.Mod == 0 {
		return strings.Replace(t.String(), "character", "bpchar", 1)
	}
	return t.String()
}

var plainIdentifier = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

// QuoteIdentifier puts a name in double quotes, if it needs them.
func QuoteIdentifier(name string) string {
	if plainIdentifier.MatchString(name) && !keywords[name] {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// keywords holds the words that PostgreSQL 15 reserves, wholly or in part.
var keywords = func() map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(keywordList) {
		set[word] = true
	}
	return set
}()

const keywordList = `
	all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case
	cast char character check coalesce collate collation column concurrently constraint create cross
	current_catalog current_date current_role current_schema current_time current_timestamp current_user dec
	decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign
	freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect
	interval into is isnull join lateral leading least left like limit localtime localtimestamp national natural
	nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay
	placing position precision primary real references returning right row select session_user setof similar
	smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union
	unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement
	xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable`
