package wire

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/tools/testcluster"
)

// A transcript has the bytes that a client in another encoding gets.
type transcript struct {
	t     *testing.T
	conn  *pgconn.PgConn
	lines []string
}

func (r *transcript) note(what string, answer any, err error) {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		answer = failure.Code
		if failure.Code == "P0001" {
			answer = failure.Message
		}
	} else if err != nil {
		r.t.Fatal(what, err)
	}
	r.lines = append(r.lines, fmt.Sprintf("%+q: %+q", what, answer))
}

func (r *transcript) query(sql string) {
	results, err := r.conn.Exec(r.t.Context(), sql).ReadAll()
	var answer []any
	for _, result := range results {
		for i := 0; len(result.Rows) > 0 && i < len(result.FieldDescriptions); i++ {
			answer = append(answer, result.FieldDescriptions[i].Name)
		}
		answer = append(answer, result.Rows)
	}
	r.note(sql, answer, err)
}

func (r *transcript) send(sql string, value []byte, in, out int16) [][][]byte {
	result := r.conn.ExecParams(r.t.Context(), sql, [][]byte{value}, nil, []int16{in}, []int16{out}).Read()
	r.note(fmt.Sprintf("%s with %q", sql, value), result.Rows, result.Err)
	return result.Rows
}

func converse(t *testing.T, dsn string) []string {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		t.Fatal(err)
	}
	r := &transcript{t: t}
	config.RuntimeParams["client_encoding"] = "Windows-1252"
	config.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { r.note(n.Channel, n.Payload, nil) }
	if r.conn, err = pgconn.ConnectConfig(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	defer r.conn.Close(t.Context())
	r.note("reported", r.conn.ParameterStatus("client_encoding"), nil)
	for _, sql := range []string{
		"CREATE TYPE mood AS ENUM ('\xe9mu'); CREATE TABLE t (\"cl\xe9\" text)",
		"INSERT INTO t VALUES ('caf\xe9 \x80') RETURNING *, octet_length(\"cl\xe9\")",
		"INSERT INTO t VALUES (chr(1046)) RETURNING *", "SELECT '\x81'", "TABLE t",
		"DO $$BEGIN RAISE 'd\xe9j\xe0'; END$$",
		"LISTEN \"\xe9\"", "NOTIFY \"\xe9\", '\x80'",
		"PREPARE \"\xe9\" AS SELECT '\xf1'",
		"BEGIN; SET LOCAL client_encoding = UTF8; TABLE t; COMMIT; TABLE t",
	} {
		r.query(sql)
	}
	prepared := r.conn.ExecPrepared(t.Context(), "\xe9", nil, nil, nil).Read()
	r.note("prepared", prepared.Rows, prepared.Err)
	for _, c := range [][2]string{
		{"text", "\xe9\x80"}, {"text", ""}, {"text", "\x81"}, {"char(3)", "\xe9"}, {"name", "\xe9"}, {"json", "\"\xe9\""}, {"jsonb", "{\"\xe9\": 1}"}, {"mood", "\xe9mu"},
		{"text[]", "{\xe9,NULL,\"\"," + strings.Repeat("\x80", 200) + "}"}, {"jsonb[]", "{\"\\\"\xe9\\\"\"}"}, {"varchar[]", "{}"}, {"bytea", `\xe981`}, {"int[]", "{233}"},
	} {
		r.send("SELECT $1::"+c[0], []byte(c[1]), 0, 0)
		for _, row := range r.send("SELECT $1::"+c[0], []byte(c[1]), 0, 1) {
			r.send("SELECT convert_to($1::"+c[0]+"::text, 'UTF8')", row[0], 1, 0)
		}
	}
	for _, options := range []string{"", "(ENCODING 'UTF8')", "(FORMAT csv, HEADER)"} {
		var file strings.Builder
		_, err = r.conn.CopyFrom(t.Context(), strings.NewReader("\xc3\xa9\n\xc3\xb1\n"), "COPY t FROM STDIN "+options)
		if err == nil {
			_, err = r.conn.CopyTo(t.Context(), &file, "COPY (TABLE t ORDER BY convert_to(\"cl\xe9\", 'UTF8')) TO STDOUT "+options)
		}
		r.note(options, file.String(), err)
	}
	for name := range strings.FieldsSeq(`LATIN1 LATIN2 LATIN3 LATIN4 LATIN5 LATIN6 LATIN7 LATIN8 LATIN9 LATIN10 ISO-8859-1 ISO-8859-5 ISO-8859-6 ISO-8859-7
		ISO-8859-8 WIN1250 WIN1251 WIN1252 WIN1253 WIN1254 WIN1255 WIN1256 WIN1257 WIN1258 WIN866 WIN874 KOI8-R KOI8-U`) {
		r.query("SET client_encoding = '" + name + "'; SHOW client_encoding")
		first := 0x80
		if name[0] == 'L' || name[0] == 'I' { // below this are control characters, which we may refuse
			first = 0xa0
		}
		for b := first; b <= 0xff; b++ {
			if name != "WIN1255" || b != 0xca { // a vowel that Windows has added since PostgreSQL's table was made
				r.send("SELECT $1::text, ascii($1) -- "+name, []byte{byte(b)}, 0, 0)
			}
		}
	}
	return r.lines
}

