package sql

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/tools/testcluster"
)

// The tables of TestNestedQueries have the same columns, so that any expression suits any of them.
var (
	joinedTables = map[string]struct {
		key  string
		rows int
	}{"p": {"id", 40}, "q": {"id", 12}, "r": {"k, id", 25}, "e": {"id", 0}}
	joinedIndexes = []string{"p (a)", "p (b, a)", "p (s)", "p (n)", "q (a, b)", "q (b DESC) INCLUDE (s)", "r (a) WHERE b > 0", "r (id)", "r ((a + 1))", "e (a)"}
)

const joinedColumns = "id, k, a, b, s, n"

// A nestedGenerator makes queries with joins, subqueries, CTEs, set operations and windows.
// Each relation that it names has the columns joinedColumns.
type nestedGenerator struct {
	generator
	aliases int
	ctes    []string
}

func (g *nestedGenerator) alias() string {
	g.aliases++
	return fmt.Sprint("t", g.aliases)
}

func (g *nestedGenerator) pick(items ...string) string { return pick(g.generator, items...) }

func (g *nestedGenerator) column(scope []string) string {
	return g.pick(g.pick(scope...), scope[len(scope)-1]) + "." + g.pick("id", "k", "a", "a", "b", "b")
}

func (g *nestedGenerator) number(scope []string, depth int) string {
	switch g.IntN(10 + 4*min(depth, 1)) {
	case 0:
		return fmt.Sprint(g.IntN(6))
	case 1:
		return fmt.Sprintf("(%s + 1)", g.column(scope))
	case 2:
		return fmt.Sprintf("coalesce(%s, %s)", g.column(scope), g.pick("0", g.column(scope)))
	case 10, 11, 12, 13:
		from, inner := g.from(scope, depth-1)
		value := g.column(inner[len(scope):])
		where := g.condition(inner, depth-1)
		switch t := g.alias(); g.IntN(5) {
		case 0:
			return fmt.Sprintf("(SELECT %s FROM %s WHERE %s ORDER BY 1 %s LIMIT 1)", value, from, where, g.pick("", "DESC"))
		case 1:
			return fmt.Sprintf("(SELECT %s FROM %s %s WHERE %[3]s.id = %s)", g.number(append(slices.Clone(scope), t), 0), g.pick("p", "q"), t, g.column(scope))
		case 2:
			where = g.equality(inner)
		}
		return fmt.Sprintf("(SELECT %s(%s) FROM %s WHERE %s)", g.pick("count", "min", "max"), value, from, where)
	}
	return g.column(scope)
}

// equality compares a column of the last relation with one of any.
func (g *nestedGenerator) equality(scope []string) string {
	last, other := scope[len(scope)-1], g.pick(scope[:max(len(scope)-1, 1)]...)
	switch g.IntN(8) {
	case 0:
		return fmt.Sprintf("%s.s = %s.s", last, other)
	case 1:
		return fmt.Sprintf("%s.n = %s.%s", last, other, g.pick("n", "a"))
	case 2:
		return fmt.Sprintf("%[1]s.%[3]s = %[2]s.a AND %[1]s.%[4]s = %[2]s.b", last, other, g.pick("k", "a", "b"), g.pick("id", "a"))
	}
	return g.number([]string{last}, 0) + " = " + g.column([]string{other})
}

