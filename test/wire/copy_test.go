package wire

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestCopyOutAndBackInEveryFormat(t *testing.T) {
	conn := startNode(t).Connect()
	conn.Do("CREATE TABLE original " + everyType)
	conn.Do("CREATE TABLE copied " + everyType)
	rows := [][]any{sampleRow(1), append([]any{2}, make([]any, len(everyColumn)-1)...)}
	for k := 3; k <= 3000; k++ {
		rows = append(rows, sampleRow(k))
	}
	if n, err := conn.CopyFrom(t.Context(), pgx.Identifier{"original"}, everyColumn, pgx.CopyFromRows(rows)); err != nil || n != 3000 {
		t.Fatal(n, err)
	}
	want := conn.Rows("SELECT * FROM original ORDER BY k")

	for _, options := range []string{"", "(DELIMITER '|', NULL 'nil')", "CSV HEADER", "(FORMAT csv, QUOTE '''', ESCAPE '\\')", "BINARY"} {
		var file bytes.Buffer
		if tag, err := conn.PgConn().CopyTo(t.Context(), &file, "COPY original TO STDOUT "+options); err != nil || tag.String() != "COPY 3000" {
			t.Fatal(options, tag, err)
		}
		if tag, err := conn.PgConn().CopyFrom(t.Context(), &file, "COPY copied FROM STDIN "+options); err != nil || tag.String() != "COPY 3000" {
			t.Fatal(options, tag, err)
		}
		if got := conn.Rows("SELECT * FROM copied ORDER BY k"); !slices.Equal(got, want) {
			t.Errorf("%s: the copy differs; it begins %q, not %q", options, got[:2], want[:2])
		}
		conn.Do("DELETE FROM copied")
	}
}

func TestABadCopyLineIsNamedAndNothingIsWritten(t *testing.T) {
	conn := startNode(t).Connect()
	conn.Do("CREATE TABLE t (k int PRIMARY KEY, v varchar(3) NOT NULL)")
	for line, code := range map[string]string{"x,a": "22P02", "0": "22P04", "0,a,b": "22P04", "0,long": "22001", "0,": "23502"} {
		var file strings.Builder
		for k := 1; k <= 20_000; k++ {
			if k == 12_345 {
				fmt.Fprintln(&file, line)
			}
			fmt.Fprintf(&file, "%d,ok\n", k)
		}
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader(file.String()), "COPY t FROM STDIN CSV")
		if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != code || !strings.HasPrefix(failure.Where, "COPY t, line 12345") {
			t.Errorf("%q: got %#v, want %s", line, err, code)
		}
		if n := conn.Int("SELECT count(*) FROM t"); n != 0 {
			t.Fatalf("%q: %d rows were written", line, n)
		}
	}
}

func TestCopyInAnotherEncoding(t *testing.T) {
	conn := startNode(t).Connect()
	conn.Do("CREATE TABLE t (v text)")
	if _, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("caf\xe9 \x80\r"), "COPY t FROM STDIN (FORMAT csv, ENCODING 'Windows-1252')"); err != nil {
		t.Fatal(err)
	}
	var file strings.Builder
	if _, err := conn.PgConn().CopyTo(t.Context(), &file, "COPY t TO STDOUT (ENCODING 'LATIN9')"); err != nil || file.String() != "caf\xe9 \xa4\n" || conn.Text("TABLE t") != "café €" {
		t.Errorf("got %q, %v", file.String(), err)
	}
	if _, err := conn.PgConn().CopyTo(t.Context(), &file, "COPY t TO STDOUT (ENCODING 'LATIN1')"); !strings.Contains(fmt.Sprint(err), "22P05") {
		t.Errorf("a character that the encoding lacks gives %v", err)
	}
}

func TestCopyMessageByMessage(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange(created, query("CREATE TABLE t (k int PRIMARY KEY)"))
	data := func(text string) message { return &pgproto3.CopyData{Data: []byte(text)} }
	done := &pgproto3.CopyDone{}

	c.exchange("CopyInResponse COPY_2 Ready(I)", query("COPY t FROM STDIN"), data("1"), data(""), data("0\n2"), flush, data("0\n"), done)
	c.exchange("CopyInResponse ERROR(57014) Ready(I)", query("COPY t FROM STDIN"), data("3\n\\.\n"), &pgproto3.CopyFail{Message: "no"})

	// libpq sends a Sync before it learns of the COPY, and another after it.
	c.exchange("ParseComplete BindComplete CopyInResponse", parse("", "COPY t FROM STDIN"), bind("", ""), execute("", 0), sync)
	c.exchange("COPY_1 Ready(I)", data("30\n"), done, sync)
	c.exchange("BindComplete CopyInResponse ERROR(22P02) Ready(I)", bind("", ""), execute("", 0), sync, data("x\n"), data("4\n"), done, sync)

	c.exchange("CopyOutResponse CopyData CopyData CopyData CopyDone COPY_3 Ready(I)", query("COPY t TO STDOUT"))
	c.exchange("CopyInResponse FATAL(08P01) Closed", query("COPY t FROM STDIN"), query("SELECT 1"))
}

func TestABatchedCopyCommitsNoEarlierStatement(t *testing.T) {
	c := connect(t, startNode(t))
	c.exchange(created, query("CREATE TABLE t (k int PRIMARY KEY)"))
	c.exchange("INSERT_0_1 SET Ready(I)", query("INSERT INTO t VALUES (1); SET ledgerline.copy_batch_rows = 1"))
	c.exchange("DELETE_1 NOTICE CopyInResponse ERROR(23505) Ready(I)",
		query("DELETE FROM t; COPY t FROM STDIN"), &pgproto3.CopyData{Data: []byte("5\n5\n")}, &pgproto3.CopyDone{})
	c.exchange(`RowDescription Row["1"] SELECT_1 Ready(I)`, query("SELECT k FROM t"))
}