func TestAClientsEncodingIsConvertedAsInPostgres(t *testing.T) {
	node := startNode(t)
	want := converse(t, testcluster.Postgres(t))
	got := converse(t, node.DSN)
	slices.Sort(want)
	if len(got) != len(want) {
		t.Errorf("got %d answers, want %d", len(got), len(want))
	}
	for _, line := range got {
		if at, found := slices.BinarySearch(want, line); !found {
			t.Errorf("got %s\nPostgreSQL's nearest are %s", line, want[max(at-1, 0):min(at+1, len(want))])
		}
	}
}

func TestAListenerIsDisconnectedAtANotificationThatItsEncodingLacks(t *testing.T) {
	node := startNode(t)
	config, err := pgconn.ParseConfig(node.DSN)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	config.RuntimeParams["client_encoding"] = "LATIN1"
	config.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { got = append(got, n.Payload) }
	listener, err := pgconn.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close(t.Context())
	if _, err := listener.Exec(t.Context(), "LISTEN prices").ReadAll(); err != nil {
		t.Fatal(err)
	}
	node.Connect().Do("NOTIFY prices, 'first'; NOTIFY prices, '5 €'; NOTIFY prices, 'third'")
	for err == nil && len(got) < 2 {
		err = listener.WaitForNotification(t.Context())
	}
	if testcluster.Code(err) != "22P05" || !listener.IsClosed() || !slices.Equal(got, []string{"first"}) {
		t.Errorf("it got %q, and then %v", got, err)
	}
}

func TestALoneWriteInAnotherEncodingIsRunAgain(t *testing.T) {
	node := startNode(t)
	rival, writer := node.Connect(), node.Connect()
	rival.Do("CREATE TABLE t (id int PRIMARY KEY, n int, v text); INSERT INTO t VALUES (1, 0, 'Ж')")
	writer.Do("SET client_encoding = LATIN1; SET default_transaction_isolation = serializable")
	for _, statement := range []string{"UPDATE t SET n = n + 1 RETURNING n", "UPDATE t SET n = n + 1 WHERE id = 1 RETURNING n"} {
		rival.Do("BEGIN; UPDATE t SET n = n + 1")
		done := writer.Go(statement)
		testcluster.Eventually(t, "the writer to wait", func() error {
			if rival.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") == 0 {
				return errors.New("it does not")
			}
			return nil
		})
		rival.Do("COMMIT")
		if err := <-done; err != nil {
			t.Errorf("%s: %v", statement, err)
		}
	}
	// What cannot be sent is still found before the commit.
	writer.Fails("22P05", "UPDATE t SET n = 100 WHERE id = 1 RETURNING v")
	binary := writer.PgConn().ExecParams(t.Context(), "UPDATE t SET n = 100 RETURNING 'a'::tsvector", nil, nil, nil, []int16{1}).Read()
	if n := rival.Int("SELECT n FROM t"); n != 4 || testcluster.Code(binary.Err) != "0A000" {
		t.Errorf("n is %d, and the binary result gave %v", n, binary.Err)
	}
}
