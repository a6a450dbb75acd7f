package bind

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// sampleTable is the table t that questions may refer to, a column to a line:
// its name, its type, and its value in each row. A last row is all NULL.
var sampleTable = [][]string{
	{"b", "boolean", "t", "f", "t"},
	{"i2", "smallint", "1", "-7", "32767"},
	{"i4", "integer", "2", "0", "2"},
	{"i8", "bigint", "3", "-40", "5000000000"},
	{"f4", "real", "1.5", "-0.25", "16"},
	{"f8", "double precision", "2.5", "-0", "1e10"},
	{"n", "numeric", "1.50", "-0.001", "1.5"},
	{"price", "numeric(8,2)", "19.99", "0", "-3.5"},
	{"s", "text", "Hello", "", "a_b é"},
	{"v", "varchar(5)", "ab ", "12", "ab"},
	{"c", "char(4)", "ab", "", "wxyz"},
	{"bytes", "bytea", `\x00ff`, "", "abc"},
	{"id", "uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000000000000000000000000000", "ffffffffffffffffffffffffffffffff"},
	{"d", "date", "2024-02-29", "1999-12-31", "2021-01-03"},
	{"ts", "timestamp", "2024-01-31 10:20:30.5", "1969-12-31 23:59:59.999999", "2021-03-14 02:30"},
	{"tz", "timestamptz", "2024-03-10 06:59:59+00", "2021-11-07 05:30+00", "2000-01-01 00:00+00"},
	{"iv", "interval", "1 mon 2 days 03:04:05", "-90 minutes", "1 day"},
	{"a", "integer[]", "{1,2,3}", "{}", "{2,NULL}"},
}

const sampleRows = 4

// A question is an expression, and how it is put. The verbs are:
//
//	eval      its type and value
//	binary    the same, with the value in the binary format
//	scan      its type and its value for each row of t, or over all of t
//	describe  its column's name and type, and the types of its parameters
type question struct{ verb, zone, text string }

func (q question) query() string {
	if q.verb == "scan" || q.verb == "describe" {
		return "SELECT " + q.text + " FROM t"
	}
	return "SELECT " + q.text
}

// show formats an answer. Only an error's code counts, not its wording.
func (q question) show(name string, t string, params []string, values [][]byte) string {
	if q.verb == "describe" {
		return fmt.Sprintf("%s: %s (%s)", name, t, strings.Join(params, ", "))
	}
	texts := make([]string, len(values))
	for i, value := range values {
		switch quoted := fmt.Sprintf("%q", value); {
		case value == nil:
			texts[i] = "NULL"
		case q.verb == "binary":
			texts[i] = fmt.Sprintf("%x", value)
		case len(value) == 0 || strings.TrimSpace(string(value)) != string(value) || strings.Contains(string(value), "\n"):
			texts[i] = quoted
		default:
			texts[i] = string(value)
		}
	}
	return t + ": " + strings.Join(texts, " | ")
}

// An evaluator answers questions with this package and those under it.
type evaluator struct {
	testing.TB
	scope Scope
	rows  [][]datum.Datum
}

