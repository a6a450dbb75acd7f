package insight

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/sql/syntax"
	"ledgerline/internal/tools/testcluster"
)

// TestAdvice runs the scripts in testdata, each with the schema and the statements of one application.
//
//	exec    runs its input
//	advise  runs each line, prints the advice, and follows it. The statements that the advice names
//	        must then do at most half the work, no other may do more, and no index may be advised any longer.
func TestAdvice(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1})
	application, operator := c.Node(1).Connect(), c.Node(1).Connect()
	operator.Do("SET ledgerline.new_index_grace = 0")
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		defer func() {
			operator.Do(operator.Text("SELECT 'DROP TABLE ' || string_agg(quote_ident(tablename), ', ') || ' CASCADE' FROM pg_tables"))
		}()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if d.Cmd == "advise" {
				return followAdvice(t, application, operator, strings.Split(d.Input, "\n"))
			}
			for statement := range strings.SplitSeq(d.Input, ";\n") {
				application.Do(statement)
			}
			return ""
		})
	})

	application.Do("CREATE TABLE t (id int PRIMARY KEY, a int, b int)")
	application.Do("INSERT INTO t SELECT n, n, CASE WHEN n % 100 = 0 THEN n ELSE 0 END FROM generate_series(1, 2000) AS n")
	const advice = "SELECT statement FROM ledgerline.advice"

	t.Run("it goes by a driver's recent arguments", func(t *testing.T) {
		const query = "SELECT sum(a) FROM t WHERE b = $1"
		application.Rows(query, 0)
		gives(t, operator, advice)
		for range 10 {
			application.Rows(query, 700)
		}
		gives(t, operator, "SELECT queries, seconds_saved_a_day > 0, build_seconds > 0, extra_shards_per_write FROM ledgerline.advice", `{"`+query+`"}|t|t|0`)
		operator.Do("SELECT pg_stat_statements_reset()")
	})

	t.Run("the search for a deleted row's children", func(t *testing.T) {
		application.Do("CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t ON DELETE CASCADE)")
		defer application.Do("DROP TABLE child")
		application.Do("INSERT INTO child SELECT n, n % 100 + 10 FROM generate_series(1, 1500) AS n")
		application.Do("DELETE FROM t WHERE id = 1")
		gives(t, operator, advice, "CREATE INDEX child_parent_idx ON child (parent)")
		operator.Do(operator.Text(advice))
		application.Do("DELETE FROM t WHERE id = 2")
		gives(t, operator, "SELECT reads FROM ledgerline.indexes WHERE name = 'child_parent_idx' AND reads = 0")
	})

	t.Run("a statement that always times out", func(t *testing.T) {
		const query = "SELECT pg_sleep(3600) FROM t WHERE a = $1"
		application.Rows(query, -1) // so that it is prepared in time
		operator.Do("SELECT pg_stat_statements_reset()")
		application.Do("SET statement_timeout = 50")
		testcluster.Eventually(t, "the timeout to come after the statement has been bound", func() error {
			application.Fails(pgerr.QueryCanceled, query, 7)
			if operator.Int("SELECT count(*) FROM ledgerline.advice") == 0 {
				return errors.New("it has not run")
			}
			return nil
		})
		gives(t, operator, "SELECT action, statement, table_name, extra_shards_per_write FROM ledgerline.advice", "create|CREATE INDEX t_a_idx ON t (a)|t|1")
	})

	t.Run("an index that is being built, or has just been", func(t *testing.T) {
		scan := c.Node(1).Point("backfill.scan")
		scan.Hold()
		built := c.Node(1).Connect().Go("CREATE INDEX ON t (a)")
		scan.AwaitHeld()
		gives(t, operator, advice)
		scan.Release()
		if err := <-built; err != nil {
			t.Fatal(err)
		}
		gives(t, operator, advice)
	})
}

func followAdvice(t *testing.T, application, operator *testcluster.Conn, statements []string) string {
	for _, table := range operator.Rows("SELECT quote_ident(tablename) FROM pg_tables") {
		operator.Do("ANALYZE " + table) // which waits for its sample, however slow the machine
	}
	var before []int
	for _, statement := range statements {
		application.Do("BEGIN; " + statement + "; ROLLBACK")
		before = append(before, workOf(application, statement))
	}
	var printed strings.Builder
	var named []string
	for _, row := range operator.Rows(`SELECT action, array_to_string(queryids, ' '), statement || CASE WHEN reason ~ 'slower' THEN ' -- with a caveat' ELSE '' END
		FROM ledgerline.advice ORDER BY statement`) {
		fields := strings.SplitN(row, "|", 3)
		if fields[0] == "create" {
			named = append(named, strings.Fields(fields[1])...)
		}
		fmt.Fprintln(&printed, fields[2])
		operator.Do(fields[2])
	}
	var faster []int
	for i, statement := range statements {
		after, limit := workOf(application, statement), before[i]*11/10
		if slices.Contains(named, fmt.Sprint(syntax.QueryID(statement))) {
			faster, limit = append(faster, i+1), before[i]/2
		}
		t.Logf("%6d %6d %s", before[i], after, statement)
		if after > limit {
			t.Errorf("the work of %s has gone from %d to %d", statement, before[i], after)
		}
	}
	if more := operator.Rows("SELECT statement FROM ledgerline.advice WHERE action = 'create'"); len(more) > 0 {
		t.Errorf("there is more advice: %q", more)
	}
	return fmt.Sprintln(printed.String()+"faster:", faster)
}

var workLine = regexp.MustCompile(`Work: cost=(\d+)`)

// workOf returns the work that the shards do for a statement.
func workOf(conn *testcluster.Conn, statement string) int {
	conn.Do("BEGIN")
	defer conn.Do("ROLLBACK")
	lines := conn.Rows("EXPLAIN ANALYZE "+statement, pgx.QueryExecModeSimpleProtocol)
	work, _ := strconv.Atoi(workLine.FindStringSubmatch(strings.Join(lines, "\n"))[1])
	return work
}
