package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	pg "github.com/pganalyze/pg_query_go/v6"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/schema/catalog"
	"ledgerline/internal/sql/bind"
	"ledgerline/internal/sql/ddl"
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/table"
	"ledgerline/internal/value/datum"
	"ledgerline/internal/value/expr"
)

// TestPaths runs the scripts in testdata; -rewrite refreshes their answers.
//
//	schema  each line is a CREATE TABLE or a CREATE INDEX
//	path    prints, for each line, the index that it reads, the ranges, and what
//	        is left to do; "noseqscan" and "noindexscan" are the settings
func TestPaths(t *testing.T) {
	datadriven.Walk(t, "testdata/paths", func(t *testing.T, path string) {
		schema := catalog.Empty()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.SplitSeq(d.Input, "\n") {
				tree, err := syntax.Parse(line)
				switch {
				case err != nil:
				case d.Cmd == "schema":
					schema, err = define(schema, tree)
				default:
					options := plan.Options{NoSeqScan: d.HasArg("noseqscan"), NoIndexScan: d.HasArg("noindexscan")}
					var p *plan.Plan
					if p, err = plan.Build(tree, plan.Input{Options: options, System: &plan.System{}, Schema: schema}); err == nil {
						fmt.Fprintln(&out, summary(p))
					}
				}
				if err != nil {
					d.Fatalf(t, "%s: %v", line, err)
				}
			}
			return out.String()
		})
	})
}

func define(schema *catalog.Schema, tree *pg.Node) (*catalog.Schema, error) {
	edit := schema.Edit()
	if create := tree.GetIndexStmt(); create != nil {
		t, err := plan.Options{}.Table(schema, create.Relation)
		if err != nil {
			return nil, err
		}
		index, err := ddl.Index(create, t, new(bind.Binder))
		if err != nil {
			return nil, err
		}
		edit.AddIndex(t.ID, index, catalog.Readable)
		return edit.Schema(), nil
	}
	t, primaryKey, err := (&ddl.Context{Edit: catalog.Empty().Edit(), Env: new(expr.Env)}).Table(tree.GetCreateStmt(), catalog.InPublic(tree.GetCreateStmt().Relation.Relname))
	if err == nil {
		err = t.Complete(primaryKey)
	}
	if err != nil {
		return nil, err
	}
	edit.AddTable(t)
	return edit.Schema(), nil
}

// summary describes a plan from its scan upwards, with every parameter NULL.
func summary(p *plan.Plan) string {
	text := describe(p.Root, &expr.Env{Params: make([]datum.Datum, len(p.Parameters))})
	if p.Sensitive {
		text += "; sensitive"
	}
	return text
}

func describe(node plan.Node, env *expr.Env) string {
	switch node := node.(type) {
	case *plan.Scan:
		text := describeScan(node, env)
		for i := 0; node.Search != nil && i < len(node.Search.Indexes); i++ {
			text += "; searches " + node.Search.Indexes[i].Name
		}
		return text
	case *plan.Project:
		return describe(node.Input, env)
	case *plan.Filter:
		return describe(node.Input, env) + "; gateway filter"
	case *plan.Sort:
		return describe(node.Input, env) + "; sort"
	case *plan.Lock:
		return describe(node.Input, env) + "; lock"
	case *plan.Limit:
		return describe(node.Input, env) + "; limit"
	case *plan.Aggregate:
		return describe(node.Input, env) + map[bool]string{true: "; aggregate on shards", false: "; aggregate"}[node.Pushed]
	case *plan.Modify:
		return describe(node.Scan, env) + map[bool]string{true: "; in one call"}[node.ByKey]
	}
	return fmt.Sprintf("%T", node)
}

func describeScan(scan *plan.Scan, env *expr.Env) string {
	ranges, err := scan.AppendRanges(nil, nil, env)
	if err != nil {
		return err.Error()
	}
	keys := append(scan.Index.Keys[:len(scan.Index.Keys):len(scan.Index.Keys)], scan.Table.Primary().Keys...)
	parts := []string{scan.Index.Name}
	for _, r := range ranges {
		parts = append(parts, describeRange(keys, r))
	}
	if len(ranges) == 0 {
		parts = append(parts, "nothing")
	}
	if scan.Ordered {
		parts = append(parts, map[bool]string{false: "in order", true: "in reverse"}[scan.Reverse])
	}
	if scan.Filter != nil {
		parts = append(parts, "where", scan.Filter.SQL(scan.Table.ColumnName))
	}
	return strings.Join(parts, " ")
}

