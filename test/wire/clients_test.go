package wire

import (
	"fmt"
	"os/exec"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

const everyType = `(k int PRIMARY KEY, small smallint, big bigint, flag boolean, single real, twice double precision, exact numeric(9, 2),
	words text, bounded varchar(9), padded char(4), bytes bytea, id uuid, day date, naive timestamp, zoned timestamptz)`

var everyColumn = strings.Fields("k small big flag single twice exact words bounded padded bytes id day naive zoned")

func sampleRow(k int) []any {
	moment := time.Date(2024, 2, 29, 23, 59, 58, 123456000, time.UTC)
	return []any{
		int32(k), int16(-7), int64(1) << 62, true, float32(1.5), -2.25e100, 1234.56,
		"tab\t, \"quote\", 'it\\s'\r\nnaïve|", "", "ab  ", []byte{0, '\\', 255}, "123e4567-e89b-12d3-a456-426614174000",
		moment.Truncate(24 * time.Hour), moment, moment,
	}
}

func TestPgxInEveryMode(t *testing.T) {
	conn := startNode(t).Connect()
	conn.Do("CREATE TABLE t " + everyType)
	const insert = "INSERT INTO t VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15)"
	for k, mode := range []pgx.QueryExecMode{
		pgx.QueryExecModeCacheStatement, pgx.QueryExecModeCacheDescribe, pgx.QueryExecModeDescribeExec,
		pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol,
	} {
		want := sampleRow(k)
		conn.Do(insert, append([]any{mode}, want...)...)
		targets := make([]any, len(want))
		for i := range want {
			targets[i] = reflect.New(reflect.TypeOf(want[i])).Interface()
		}
		if err := conn.QueryRow(t.Context(), "SELECT * FROM t WHERE k = $1", mode, k).Scan(targets...); err != nil {
			t.Fatalf("%v: %v", mode, err)
		}
		for i, target := range targets {
			got := reflect.ValueOf(target).Elem().Interface()
			if moment, ok := got.(time.Time); ok {
				got = moment.UTC()
			}
			if !reflect.DeepEqual(got, want[i]) {
				t.Errorf("%v: %s is %v, want %v", mode, everyColumn[i], got, want[i])
			}
		}
	}
}

func TestPgxBatchesAndLargeValues(t *testing.T) {
	conn := startNode(t).Connect()
	conn.Do("CREATE TABLE t (k int PRIMARY KEY, v text)")
	var batch pgx.Batch
	for k := range 2000 {
		batch.Queue("INSERT INTO t VALUES ($1, $2)", k, fmt.Sprint(k))
	}
	if err := conn.SendBatch(t.Context(), &batch).Close(); err != nil {
		t.Fatal(err)
	}
	if n := len(conn.Rows("SELECT * FROM t")); n != 2000 {
		t.Errorf("got %d rows", n)
	}
	if large := strings.Repeat("0123456789", 500_000); conn.Text("SELECT $1::text", large) != large {
		t.Error("a large value came back changed")
	}
	if err := conn.Ping(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestPsql(t *testing.T) {
	if _, err := exec.LookPath("psql"); err != nil {
		t.Skip("psql is not installed")
	}
	// With sslmode at its default, psql asks for TLS first.
	dsn, _, _ := strings.Cut(startNode(t).DSN, "?")
	psql := exec.CommandContext(t.Context(), "psql", "--no-psqlrc", "--no-align", "--set=VERBOSITY=sqlstate", dsn)
	psql.Stdin = strings.NewReader(`
CREATE TABLE t (k int PRIMARY KEY, v text);
INSERT INTO t VALUES (1, 'one'), (2, NULL);
INSERT INTO t VALUES (1, 'again');
COPY t FROM STDIN;
3	three
\.
BEGIN; DELETE FROM t; ROLLBACK;
SELECT * FROM t ORDER BY k;
\copy (SELECT * FROM t ORDER BY k DESC) TO STDOUT CSV HEADER
`)
	got, err := psql.CombinedOutput()
	const want = `CREATE TABLE
INSERT 0 2
ERROR:  23505
COPY 1
BEGIN
DELETE 3
ROLLBACK
k|v
1|one
2|
3|three
(3 rows)
k,v
3,three
2,
1,one
`
	if err != nil || string(got) != want {
		t.Errorf("%v:\n%s", err, got)
	}
}
