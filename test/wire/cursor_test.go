package wire

import (
	"strings"
	"testing"
)

// The FETCH has more rows than the sockets hold, so it is under way when it is cancelled.
func TestACursorGivesNoRowsAfterAFetchThatWasCancelled(t *testing.T) {
	node := startNode(t)
	const rows = " FOR SELECT repeat('x', 4000) FROM generate_series(1, 6000)"
	for _, kind := range []struct{ open, recover string }{
		{"DECLARE c CURSOR WITH HOLD" + rows, "SELECT"},
		{"BEGIN; DECLARE c SCROLL CURSOR" + rows + "; MOVE ALL c; MOVE ABSOLUTE 0 c; SAVEPOINT s", "ROLLBACK TO s"},
		{"BEGIN; DECLARE c CURSOR" + rows + "; SAVEPOINT s", "ROLLBACK TO s"},
	} {
		for _, fetch := range [][]message{{query("FETCH ALL c")}, append(statement("FETCH ALL c", 0), sync)} {
			c := connect(t, node)
			if err := c.socket.SetReadBuffer(256 << 10); err != nil {
				t.Fatal(err)
			}
			expect := func(want string, request ...message) {
				t.Helper()
				c.send(request...)
				if got := c.answer(); !strings.Contains(got, want) || want == "" && strings.Contains(got, "ERROR") {
					t.Fatalf("%s: got %s, want %s", kind.open, got[max(0, len(got)-80):], want)
				}
			}
			expect("", query(kind.open))
			c.send(fetch...)
			c.receive()
			dial(t, node).exchange("Closed", &c.key)
			expect("ERROR(57014)")
			expect("", query(kind.recover))
			expect("ERROR(55000)", query("FETCH c"))
			expect("", query(kind.recover))
			expect("CLOSE_CURSOR", query("CLOSE c"))
			c.socket.Close()
		}
	}
}

func TestABoundWriteKeepsItsTable(t *testing.T) {
	node := startNode(t)
	admin, c := node.Connect(), connect(t, node)
	admin.Do("CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE a.t AS SELECT 1 AS id; CREATE TABLE b.t AS SELECT 2 AS id")
	for _, request := range [][]message{
		{query("BEGIN; SET search_path = a")},
		{parse("", "DELETE FROM t"), bind("held", ""), sync},
		{query("SET search_path = b")},
		{execute("held", 0), sync},
		{query("INSERT INTO t VALUES (3); COMMIT")},
	} {
		c.send(request...)
		if got := c.answer(); strings.Contains(got, "ERROR") {
			t.Fatal(got)
		}
	}
	if got := admin.Text("SELECT (SELECT count(*) FROM a.t), (SELECT count(*) FROM b.t)"); got != "0|2" {
		t.Errorf("the tables have %s rows", got)
	}
}