// describeRange writes 1/2 for equalities, and [3..5) for bounds.
func describeRange(keys []catalog.Key, r table.Range) string {
	format := func(from int, values []datum.Datum) (texts []string) {
		for i, value := range values {
			texts = append(texts, datum.Format(keys[from+i].Expr.Type, value))
		}
		return texts
	}
	parts := format(0, r.Equal)
	if r.NotNull {
		low, high := format(len(r.Equal), r.Low.Values), format(len(r.Equal), r.High.Values)
		open := map[bool]string{false: "[", true: "("}[r.Low.Exclusive || low == nil]
		shut := map[bool]string{false: "]", true: ")"}[r.High.Exclusive || high == nil]
		parts = append(parts, open+strings.Join(low, "/")+".."+strings.Join(high, "/")+shut)
	}
	if parts == nil {
		return "all"
	}
	return strings.Join(parts, "/")
}

var fuzzSchema = []string{
	"CREATE TABLE t (id serial PRIMARY KEY, a int, b text, c numeric, d timestamp)",
	"CREATE UNIQUE INDEX ab ON t (a DESC, lower(b)) WHERE c > 0",
	"CREATE INDEX d ON t (d, b)",
}

func schemaOf(t testing.TB, statements ...string) *catalog.Schema {
	schema := catalog.Empty()
	for _, text := range statements {
		tree, err := syntax.Parse(text)
		if err == nil {
			schema, err = define(schema, tree)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return schema
}

// FuzzFrontEnd takes any text as far as it goes without a cluster: through the
// lexer, the parser, the planner and the making of ranges. Nothing may panic or
// be an internal error, and a statement's parameterized form must have the same columns.
func FuzzFrontEnd(f *testing.F) {
	schema := schemaOf(f, fuzzSchema...)
	f.Add(strings.Join(fuzzSchema, ";"))
	for _, seed := range []string{
		"SELECT DISTINCT a + 1, count(*) FROM t WHERE c > 1.5 AND (a IN (1, 2) OR a IS NULL) GROUP BY 1 HAVING sum(c) < 9 ORDER BY 2 LIMIT 3",
		"SELECT * FROM t x WHERE (d, b) > ('2020-01-01', 'x') AND b LIKE 'a%' ORDER BY d FOR UPDATE OF x NOWAIT",
		"INSERT INTO t (a, b) VALUES (1, DEFAULT) ON CONFLICT (a, lower(b)) WHERE c > 0 DO UPDATE SET c = excluded.c RETURNING *",
		"EXPLAIN (ANALYZE) UPDATE t SET (a, b) = (1, 'x') WHERE id = ANY ('{1,2}'); DELETE FROM t WHERE a BETWEEN 1 AND 2.5",
		"COPY (SELECT generate_series(1, 3), v FROM (VALUES (1)) s (v)) TO STDOUT (FORMAT csv, FORCE_QUOTE *)",
		"CREATE TABLE u (a int GENERATED ALWAYS AS IDENTITY (START 5) CHECK (a > 0), UNIQUE (a) INCLUDE (a) WITH (route_by = 'a'))",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		statements, _ := syntax.Split(nil, text)
		for _, statement := range statements {
			exact, err := frontEnd(schema, statement.Text, nil)
			if err != nil && pgerr.From(err).Code == pgerr.InternalError {
				t.Fatalf("%s: %v", statement.Text, err)
			}
			text, literals := syntax.Parameterize(statement.Text)
			if literals == nil || err != nil {
				continue
			}
			var types []datum.Type
			for _, literal := range literals {
				types = append(types, literal.Kind.Type())
			}
			if parameterized, err := frontEnd(schema, text, types); err == nil && fmt.Sprint(parameterized.Columns) != fmt.Sprint(exact.Columns) {
				t.Fatalf("%s has the columns %v, but its parameterized form has %v", statement.Text, exact.Columns, parameterized.Columns)
			}
		}
	})
}

func frontEnd(schema *catalog.Schema, text string, types []datum.Type) (*plan.Plan, error) {
	tree, err := syntax.Parse(text)
	if err != nil {
		return nil, err
	}
	if tree.GetCreateStmt() != nil || tree.GetIndexStmt() != nil {
		_, err := define(schema, tree)
		return nil, err
	}
	p, err := plan.Build(tree, plan.Input{System: &plan.System{}, Schema: schema, Parameters: types})
	if err == nil {
		summary(p)
	}
	return p, err
}

// BenchmarkBuild measures what a sensitive plan costs each execution.
func BenchmarkBuild(b *testing.B) {
	schema := schemaOf(b, fuzzSchema...)
	tree, err := syntax.Parse("SELECT id, b FROM t WHERE a = $1 AND c > $2 ORDER BY d LIMIT 10")
	in := plan.Input{System: &plan.System{}, Schema: schema, Values: []datum.Datum{datum.NewInt(1), datum.NumericFromInt(2)}}
	for err == nil && b.Loop() {
		_, err = plan.Build(tree, in)
	}
	if err != nil {
		b.Fatal(err)
	}
}
