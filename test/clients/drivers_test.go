//go:build clients

package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// TestDrivers runs a program for each driver on Ledgerline and on PostgreSQL, and compares all that the two tell it.
func TestDrivers(t *testing.T) {
	t.Parallel()
	_, ours := startLedgerline(t, 1)
	postgres := startPostgres(t)
	for _, s := range []server{ours, postgres} {
		s.psql(readFile(t, "testdata/library.sql"))
	}
	for _, driver := range []struct {
		name string
		use  func(server) string
	}{
		{"JDBC", func(s server) string { return s.run("java", "testdata/Metadata.java") }},
		{"node-postgres", func(s server) string { return s.run("node", "testdata/node_postgres.js") }},
		{"psycopg", func(s server) string { return s.python("testdata/use_psycopg.py") }},
		{"pgx", usePgx},
	} {
		t.Run(driver.name, func(t *testing.T) {
			for _, s := range []server{ours, postgres} {
				s.in(t).psql("DELETE FROM loans WHERE book > 1; DELETE FROM books WHERE title ~ '^(volume|part) '")
			}
			wantSame(t, "the output", driver.use(ours.in(t)), driver.use(postgres.in(t)))
		})
	}
}

func usePgx(s server) string {
	t, ctx := s.t, s.t.Context()
	conn, err := pgx.Connect(ctx, s.dsn)
	must(t, err)
	defer conn.Close(ctx)
	must(t, conn.Ping(ctx))
	var out strings.Builder
	show := func(rows pgx.Rows, err error) {
		must(t, err)
		all, err := pgx.CollectRows(rows, pgx.RowToMap)
		must(t, err)
		fmt.Fprintln(&out, all)
	}

	day := time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)
	_, err = conn.CopyFrom(ctx, pgx.Identifier{"public", "loans"}, []string{"book", "day"}, pgx.CopyFromRows([][]any{{2, day}}))
	must(t, err)
	var batch pgx.Batch
	for i := range 3 {
		batch.Queue("INSERT INTO books (author, title, tags) VALUES (1, $1, $2)", fmt.Sprint("part ", i), []string{"x"})
	}
	must(t, conn.SendBatch(ctx, &batch).Close())
	for _, mode := range []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol} {
		show(conn.Query(ctx, "SELECT title, tags, copies FROM books WHERE author = ANY ($1) ORDER BY title", mode, []int32{1, 2}))
		show(conn.Query(ctx, "SELECT book, day, length FROM loans WHERE day <= $1 ORDER BY day", mode, day))
		show(conn.Query(ctx, "SELECT attname, attidentity, atttypid::regtype, attnum FROM pg_attribute WHERE attrelid = $1::regclass AND attnum > 0 ORDER BY attnum", mode, "books"))
	}
	loaded, err := conn.LoadType(ctx, "_uuid")
	must(t, err)
	fmt.Fprintln(&out, loaded.Name, loaded.OID)
	return out.String()
}
