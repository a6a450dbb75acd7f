package bind

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

var (
	generatedCount = flag.Int("expressions", 3000, "how many expressions to generate")
	generatedSeed  = flag.Uint64("seed", 1, "the seed to generate them from")
)

// TestGeneratedExpressions puts random expressions, not all well typed, through
// the evaluator's checks: nothing panics, and folding, encoding and printing keep
// the meaning. With -postgres it also compares each answer with PostgreSQL's.
func TestGeneratedExpressions(t *testing.T) {
	x, g := newExaminer(t), newGenerator(t)
	var reference func(question) string
	if *postgresDSN != "" {
		reference = newServer(t, *postgresDSN).answer
	}
	failures := 0
	for range *generatedCount {
		q := g.question()
		got := x.answer(q)
		if strings.HasPrefix(got, "error") {
			failures++
		}
		if reference == nil || got == "error 0A000" {
			continue
		}
		if want := reference(q); got != want {
			t.Errorf("%s in %s: %s\n got %.300s\nwant %.300s", q.verb, q.zone, q.text, got, want)
		}
	}
	t.Logf("%d of %d gave errors", failures, *generatedCount)
	if 2*failures > *generatedCount {
		t.Error("too few expressions had a value to check")
	}
}

// literals has awkward values of each kind, separated by commas.
var literals = map[datum.Kind]string{
	datum.Bool:        "t,f",
	datum.Int2:        "0,1,-1,7,-32768,32767",
	datum.Int4:        "0,1,2,3,-1,-2,5,10,65,100,-2147483648,2147483647",
	datum.Int8:        "0,1,-1,42,4294967296,-9223372036854775808,9223372036854775807",
	datum.Float4:      "0,1.5,-2.5,0.1,1e6,3e38,NaN,Infinity",
	datum.Float8:      "0,-0,1,0.5,-3.5,100,0.1,1e15,1e-7,1e308,NaN,-Infinity",
	datum.Numeric:     "0,0.00,1,1.0,-1,2.5,-0.5,3,0.001,9999,10000.0001,123456789.987654321,1e20,-9223372036854775808,NaN,Infinity",
	datum.Text:        `,a,ab ,abc, Ab cD,é,%,a%,_b%,12,\,a|b,^a.,year,epoch,day,second,hex`,
	datum.Varchar:     ",a,ab,ab ,12",
	datum.Char:        ",a,ab,ab ",
	datum.Bytea:       `,abc,\x00ff5c`,
	datum.UUID:        "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
	datum.Date:        "2024-02-29,2000-01-01,1999-12-31,0001-01-01,0044-03-15 BC,infinity",
	datum.Time:        "00:00,12:34:56.789,24:00",
	datum.Timestamp:   "2024-01-31 23:59:59.9995,2021-11-07 01:30,2021-03-14 02:30,1900-01-01,-infinity",
	datum.TimestampTZ: "2024-03-09 07:30+00,2021-11-07 01:30,1970-01-01 00:00+05:30,infinity",
	datum.Interval:    "0,1 day,24 hours,1 mon,-1 year 2 days,1.5 seconds,-1 day +02:03:04",
}

var functionNames = strings.Fields(`+ - * / % ^ @ & | # ~ << >> || ~~ !~~ ~~* ~* ^@ @> <@ && + - * / + - * /
	abs div mod round trunc floor ceil sign trim_scale scale sqrt length octet_length lower upper initcap btrim ltrim rtrim
	left right substr overlay strpos replace translate split_part reverse ascii chr to_hex quote_ident quote_literal concat
	concat_ws md5 encode decode regexp_replace regexp_match extract date_part date_trunc age isfinite make_date to_timestamp
	greatest least nullif cardinality array_length array_position array_append array_to_string string_to_array`)

type generator struct {
	*rand.Rand
	columns   []Column
	kinds     []datum.Kind
	returning map[datum.Type][]*expr.Func
	params    int // how many parameters have been used, or -1 if none may be
}

func newGenerator(t testing.TB) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(*generatedSeed, 0)), columns: newExaminer(t).scope[0].Columns, returning: map[datum.Type][]*expr.Func{}}
	g.kinds = slices.Sorted(maps.Keys(literals))
	for _, name := range functionNames {
		for _, f := range expr.Builtins(name) {
			g.returning[f.Result] = append(g.returning[f.Result], f)
		}
	}
	return g
}

func pick[T any](g *generator, choices []T) T { return choices[g.IntN(len(choices))] }