func (g *nestedGenerator) condition(scope []string, depth int) string {
	op := g.pick("=", "<", ">=", "<>")
	switch g.IntN(9 + 6*min(depth, 1)) {
	case 0:
		return g.column(scope) + g.pick(" IS NULL", " IS NOT NULL")
	case 1:
		return fmt.Sprintf("(%s OR %s)", g.condition(scope, depth), g.condition(scope, 0))
	case 2, 3:
		return g.condition(scope, depth) + " AND " + g.condition(scope, 0)
	case 4, 5, 6:
		return g.equality(scope)
	case 9, 10, 11:
		from, inner := g.from(scope, depth-1)
		return fmt.Sprintf("%sEXISTS (SELECT FROM %s WHERE %s)", g.pick("", "NOT "), from, g.condition(inner, depth-1))
	case 12, 13, 14:
		from, inner := g.from(scope, depth-1)
		if g.IntN(2) == 0 {
			inner = inner[len(scope):]
		}
		left, right := g.number(scope, 0), g.number(inner, 0)
		test := g.pick("IN", "IN", "NOT IN", op+" ANY", op+" ALL")
		if g.IntN(4) == 0 {
			left, right = "("+left+", "+g.column(scope)+")", right+", "+g.column(inner)
		}
		return fmt.Sprintf("%s %s (SELECT %s FROM %s WHERE %s)", left, test, right, from, g.condition(inner, depth-1))
	}
	return fmt.Sprintf("%s %s %s", g.number(scope, depth), op, g.number(scope, 0))
}

// relation returns a table or a subquery, which may refer to the relations in scope.
func (g *nestedGenerator) relation(scope []string, depth int) string {
	switch {
	case depth > 0 && g.IntN(3) == 0:
		return "(" + g.rows(scope, depth-1) + ")"
	case len(g.ctes) > 0 && g.IntN(3) == 0:
		return g.pick(g.ctes...)
	}
	return g.pick("p", "p", "q", "q", "q", "q", "r", "r", g.pick("e", "q"))
}

