package bind

import (
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var postgresDSN = flag.String("postgres", "", "a PostgreSQL 15 with the C collation, to take the answers from")

// TestAnswersMatchPostgres checks the lines "expression => answer" in testdata.
// The answers are PostgreSQL's. To add some, write the expressions and run
//
//	go test -run TestAnswersMatchPostgres -rewrite -postgres DSN
func TestAnswersMatchPostgres(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		answer := newExaminer(t).answer
		if *postgresDSN != "" {
			answer = newServer(t, *postgresDSN).answer
		}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			q := question{verb: d.Cmd, zone: "UTC"}
			d.MaybeScanArgs(t, "zone", &q.zone)
			var out strings.Builder
			for line := range strings.Lines(d.Expected) {
				q.text, _, _ = strings.Cut(strings.TrimSpace(line), " => ")
				fmt.Fprintf(&out, "%s => %s\n", q.text, answer(q))
			}
			return out.String()
		})
	})
}

// A server answers questions by asking a real database.
type server struct {
	*testing.T
	conn *pgx.Conn
}

func newServer(t *testing.T, dsn string) server {
	s := server{t, must(pgx.Connect(t.Context(), dsn))}
	t.Cleanup(func() { _ = s.conn.PgConn().Conn().Close() })
	var columns []string
	var rows [sampleRows - 1][]string
	for _, column := range sampleTable {
		columns = append(columns, column[0]+" "+column[1])
		for i := range rows {
			rows[i] = append(rows[i], "'"+column[2+i]+"'")
		}
	}
	must(s.conn.Exec(t.Context(), "CREATE TEMPORARY TABLE t ("+strings.Join(columns, ", ")+")"))
	for _, row := range rows {
		must(s.conn.Exec(t.Context(), "INSERT INTO t VALUES ("+strings.Join(row, ", ")+")"))
	}
	must(s.conn.Exec(t.Context(), "INSERT INTO t DEFAULT VALUES"))
	return s
}

func (s server) answer(q question) string {
	must(s.conn.Exec(s.Context(), "SET TimeZone = '"+q.zone+"'"))
	answer, err := s.try(q)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return "error " + refusal.Code
	}
	return must(answer, err)
}

func (s server) try(q question) (string, error) {
	statement, err := s.conn.PgConn().Prepare(s.Context(), "", q.query(), nil)
	if err != nil {
		return "", err
	}
	var values [][]byte
	if q.verb != "describe" {
		formats := []int16{pgx.TextFormatCode}
		if q.verb == "binary" {
			formats[0] = pgx.BinaryFormatCode
		}
		result := s.conn.PgConn().ExecPrepared(s.Context(), "", nil, nil, formats).Read()
		if result.Err != nil {
			return "", result.Err
		}
		for _, row := range result.Rows {
			values = append(values, row[0])
		}
	}
	var params []string
	for _, oid := range statement.ParamOIDs {
		params = append(params, s.typeName(oid, -1))
	}
	column := statement.Fields[0]
	return q.show(column.Name, s.typeName(column.DataTypeOID, column.TypeModifier), params, values), nil
}

func (s server) typeName(oid uint32, typmod int32) (name string) {
	err := s.conn.QueryRow(s.Context(), "SELECT format_type($1, nullif($2, -1))", oid, typmod).Scan(&name)
	return must(name, err)
}
