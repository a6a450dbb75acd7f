package expr

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"ledgerline/internal/value/datum"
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
func (e *Expr) SQL(columnName func(slot int) string) string {
	return Printer{ColumnName: columnName}.Print(e)
}

// String returns e with its columns named by slot.
func (e *Expr) String() string {
	return e.SQL(func(slot int) string { return fmt.Sprint("column", slot) })
}

// A Printer prints expressions as SQL.
type Printer struct {
	ColumnName func(slot int) string
	Extensions string // goes before the names of an extension's functions and operators
	Pretty     bool   // leave out the parentheses that PostgreSQL's psql does
}

// Print returns e as a whole clause or argument.
func (p Printer) Print(e *Expr) string {
	text := p.expr(e)
	if p.Pretty && e.isParenthesized() {
		return text[1 : len(text)-1]
	}
	return text
}

// isParenthesized reports whether expr puts one pair of parentheses around all of e.
func (e *Expr) isParenthesized() bool {
	return And <= e.Op && e.Op <= RowCompare || e.Op == Call && IsOperator(e.Func.Name)
}

// operands returns the arguments of AND or OR, which bind less tightly than anything but each other.
func (p Printer) operands(e *Expr) string {
	texts := make([]string, len(e.Args))
	for i, arg := range e.Args {
		if arg.Op == Or {
			texts[i] = p.expr(arg)
		} else {
			texts[i] = p.Print(arg)
		}
	}
	return strings.Join(texts, " "+symbols[e.Op]+" ")
}

// arguments returns a list that is separated by commas.
func (p Printer) arguments(list []*Expr) string {
	texts := make([]string, len(list))
	for i, e := range list {
		texts[i] = p.Print(e)
	}
	return strings.Join(texts, ", ")
}

// PrintCost estimates the bytes that SQL allocates, given how long the name of
// each column is. The text of a node is copied once for each level above it.
func (e *Expr) PrintCost(nameBytes func(slot int) int) int {
	_, cost := e.printCost(nameBytes)
	return cost
}

func (e *Expr) printCost(nameBytes func(slot int) int) (length, cost int) {
	const syntaxBytes = 8
	switch e.Op {
	case Const:
		length = 2 * datum.MaxTextBytes(e.Type, e.Value) // each byte may need an escape
	case Column:
		length = nameBytes(e.Index)
	}
	for _, arg := range e.Args {
		argLength, argCost := arg.printCost(nameBytes)
		length, cost = length+argLength, cost+argCost
	}
	return length + syntaxBytes, cost + length + syntaxBytes
}

func (p Printer) list(list []*Expr, separator string) string {
	texts := make([]string, len(list))
	for i, e := range list {
		texts[i] = p.expr(e)
	}
	return strings.Join(texts, separator)
}

func (p Printer) expr(e *Expr) string {
	switch e.Op {
	case Const:
		return p.literal(e.Value, e.Type)
	case Column:
		return QuoteIdentifier(p.ColumnName(e.Index))
	case Param:
		return fmt.Sprint("$", e.Index+1)
	case Subquery:
		return "(" + e.Func.Name + ")"
	case And, Or:
		return "(" + p.operands(e) + ")"
	case Not:
		if e.Args[0].Op == IsNull {
			return "(" + p.expr(e.Args[0].Args[0]) + " IS NOT NULL)"
		}
		return "(NOT " + p.expr(e.Args[0]) + ")"
	case IsNull:
		return "(" + p.expr(e.Args[0]) + " IS NULL)"
	case In:
		return fmt.Sprintf("(%s IN (%s))", p.expr(e.Args[0]), p.arguments(e.Args[1:]))
	case Any, All:
		return fmt.Sprintf("(%s %s %s (%s))", p.expr(e.Args[0]), symbols[e.Compare], symbols[e.Op], p.expr(e.Args[1]))
	case RowCompare:
		width := len(e.Args) / 2
		return fmt.Sprintf("(ROW(%s) %s ROW(%s))", p.arguments(e.Args[:width]), symbols[e.Compare], p.arguments(e.Args[width:]))
	case Case, Switch:
		return p.cases(e)
	case Coalesce:
		return "COALESCE(" + p.arguments(e.Args) + ")"
	case Array:
		return "ARRAY[" + p.arguments(e.Args) + "]"
	case Cast:
		if arg := e.Args[0]; p.Pretty && (arg.Op == Column || arg.isParenthesized()) {
			return p.expr(arg) + "::" + p.castName(e.Type)
		}
		return "(" + p.expr(e.Args[0]) + ")::" + p.castName(e.Type)
	case Call:
		return p.call(e)
	}
	return "(" + p.list(e.Args, " "+symbols[e.Op]+" ") + ")"
}