func newExaminer(t testing.TB) evaluator {
	x := evaluator{TB: t, scope: Scope{{Name: "t"}}, rows: make([][]datum.Datum, sampleRows)}
	for slot, column := range sampleTable {
		typ := must(new(Binder).TypeName(must(parseTargets("SELECT NULL::" + column[1]))[0].GetResTarget().Val.GetTypeCast().TypeName))
		x.scope[0].Columns = append(x.scope[0].Columns, Column{Name: column[0], Type: typ, Slot: slot})
		for i := range x.rows {
			x.rows[i] = append(x.rows[i], datum.Null)
			if 2+i < len(column) {
				x.rows[i][slot] = must(datum.ParseText(typ, column[2+i], nil))
			}
		}
	}
	return x
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func parseTargets(query string) ([]*pg.Node, error) {
	tree, err := pg.Parse(query)
	if err != nil || len(tree.Stmts) != 1 || len(tree.Stmts[0].Stmt.GetSelectStmt().GetTargetList()) == 0 {
		return nil, pgerr.New(pgerr.SyntaxError, "not one SELECT: %v", err)
	}
	return tree.Stmts[0].Stmt.GetSelectStmt().TargetList, nil
}

func (x evaluator) bind(b *Binder, query string) (Target, error) {
	list, err := parseTargets(query)
	if err != nil {
		return Target{}, err
	}
	b.Level, b.Columns = new(Level), make([]ColumnInfo, len(sampleTable))
	targets, err := b.Targets(list, x.scope, Clause{Name: "SELECT", Aggregates: true})
	if err != nil {
		return Target{}, err
	}
	return targets[0], b.Finish()
}

func (x evaluator) answer(q question) string {
	answer, err := x.try(q)
	if err == nil {
		return answer
	}
	code := pgerr.From(err).Code
	if code == pgerr.InternalError {
		x.Errorf("%s: %v", q.text, err)
	}
	return "error " + string(code)
}

func (x evaluator) try(q question) (string, error) {
	b := Binder{Zone: must(datum.LoadZone(q.zone)), NoParams: q.verb != "describe"}
	target, err := x.bind(&b, q.query())
	if err != nil {
		return "", err
	}
	var params []string
	for _, t := range b.Params {
		params = append(params, t.String())
	}
	t := target.Expr.Type
	if q.verb == "describe" {
		return q.show(target.Name, t.String(), params, nil), nil
	}
	env, rows, e := &expr.Env{Zone: b.Zone, TransactionTime: time.Now()}, x.rows, target.Expr
	if q.verb != "scan" {
		rows = rows[:1]
	}
	var calls []expr.Aggregate
	for _, call := range b.Level.Aggregates {
		calls = append(calls, call.Aggregate)
	}
	if len(calls) > 0 {
		if e.Columns()[0] < len(sampleTable) {
			return "", pgerr.New(pgerr.GroupingError, "a column outside an aggregate")
		}
		if rows, err = aggregateInParts(calls, env, rows); err != nil {
			return "", err
		}
		rows[0] = append(make([]datum.Datum, len(sampleTable)), rows[0]...) // the aggregates' IDs follow the columns'
	}
	values, err := x.evaluate(e, env, rows, len(calls) == 0)
	formatted := make([][]byte, len(values))
	for i, d := range values {
		if !d.IsNull() && q.verb == "binary" {
			formatted[i] = datum.AppendBinary([]byte{}, t, d)
		} else if !d.IsNull() {
			formatted[i] = datum.AppendText([]byte{}, t, d, b.Zone)
		}
	}
	return q.show("", t.String(), nil, formatted), err
}

// evaluate computes e as a shard would: folded, encoded, and with no session.
// It checks that e as it was bound, and as it prints, gives the same values.
func (x evaluator) evaluate(e *expr.Expr, env *expr.Env, rows [][]datum.Datum, printable bool) (values []datum.Datum, err error) {
	folded, err := e.Fold(env)
	if err != nil {
		return nil, err
	}
	var shipped expr.Expr
	if err := wire.Unmarshal(wire.Marshal(folded), &shipped); err != nil || !shipped.Equal(folded) {
		x.Fatalf("%s was decoded as %s, %v", folded, &shipped, err)
	}
	twins := []*expr.Expr{e}
	if printable {
		text := e.SQL(sampleName)
		reread, err := x.bind(&Binder{Zone: env.Zone}, "SELECT "+text)
		if err != nil {
			x.Fatalf("%s cannot be read back: %v", text, err)
		}
		twins = append(twins, reread.Expr)
	}
	for _, row := range rows {
		d, err := shipped.Eval(nil, row)
		if err != nil {
			return nil, err
		}
		for _, twin := range twins {
			// Folding may drop a part that would have failed.
			if other, err := twin.Eval(env, row); err == nil && datum.Compare(d, other) != 0 && e.Volatility() != expr.Volatile {
				x.Errorf("%s gives %v, but %s gives %v", folded, d, twin, other)
			}
		}
		values = append(values, d)
	}
	return values, nil
}

// aggregateInParts treats each row as a shard of its own, where it can.
func aggregateInParts(aggregates []expr.Aggregate, env *expr.Env, rows [][]datum.Datum) ([][]datum.Datum, error) {
	var results []datum.Datum
	for _, a := range aggregates {
		a, err := a.Map(func(e *expr.Expr) (*expr.Expr, error) { return e.Fold(env) })
		if err != nil {
			return nil, err
		}
		whole := a.NewAccumulator()
		for _, row := range rows {
			if shipped := new(expr.Aggregate); !a.Mergeable() {
				err = whole.Add(env, row)
			} else if err = wire.Unmarshal(wire.Marshal(&a), shipped); err == nil {
				part := shipped.NewAccumulator()
				if err = part.Add(nil, row); err == nil {
					_, err = whole.Merge(part.AppendPartial(nil))
				}
			}
			if err != nil {
				return nil, err
			}
		}
		d, err := whole.Result()
		results = append(results, d)
		if err != nil {
			return nil, err
		}
	}
	return [][]datum.Datum{results}, nil
}
