package sql

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/testcluster"
)

var postgres = flag.String("postgres", "", "DSN of an empty PostgreSQL 15 database with the C collation, to run the portable scripts on")

// TestScripts runs the scripts in testdata; -rewrite refreshes their answers.
// Each line of a command's input is sent as a simple query, and is continued
// by indented lines. With conn=N it goes to a connection to node N.
//
//	exec    every line must succeed
//	query   prints a line for each: its rows, or its tag, or its SQLSTATE;
//	        with "verbose", also column names, notices and messages
//	lines   prints each row on a line of its own
//	copy    the first line is a COPY, and the rest is its data
func TestScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, "testdata", testcluster.Start(t, testcluster.Options{}).DSNs())
}

// The test for a plain statement or commit only saves work, so the answers are the same when it always fails.
// These scripts have the most kinds of statement and transaction for their time.
func TestScriptsOffThePlainPath(t *testing.T) {
	t.Parallel()
	dsns := testcluster.Start(t, testcluster.Options{Faults: []string{"table.never-plain"}}).DSNs()
	for _, name := range []string{"cursors", "ddl", "session", "transaction", "triggers", "write"} {
		t.Run(name, func(t *testing.T) { runScripts(t, "testdata/portable/"+name, dsns) })
	}
}

// TestPortableScriptsOnPostgres checks the answers in testdata/portable against their source.
func TestPortableScriptsOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	runScripts(t, "testdata/portable", []string{*postgres, *postgres, *postgres})
}

func runScripts(t *testing.T, dir string, dsns []string) {
	datadriven.Walk(t, dir, func(t *testing.T, path string) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		s := &script{t: t, ctx: ctx}
		for _, dsn := range dsns {
			s.connect(dsn)
		}
		defer s.cleanUp()
		datadriven.RunTest(t, path, s.run)
	})
}

type script struct {
	t       *testing.T
	ctx     context.Context
	conns   []*pgconn.PgConn
	notices []string
}

func (s *script) connect(dsn string) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		s.t.Fatal(err)
	}
	config.RuntimeParams["timezone"] = "UTC"
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { s.notices = append(s.notices, n.Severity+": "+n.Message) }
	conn, err := pgconn.ConnectConfig(s.ctx, config)
	if err != nil {
		s.t.Fatal(err)
	}
	s.conns = append(s.conns, conn)
}

const dropEverything = `
	SELECT format('DROP %s IF EXISTS %I CASCADE', CASE relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' WHEN 'm' THEN 'MATERIALIZED VIEW' ELSE 'SEQUENCE' END, relname)
	FROM (SELECT * FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'v', 'm', 'S') ORDER BY relkind DESC) r
	UNION ALL SELECT format('DROP ROUTINE IF EXISTS %s CASCADE', oid::regprocedure) FROM pg_proc WHERE pronamespace = 'public'::regnamespace
	UNION ALL SELECT format('DROP TYPE %I', typname) FROM pg_type WHERE typtype = 'e'`

func (s *script) cleanUp() {
	first := s.conns[0]
	for _, conn := range s.conns[1:] {
		conn.Close(s.ctx)
	}
	defer first.Close(s.ctx)
	s.query(first, "ROLLBACK", false)
	tables, err := first.Exec(s.ctx, "DISCARD ALL").ReadAll()
	if err == nil {
		tables, err = first.Exec(s.ctx, dropEverything).ReadAll()
	}
	if err != nil {
		s.t.Fatal(err)
	}
	for _, drop := range append(rowsOf(tables[0]), `DROP EXTENSION IF EXISTS btree_gin, pg_trgm, pgcrypto, unaccent, "uuid-ossp"`) {
		if _, err := first.Exec(s.ctx, drop).ReadAll(); err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *script) run(t *testing.T, d *datadriven.TestData) string {
	number := 1
	d.MaybeScanArgs(t, "conn", &number)
	conn := s.conns[number-1]
	if d.Cmd == "copy" {
		return s.copy(conn, d.Input)
	}
	var out strings.Builder
	for line := range strings.SplitSeq(strings.ReplaceAll(d.Input, "\n ", " "), "\n") {
		if d.Cmd == "query" {
			fmt.Fprintln(&out, s.query(conn, line, d.HasArg("verbose")))
			continue
		}
		results, err := conn.Exec(s.ctx, line).ReadAll()
		if err != nil {
			d.Fatalf(t, "%s: %v", line, err)
		}
		if d.Cmd == "lines" {
			fmt.Fprintln(&out, strings.Join(rowsOf(results[0]), "\n"))
		}
	}
	return out.String()
}

func (s *script) query(conn *pgconn.PgConn, text string, verbose bool) string {
	s.notices = nil
	results, err := conn.Exec(s.ctx, text).ReadAll()
	var parts []string
	for _, result := range results {
		if result.Err != nil {
			continue
		}
		answer := result.CommandTag.String()
		if len(result.Rows) > 0 {
			answer = strings.Join(rowsOf(result), ", ")
		}
		if verbose && len(result.Rows) > 0 {
			var names []string
			for _, field := range result.FieldDescriptions {
				names = append(names, field.Name)
			}
			answer = "[" + strings.Join(names, "|") + "] " + answer
		}
		parts = append(parts, answer)
	}
	if err != nil {
		parts = append(parts, s.describe(err, verbose))
	}
	if verbose {
		parts = append(s.notices, parts...)
	}
	return strings.Join(parts, "; ")
}

func (s *script) describe(err error, verbose bool) string {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		s.t.Fatal(err)
	}
	text := "error " + failure.Code
	if !verbose {
		return text
	}
	if failure.Position != 0 {
		text += fmt.Sprint(" at ", failure.Position)
	}
	return strings.Join(strings.Fields(fmt.Sprintln(text+":", failure.Message, failure.Detail, failure.Where, failure.Hint)), " ")
}

func rowsOf(result *pgconn.Result) (rows []string) {
	for _, row := range result.Rows {
		var values []string
		for _, value := range row {
			if value == nil {
				value = []byte("NULL")
			}
			values = append(values, string(value))
		}
		rows = append(rows, strings.Join(values, "|"))
	}
	return rows
}

func (s *script) copy(conn *pgconn.PgConn, input string) string {
	statement, data, _ := strings.Cut(input, "\n")
	var (
		out strings.Builder
		tag pgconn.CommandTag
		err error
	)
	if data == "" {
		tag, err = conn.CopyTo(s.ctx, &out, statement)
	} else {
		tag, err = conn.CopyFrom(s.ctx, strings.NewReader(data+"\n"), statement)
	}
	if err != nil {
		return s.describe(err, false)
	}
	return out.String() + tag.String()
}
