package bind

import (
	"strings"
	"testing"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

func parseExpression(text string) *pg.Node {
	return must(parseTargets("SELECT " + text))[0].GetResTarget().Val
}

func sampleName(slot int) string { return sampleTable[slot][0] }

// An index serves a comparison only if the column in it is not wrapped in a cast.
func TestColumnsStayBareWhereTheyCan(t *testing.T) {
	scope := newExaminer(t).scope
	for text, want := range map[string]string{
		"i2 = 5000000000":        "(i2 = '5000000000'::bigint)",
		"i8 IN (1, 2)":           "(i8 IN ('1'::bigint, '2'::bigint))",
		"i4 = ANY($1::int8[])":   "(i4 = ANY ($1))",
		"v LIKE 'a%'":            "(v ~~ 'a%'::text)",
		"c > 'a'::varchar":       "(c > 'a'::bpchar)",
		"f4 < 1":                 "(f4 < '1'::double precision)",
		"price BETWEEN 1 AND 2":  "((price >= '1'::numeric) AND (price <= '2'::numeric))",
		"tz > DATE '2024-01-01'": "(tz > ('2024-01-01'::date)::timestamp with time zone)",
		"i4 = 1.5":               "((i4)::numeric = 1.5)",
	} {
		if got := must(new(Binder).Condition(parseExpression(text), scope, Clause{})).SQL(sampleName); got != want {
			t.Errorf("%s was bound as %s, want %s", text, got, want)
		}
	}
}

func TestAssignment(t *testing.T) {
	scope := newExaminer(t).scope
	for _, c := range []struct{ column, value, want string }{
		{"i4", "'0'", "0"},
		{"i4", "2.5", "3"},
		{"i2", "100000", "22003"},
		{"i4", "'1'::text", "42804"},
		{"i4", "true", "42804"},
		{"s", "1.50", "1.50"},
		{"v", "'abcde  '", "abcde"},
		{"v", "'abcdef'", "22001"},
		{"c", "'a'", "a   "},
		{"price", "1.005", "1.01"},
		{"price", "1000000", "22003"},
		{"d", "TIMESTAMP '2024-01-02 03:04'", "2024-01-02"},
		{"id", "NULL", "null"},
	} {
		typ := must(new(Binder).Expr(parseExpression(c.column), scope, Clause{})).Type
		e, err := new(Binder).Assign(parseExpression(c.value), nil, Clause{}, c.column, typ)
		var d datum.Datum
		if err == nil {
			d, err = e.Eval(nil, nil)
		}
		if err != nil && !pgerr.Is(err, pgerr.Code(c.want)) || err == nil && datum.Format(typ, d) != c.want {
			t.Errorf("%s = %s gave %q, %v; want %q", c.column, c.value, datum.Format(typ, d), err, c.want)
		}
	}
}

func TestErrorsNameTheProblemAndItsPlace(t *testing.T) {
	x := newExaminer(t)
	x.scope = append(x.scope, Relation{Name: "u", Columns: []Column{{Name: "s"}}})
	for _, c := range []struct {
		text, at string
		code     pgerr.Code
		message  string
	}{
		{"1 + nope", "nope", pgerr.UndefinedColumn, `column "nope" does not exist`},
		{"lower(s)", "s)", pgerr.AmbiguousColumn, `column reference "s" is ambiguous`},
		{"i4 = 'x'", "'x'", pgerr.InvalidTextRepresentation, `invalid input syntax for type integer: "x"`},
		{"t.s = 1", "= 1", pgerr.UndefinedFunction, "operator does not exist: text = integer"},
		{"1 + upper(1)", "upper", pgerr.UndefinedFunction, "function upper(integer) does not exist"},
		{"'{}'::xml", "xml", pgerr.FeatureNotSupported, "the type xml is not supported"},
		{"pg_jit_available()", "pg_jit", pgerr.FeatureNotSupported, "the function pg_jit_available() is not supported"},
		{`v COLLATE "de_DE"`, "COLLATE", pgerr.FeatureNotSupported, `the collation "de_DE" is not supported`},
	} {
		query := "SELECT " + c.text
		_, err := x.bind(new(Binder), query)
		if got := pgerr.From(err); got.Code != c.code || got.Message != c.message || int(got.Position) != strings.Index(query, c.at)+1 {
			t.Errorf("%s: got %+v", c.text, *got)
		}
	}
}

func TestCaseComputesItsValueOnce(t *testing.T) {
	calls := int64(0)
	b := Binder{Functions: map[string][]*expr.Func{"app.next": {{
		Name: "app.next", Result: datum.Int8.Type(), Volatility: expr.Volatile,
		Eval: func(*expr.Env, expr.Args) (datum.Datum, error) { calls++; return datum.NewInt(calls), nil },
	}}}}
	e := must(b.Expr(parseExpression("CASE app.next() WHEN 2 THEN 'second' WHEN 1.0 THEN 'first' END"), nil, Clause{}))
	if got := must(must(e.Fold(new(expr.Env))).Eval(nil, nil)); got.Text() != "first" || calls != 1 {
		t.Errorf("got %q after %d calls", got.Text(), calls)
	}
}

func TestHostileNestingIsRefused(t *testing.T) {
	deep := parseExpression("true")
	for range maxDepth {
		deep = pg.MakeBoolExprNode(pg.BoolExprType_NOT_EXPR, []*pg.Node{deep}, 0)
	}
	// Each BETWEEN doubles the tree under it.
	doubling := parseExpression(strings.Repeat("(", 60) + "true" + strings.Repeat(" BETWEEN false AND true)", 60))
	for _, n := range []*pg.Node{deep, doubling} {
		if _, err := new(Binder).Expr(n, nil, Clause{}); !pgerr.Is(err, pgerr.StatementTooComplex) {
			t.Errorf("got %v", err)
		}
	}
}

// FuzzExpression looks for SQL that panics, or fails the evaluator's checks.
func FuzzExpression(f *testing.F) {
	g := newGenerator(f)
	for range 200 {
		f.Add(g.question().text)
	}
	x := newExaminer(f)
	f.Fuzz(func(t *testing.T, text string) {
		x.TB = t
		x.answer(question{verb: "scan", zone: "UTC", text: text})
	})
}