func (p Printer) cases(e *Expr) string {
	words, arms := []string{"CASE"}, e.Args
	if e.Op == Switch {
		words, arms = append(words, p.expr(arms[0])), arms[1:]
	}
	for ; len(arms) > 1; arms = arms[2:] {
		words = append(words, "WHEN", p.expr(arms[0]), "THEN", p.expr(arms[1]))
	}
	return strings.Join(append(words, "ELSE", p.expr(arms[0]), "END"), " ")
}

func (p Printer) call(e *Expr) string {
	if sequence, ok := e.Sequence(); ok {
		return "nextval('" + strings.ReplaceAll(sequence, "'", "''") + "'::regclass)"
	}
	if id, name := e.Routine(); id != 0 {
		return name + "(" + p.arguments(e.Args[firstRoutineArg:]) + ")"
	}
	switch name := e.Func.Name; {
	case name == UserFunction:
		return QuoteIdentifier(e.Func.Label) + "(" + p.arguments(e.Args) + ")"
	case name == Subscript:
		return fmt.Sprintf("(%s)[%s]", p.expr(e.Args[0]), p.expr(e.Args[1]))
	case name == CollateC:
		return fmt.Sprintf(`(%s COLLATE "C")`, p.expr(e.Args[0]))
	case name == Slice:
		return fmt.Sprintf("(%s)[%s]", p.expr(e.Args[0]), p.list(e.Args[1:], ":"))
	case IsOperator(name) && strings.Contains(name, "_"): // see QuantifiedName
		return fmt.Sprintf("(%s %s (%s))", p.expr(e.Args[0]), strings.Replace(name, "_", " ", 1), p.expr(e.Args[1]))
	case IsOperator(name) && len(e.Args) == 1:
		return "(" + name + " " + p.expr(e.Args[0]) + ")"
	case IsOperator(name) && p.Extensions != "" && e.Func.Extension() != "":
		return "(" + p.list(e.Args, " OPERATOR("+p.Extensions+name+") ") + ")"
	case IsOperator(name):
		return "(" + p.list(e.Args, " "+name+" ") + ")"
	case name == "nullif" || name == "greatest" || name == "least":
		return strings.ToUpper(name) + "(" + p.arguments(e.Args) + ")"
	case ExtensionFunctions[name] != "":
		return p.Extensions + name + "(" + p.arguments(e.Args) + ")"
	case keywords[name] && len(e.Args) == 0:
		return strings.ToUpper(name)
	case keywords[name]:
		return QuoteIdentifier(name) + "(" + p.arguments(e.Args) + ")"
	}
	return e.Func.Name + "(" + p.arguments(e.Args) + ")"
}

// literal writes a constant bare if it would be read back with its own type.
func (p Printer) literal(d datum.Datum, t datum.Type) string {
	text := datum.Format(t, d)
	switch {
	case d.IsNull():
		return "NULL::" + p.castName(t)
	case t.Is(datum.Bool):
		return fmt.Sprint(d.Bool())
	case t.Is(datum.Int4) && d.Int() >= 0, t == datum.Numeric.Type() && d.Numeric().Sign() >= 0 && d.Numeric().Scale() > 0:
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", "''") + "'::" + p.castName(t)
}

// castName avoids a bare "character" or "bit", which would have the length 1.
func (p Printer) castName(t datum.Type) string {
	if t.Kind == datum.Char && t.Mod == 0 {
		return strings.Replace(t.String(), "character", "bpchar", 1)
	}
	if t.Kind == datum.Bit && t.Mod == 0 {
		return strings.Replace(t.String(), "bit", `"bit"`, 1)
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

// UnquoteIdentifier is the inverse of QuoteIdentifier.
func UnquoteIdentifier(text string) string {
	if len(text) < 2 || text[0] != '"' {
		return text
	}
	return strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)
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
