package sql

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/testcluster"
)

var (
	seed    = flag.Uint64("seed", 1, "of the tests that make random queries")
	queries = flag.Int("queries", 1500, "that TestIndexPlansEqualTableScans makes; TestNestedQueries makes a fifth as many")
)

// A term is a column or an indexed expression, with values that it may hold,
// and others that it is only compared with.
type term struct {
	sql            string
	values, probes []string
}

var (
	integers = []string{"NULL", "-2", "-1", "0", "1", "2", "3", "32767"}
	oddities = []string{"1.5", "2.0", "-0.5", "2::float8", "0.5::real", "5000000000", "-1e30", "'NaN'::numeric", "'Infinity'::float8", "'1'"}
	columns  = []term{
		{"a", integers, oddities},
		{"b", integers, oddities},
		{"s", []string{"NULL", "''", "'a'", "'A'", "'ab'", "'ab '", "'a%'", "'b'", "'é'"}, []string{"'aa'", "'a'::varchar", "'ab'::char(3)"}},
		{"p", []string{"NULL", "''", "'a'", "'ab'", "'b'"}, []string{"'a  '", "'a'::text", "'abcd'"}},
		{"f", []string{"NULL", "-1", "0", "'-0'", "0.1", "0.5", "'NaN'", "'-Infinity'"}, []string{"0.1::real", "1"}},
		{"n", []string{"NULL", "-1", "0", "1.0", "1.00", "1.5", "'NaN'"}, []string{"1", "1.25::float8"}},
		{"ok", []string{"NULL", "true", "false"}, nil},
		{"day", []string{"NULL", "'2020-03-07'", "'2020-03-08'", "'1999-12-31'", "'infinity'"},
			[]string{"timestamp '2020-03-07 12:00'", "timestamptz '2020-03-08 05:00+00'", "timestamp '-infinity'"}},
	}
	terms = append(slices.Clone(columns),
		term{"id", []string{"1", "2", "50", "51", "120"}, oddities},
		term{"lower(s)", []string{"'a'", "'ab'", "NULL"}, nil},
		term{"(a + 1::bigint)", integers, nil})
)

const (
	comparedTable = "CREATE TABLE t (a smallint, b bigint, s text, p char(3), f real, n numeric, ok bool, day date, id int, PRIMARY KEY (id))"
	comparedRows  = 200
)

var comparedIndexes = []string{
	"(a, b)", "(b DESC, s NULLS FIRST) INCLUDE (n)", "(s DESC NULLS LAST, a DESC) WITH (route_by = 'id')", "(p)", "(f DESC)", "(n, ok)",
	"(ok, day)", "(day)", "(lower(s))", "((a + 1::bigint))", "(b) WHERE a > 0", "(s) WHERE ok AND b IS NOT NULL", "(a) WHERE s IN ('a', 'b') OR s IS NULL",
}

// A generator makes queries that favour what a planner must get right.
type generator struct{ *rand.Rand }

func pick[T any](g generator, items ...T) T { return items[g.IntN(len(items))] }

func (g generator) list(most int, separator string, item func() string) string {
	items := make([]string, 1+g.IntN(most))
	for i := range items {
		items[i] = item()
	}
	return strings.Join(items, separator)
}

func (g generator) value(t term) string {
	if len(t.probes) > 0 && g.IntN(4) == 0 {
		return pick(g, t.probes...)
	}
	return pick(g, t.values...)
}

func (g generator) term() term { return pick(g, pick(g, terms...), pick(g, terms[:3]...)) }

func (g generator) condition(depth int) string {
	t, op := g.term(), pick(g, "=", "=", "=", "<", "<=", ">", ">=", "<>")
	inner := func() string { return g.condition(depth - 1) }
	switch kind := g.IntN(12 + 4*min(depth, 1)); kind {
	case 0:
		return t.sql + pick(g, " IS NULL", " IS NOT NULL")
	case 1:
		return t.sql + pick(g, " IN (", " IN (", " NOT IN (") + g.list(4, ", ", func() string { return g.value(t) }) + ")"
	case 2:
		return fmt.Sprintf("%s BETWEEN %s AND %s", t.sql, g.value(t), g.value(t))
	case 3:
		return fmt.Sprintf("%s %s %s", g.value(t), op, t.sql)
	case 4:
		pair := pick(g, [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 0}, [2]int{5, 6}, [2]int{1, 8}, [2]int{4, 8})
		x, y := terms[pair[0]], terms[pair[1]]
		return fmt.Sprintf("(%s, %s) %s (%s, %s)", x.sql, y.sql, op, g.value(x), g.value(y))
	case 5:
		return pick(g, "s", "lower(s)", "p") + " LIKE " + pick(g, "'a%'", "'ab'", "'%b'", `'a\%'`, "'a_'", "'é%'", "''")
	case 6:
		return pick(g, "ok", "NOT ok", "a = ANY ('{1,NULL,3}')", "b = ANY (ARRAY[2.0, 2.5])", "a = ANY ('{}')", "a = b")
	case 12, 13:
		return "(" + g.list(3, " OR ", inner) + ")"
	case 14:
		return "(" + g.list(3, " AND ", inner) + ")"
	case 15:
		return "NOT (" + inner() + ")"
	}
	return fmt.Sprintf("%s %s %s", t.sql, op, g.value(t))
}