// from returns a FROM clause, and the outer scope with its relations added.
func (g *nestedGenerator) from(outer []string, depth int) (string, []string) {
	first := g.alias()
	from, scope := g.relation(outer, depth)+" "+first, append(slices.Clone(outer), first)
	for range g.IntN(2 + min(depth, 1)) {
		kind, alias := g.pick("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "JOIN LATERAL", "LEFT JOIN LATERAL"), g.alias()
		item := g.relation(outer, depth)
		if strings.HasSuffix(kind, "LATERAL") {
			item = "(" + g.rows(scope, 0) + ")"
		}
		scope = append(scope, alias)
		on := g.pick(g.equality(scope), g.equality(scope)+" AND "+g.condition(scope, depth-1), g.condition(scope, 0))
		if kind == "FULL JOIN" { // PostgreSQL needs an equality
			on = fmt.Sprintf("%s = %s AND %s", g.column([]string{first}), g.column([]string{alias}), g.pick("true", g.condition(scope[len(outer):], 0)))
		}
		from += fmt.Sprintf(" %s %s %s ON %s", kind, item, alias, on)
	}
	return from, scope
}

// window returns a call whose result does not depend on the order of ties.
func (g *nestedGenerator) window(t string) string {
	direction := g.pick("", " DESC", " NULLS FIRST", " DESC NULLS LAST")
	partition := g.pick("", "PARTITION BY "+t+".k", "PARTITION BY "+t+".a")
	start, end := g.pick("UNBOUNDED PRECEDING", "2 PRECEDING", "CURRENT ROW"), g.pick("UNBOUNDED FOLLOWING", "1 FOLLOWING", "CURRENT ROW")
	edges := g.pick(start+" AND "+end, start+" AND "+end, "1 FOLLOWING AND 3 FOLLOWING", "3 PRECEDING AND 1 PRECEDING")
	frame := " BETWEEN " + edges + g.pick("", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES")
	if g.IntN(2) == 0 {
		call := g.pick("rank()", "dense_rank()", "count(*)", "max(_.id)", "sum(_.k)", "count(*) FILTER (WHERE _.k > 1)")
		over := fmt.Sprintf(" OVER (%s ORDER BY _.b%s %s)", partition, direction, g.pick("", "RANGE"+frame, "GROUPS"+frame))
		return strings.ReplaceAll(call+over, "_.", t+".") + "::int"
	}
	call := g.pick("row_number()", "ntile(3)", "lag(_.a)", "lead(_.a, 2, -1)", "first_value(_.a)", "last_value(_.a)", "nth_value(_.a, 2)", "sum(_.a)")
	over := fmt.Sprintf(" OVER (%s ORDER BY _.b%s, _.id, _.k %s)", partition, direction, g.pick("", "ROWS"+frame))
	return strings.ReplaceAll(call+over, "_.", t+".") + "::int"
}

// rows returns a query with the columns joinedColumns.
func (g *nestedGenerator) rows(outer []string, depth int) string {
	kind := g.IntN(8 + 2*min(depth, 1))
	switch kind {
	case 0:
		t := g.alias()
		return fmt.Sprintf("SELECT id, k, %s AS a, %s AS b, s, n FROM %s %s", g.window(t), g.pick(t+".b", g.window(t)), g.pick("p", "q", "r"), t)
	case 8, 9:
		operation := g.pick("UNION", "UNION ALL", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")
		return fmt.Sprintf("(%s) %s (%s)", g.rows(outer, depth-1), operation, g.rows(outer, depth-1))
	}
	from, scope := g.from(outer, depth)
	own := scope[len(outer):]
	t, rest := g.pick(own...), " FROM "+from+g.pick("", " WHERE "+g.condition(scope, depth), " WHERE "+g.condition(scope, depth))
	if kind == 1 {
		return fmt.Sprintf("SELECT %[1]s.k AS id, %[1]s.k, %[1]s.a, count(*) AS b, min(%[2]s.s) AS s, max(%[1]s.n) AS n%[3]s GROUP BY %[1]s.k, %[1]s.a", t, g.pick(own...), rest)
	}
	list := fmt.Sprintf("%[1]s.id, %[1]s.k, %[2]s AS a, %[3]s AS b, %[4]s.s, %[1]s.n", t, g.number(scope, depth), g.number(own, 0), g.pick(own...))
	order := " ORDER BY " + g.pick("1", "2, 1", "3 DESC", "4") + ", 1, 2, 3, 4, 5, 6 LIMIT " + g.pick("1", "3", "7 OFFSET 1")
	return "SELECT " + g.pick("", "", "", "DISTINCT ") + list + rest + g.pick("", "", order)
}

// statement returns a query or a write. A write returns its rows, and is to be rolled back.
func (g *nestedGenerator) statement() string {
	g.aliases, g.ctes = 0, nil
	var definitions []string
	for range g.IntN(4) - 1 {
		name, body := "c"+g.alias(), g.rows(nil, 0)
		if g.IntN(4) == 0 {
			body = fmt.Sprintf("SELECT id, 0 AS k, a, b, s, n FROM q WHERE id < 3 %s SELECT x.id, c.k + 1, x.a, x.b, x.s, x.n FROM %s c JOIN %s x ON %s AND c.k < 2",
				g.pick("UNION", "UNION ALL"), name, g.pick("q", "r"), g.equality([]string{"c", "x"}))
		}
		definitions, g.ctes = append(definitions, name+" AS "+g.pick("", "MATERIALIZED ")+"("+body+")"), append(g.ctes, name)
	}
	with := ""
	if definitions != nil {
		with = "WITH RECURSIVE " + strings.Join(definitions, ", ") + " "
	}
	if g.IntN(8) > 0 {
		return with + g.rows(nil, 1+g.IntN(2))
	}
	from, scope := g.from(nil, 0)
	scope, target := append(scope, "w"), g.pick("p", "r")
	where := " WHERE " + g.equality(scope) + " AND " + g.condition(scope, 1) + " RETURNING w.*"
	return with + g.pick(
		"UPDATE "+target+" w SET a = "+g.number([]string{"w"}, 1)+" FROM "+from+where,
		"DELETE FROM "+target+" w USING "+from+where,
		"DELETE FROM "+target+" w WHERE "+g.condition([]string{"w"}, 1)+" RETURNING *",
		"SELECT w.* FROM "+target+" w, "+from+strings.TrimSuffix(where, " RETURNING w.*")+" FOR UPDATE OF w")
}

func (g *nestedGenerator) tables() (statements []string) {
	for _, name := range []string{"p", "q", "r", "e"} {
		table := joinedTables[name]
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (id int, k int, a smallint, b bigint, s text, n numeric(4, 1), PRIMARY KEY (%s))", name, table.key))
		var rows []string
		for id := range table.rows {
			small := func() string { return g.pick("NULL", "0", "1", "1", "2", "3", "5", fmt.Sprint(g.IntN(20))) }
			rows = append(rows, fmt.Sprintf("(%d, %d, %s, %s, %s, %s)", id, g.IntN(4), small(), small(), g.pick("NULL", "'a'", "'b'", "'c'", "''"), g.pick(small(), "1.5")))
		}
		if rows != nil {
			statements = append(statements, fmt.Sprintf("INSERT INTO %s (%s) VALUES %s", name, joinedColumns, strings.Join(rows, ", ")))
		}
	}
	return statements
}

// outcome returns a statement's sorted rows, or its SQLSTATE. It leaves no change behind.
func outcome(conn *testcluster.Conn, settings, sql string, mode pgx.QueryExecMode) []string {
	conn.Do("BEGIN; " + settings)
	defer conn.Do("ROLLBACK")
	rows, err := conn.TryRows(sql, mode)
	if err != nil {
		return []string{"error " + string(testcluster.Code(err)), err.Error()}
	}
	slices.Sort(rows)
	return rows
}

// TestNestedQueries asks random queries without indexes, with indexes forced, and as the planner
// likes. Those make for different orders and methods of joins. With -postgres, the first is PostgreSQL's.
func TestNestedQueries(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect()
	g := &nestedGenerator{generator: generator{rand.New(rand.NewPCG(*seed, 1))}}
	reference, setup := conn, strings.Join(g.tables(), "; ")
	conn.Do(setup)
	if *postgres != "" {
		reference = testcluster.Connect(t, *postgres)
		reference.Do(strings.ReplaceAll(setup, "CREATE TABLE", "CREATE TEMPORARY TABLE"))
	}
	for _, index := range joinedIndexes {
		conn.Do("CREATE INDEX ON " + index)
	}
	count, answered, methods := *queries/5, 0, map[string]bool{}
	for range count {
		sql := g.statement()
		want := outcome(reference, "SET LOCAL enable_indexscan = off", sql, pgx.QueryExecModeExec)
		failed := len(want) > 0 && strings.HasPrefix(want[0], "error ")
		if failed {
			t.Logf("%s\n%s", sql, want[1])
			continue // whether an error is met depends on the plan
		}
		answered += min(len(want), 1)
		for _, settings := range []string{"SET LOCAL enable_seqscan = on", "SET LOCAL enable_seqscan = off"} {
			got, plan := outcome(conn, settings, sql, pick(g.generator, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol)), explain(conn, settings, sql)
			if !slices.Equal(got, want) {
				t.Fatalf("%s; %s\n%s\n got %v\nwant %v", settings, sql, plan, got, want)
			}
			for _, method := range []string{"Hash Join", "Lookup Join", "Lookup Left Join", "Hash Right Join", "Semi Join", "Anti Join", "Nested Loop Join", "SubPlan"} {
				methods[method] = methods[method] || strings.Contains(plan, method)
			}
		}
	}
	for method, used := range methods {
		if !used {
			t.Errorf("no plan had a %s", method)
		}
	}
	if answered < count/2 {
		t.Errorf("only %d of %d queries had rows", answered, count)
	}
}

func explain(conn *testcluster.Conn, settings, sql string) string {
	conn.Do("BEGIN; " + settings)
	defer conn.Do("ROLLBACK")
	return strings.Join(conn.Rows("EXPLAIN "+sql), "\n")
}