func (g *generator) question() question {
	q := question{verb: pick(g, []string{"scan", "scan", "scan", "describe"}), zone: pick(g, []string{"UTC", "America/New_York"})}
	g.params = -1
	if q.verb == "describe" {
		g.params = 0
	}
	t := pick(g, append(g.kinds, datum.Bool, datum.Bool, datum.Numeric, datum.Text, datum.Int4)).Type()
	q.text = g.expression(t, 1+g.IntN(3))
	if g.IntN(15) == 0 {
		q.text = pick(g, []string{"min(", "max(", "sum(", "avg(", "count(", "count(DISTINCT ", "array_agg("}) + q.text + ")"
	}
	return q
}

// expression returns SQL that is usually of type t.
func (g *generator) expression(t datum.Type, depth int) string {
	if t.Kind == datum.Unknown || t.Kind == datum.Void || g.IntN(12) == 0 {
		t = pick(g, g.kinds).Type()
	}
	if depth == 0 || t.Array {
		return g.leaf(t)
	}
	of := func(t datum.Type) string { return g.expression(t, g.IntN(depth)) }
	switch choice := g.IntN(12); {
	case choice == 0:
		return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", of(boolType), of(t), of(t))
	case choice == 1:
		other := pick(g, g.kinds).Type()
		return fmt.Sprintf("CASE %s WHEN %s THEN %s WHEN %s THEN %s END", of(other), of(other), of(t), of(other), of(t))
	case choice == 2:
		return fmt.Sprintf("%s(%s, %s)", pick(g, []string{"coalesce", "greatest", "least", "nullif"}), of(t), of(t))
	case choice == 3 || len(g.returning[t]) == 0:
		return fmt.Sprintf("(%s)::%s", of(g.castableTo(t)), g.withModifier(t))
	case t == boolType && choice < 10:
		return g.predicate(of)
	}
	f, element := pick(g, g.returning[t]), pick(g, []datum.Kind{datum.Int4, datum.Text})
	args := make([]string, len(f.Args))
	for i, declared := range f.Args {
		args[i] = of(instantiate(declared, element.Type(), pick(g, g.kinds).Type()))
	}
	if expr.IsOperator(f.Name) {
		return "(" + strings.Join(slices.Insert(args, len(args)-1, f.Name), " ") + ")"
	}
	return expr.QuoteIdentifier(f.Name) + "(" + strings.Join(args, ", ") + ")"
}

func (g *generator) castableTo(t datum.Type) datum.Type {
	for {
		if from := pick(g, g.kinds).Type(); expr.CoercionOf(from, t) <= expr.Assignment || g.IntN(20) == 0 {
			return from
		}
	}
}

func (g *generator) withModifier(t datum.Type) string {
	if modified, err := t.WithModifier(1 + g.IntN(4)); err == nil && g.IntN(2) == 0 {
		return modified.String()
	}
	return t.Kind.String()
}

func (g *generator) predicate(of func(datum.Type) string) string {
	t := pick(g, g.kinds).Type()
	replacer := func(word string) string {
		switch word {
		case "x":
			return of(t)
		case "y":
			return of(g.castableTo(t))
		case "p":
			return of(boolType)
		case "array":
			return of(t.Kind.ArrayType())
		case "op":
			return pick(g, []string{"=", "<>", "<", "<=", ">", ">="})
		case "not":
			return pick(g, []string{"", "NOT"})
		}
		return word
	}
	words := strings.Fields(pick(g, []string{
		"x op x", "x op y", "x IS not NULL", "x IS not DISTINCT FROM y", "x not BETWEEN x AND x", "x BETWEEN SYMMETRIC x AND x",
		"x not IN ( x , x , x )", "x IN ( y )", "x op ANY ( array )", "x op ALL ( array )", "( x , p ) op ( x , p )",
		"p AND p", "p OR p", "NOT p", "p IS not TRUE", "p IS not FALSE", "p IS not UNKNOWN",
	}))
	for i, word := range words {
		words[i] = replacer(word)
	}
	return "(" + strings.Join(words, " ") + ")"
}

func (g *generator) leaf(t datum.Type) string {
	columns := slices.DeleteFunc(slices.Clone(g.columns), func(c Column) bool { return c.Type.Base() != t })
	text := pick(g, strings.Split(literals[t.Kind], ","))
	switch choice := g.IntN(20); {
	case choice < 6 && len(columns) > 0:
		return pick(g, columns).Name
	case choice > 16 && g.params >= 0:
		g.params++
		return fmt.Sprint("$", g.params)
	case t.Array:
		return fmt.Sprintf("ARRAY[%s, %s]", g.leaf(t.Elem()), g.leaf(t.Elem()))
	case choice == 6:
		return "NULL"
	case choice < 9:
		return "'" + text + "'"
	}
	return fmt.Sprintf("'%s'::%s", text, t.Kind)
}