// query returns a query, and whether the order of its rows is certain.
func (g generator) query() (sql string, ordered bool) {
	from := " FROM t WHERE " + g.list(3, " AND ", func() string { return g.condition(2) })
	switch g.IntN(6) {
	case 0:
		return "SELECT " + pick(g, "count(*), sum(id)", "min(a)", "max(b)", "max(s)", "min(id)") + from, true
	case 1:
		return "SELECT a, count(*), max(b)" + from + " GROUP BY a", false
	case 2:
		return "SELECT id, " + g.term().sql + from, false
	}
	direction := func() string { return pick(g, "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST") }
	order := g.list(2, ", ", func() string { return g.term().sql + direction() }) + ", id" + direction()
	return "SELECT " + pick(g, "*", "id", "id, a, b") + pick(g, from, from, " FROM t") + " ORDER BY " + order + pick(g, "", " LIMIT 5", " LIMIT 3 OFFSET 2"), true
}

func (g generator) insert(from, to int) string {
	var rows []string
	for id := from; id < to; id++ {
		var values []string
		for _, column := range columns {
			values = append(values, pick(g, column.values...))
		}
		rows = append(rows, fmt.Sprintf("(%s, %d)", strings.Join(values, ", "), id))
	}
	return "INSERT INTO t VALUES " + strings.Join(rows, ", ")
}

// TestIndexPlansEqualTableScans asks random queries with the table forced, with
// indexes forced, and as the planner likes; prepared and not. Half of them also
// see a transaction's own writes. With -postgres, the forced table is PostgreSQL's.
func TestIndexPlansEqualTableScans(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1})
	g := generator{rand.New(rand.NewPCG(*seed, 0))}
	conn := cluster.Nodes[0].Connect()
	reference, conns := conn, []*testcluster.Conn{conn}
	if *postgres != "" {
		reference = testcluster.Connect(t, *postgres)
		conns = append(conns, reference)
		defer reference.Do("ROLLBACK")
		reference.Do("BEGIN")
	}
	everywhere := func(sql string) {
		for _, c := range conns {
			c.Do(sql)
		}
	}
	everywhere(comparedTable)
	everywhere(g.insert(0, comparedRows))
	everywhere("SET TIME ZONE 'America/New_York'")
	for _, index := range comparedIndexes {
		conn.Do("CREATE INDEX ON t " + index)
	}
	throughIndexes := 0
	for i := range *queries {
		if i == *queries/2 {
			conn.Do("BEGIN")
			everywhere(g.insert(comparedRows, comparedRows+20))
			everywhere("UPDATE t SET a = b, b = a, s = lower(s), ok = NOT ok WHERE id % 5 = 0; DELETE FROM t WHERE id % 7 = 0")
		}
		sql, ordered := g.query()
		want := answer(reference, "SET enable_seqscan = on; SET enable_indexscan = off", sql, ordered, pgx.QueryExecModeExec)
		for settings, mode := range map[string]pgx.QueryExecMode{
			"SET enable_seqscan = on; SET enable_indexscan = on":  pgx.QueryExecModeSimpleProtocol,
			"SET enable_seqscan = off; SET enable_indexscan = on": pick(g, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol),
		} {
			if got := answer(conn, settings, sql, ordered, mode); !slices.Equal(got, want) {
				t.Fatalf("%s; %s\n%s\n got %v\nwant %v", settings, sql, strings.Join(conn.Rows("EXPLAIN "+sql), "\n"), got, want)
			}
		}
		if strings.Contains(strings.Join(conn.Rows("EXPLAIN "+sql), " "), "_idx") {
			throughIndexes++
		}
	}
	if throughIndexes < *queries/2 {
		t.Errorf("only %d of %d queries used a secondary index", throughIndexes, *queries)
	}
}

func answer(conn *testcluster.Conn, settings, sql string, ordered bool, mode pgx.QueryExecMode) []string {
	conn.Do(settings)
	rows := conn.Rows(sql, mode)
	if !ordered {
		slices.Sort(rows)
	}
	return rows
}
