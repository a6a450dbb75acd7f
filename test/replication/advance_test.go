package replication

import (
	"fmt"
	"testing"
)

// A query takes its snapshot before the time is confirmed. Here the quorum moves on before its first read.
func TestAQueryWhoseSnapshotFallsBehindReadsAtOneLaterTime(t *testing.T) {
	s := startSleeper(t)
	s.other.Do("CREATE TABLE pair (id int PRIMARY KEY, v int); INSERT INTO pair VALUES (1, 0), (2, 0)")
	advances, v := 0, 0
	for _, node := range s.c.Nodes { // one leads the shard, and the others have its vote
		conn := node.Connect()
		overtaken := func(query, meanwhile string) string {
			point := node.Point("table.statement")
			point.HoldNext()
			result := make(chan string)
			go func() {
				rows, err := conn.TryRows(query)
				result <- fmt.Sprint(rows, err)
			}()
			point.AwaitHeld()
			s.other.Do(meanwhile)
			for _, other := range s.c.Nodes { // each learns of the commit, and then raises its own register
				other.Connect().Do("SELECT FROM t; SELECT FROM t")
			}
			point.Release()
			return <-result
		}
		const both, update = "SELECT (SELECT v FROM pair WHERE id = 1) || '=' || (SELECT v FROM pair WHERE id = 2)", "UPDATE pair SET v = v + 1"
		for _, before := range []string{"SELECT 1", "BEGIN", "BEGIN; SELECT FROM t", fmt.Sprint("BEGIN; INSERT INTO pair SELECT 10 + ", node.ID), "BEGIN ISOLATION LEVEL REPEATABLE READ"} {
			conn.Do(before)
			v++
			want := fmt.Sprintf("[%d=%[1]d] <nil>", v)
			if got := overtaken(both, update); got != want {
				t.Errorf("node %d, after %s: got %s, want %s", node.ID, before, got, want)
			}
			if rows, err := conn.TryRows(both); fmt.Sprint(rows, err) != want {
				t.Errorf("node %d, after %s: the next query got %v, %v", node.ID, before, rows, err)
			}
			conn.Do("ROLLBACK")
		}
		advances += node.Point("txn.advance-snapshot").Hits()

		// A snapshot that the query has shown, here to its filter, is the one that it reads at.
		v++
		const shown = "SELECT count(*) FROM pair WHERE id = 1 AND v < ledgerline.snapshot() HAVING ledgerline.snapshot() + 0 * count(*) = (SELECT at FROM first)"
		if got := overtaken("WITH first AS MATERIALIZED (SELECT ledgerline.snapshot() AS at) SELECT ("+shown+") FROM first", update); got != "[1] <nil>" {
			t.Errorf("node %d: a query has shown two snapshots: %s", node.ID, got)
		}

		// A plan does not read at a time when its schema's lease has been given back.
		s.other.Do("CREATE OR REPLACE VIEW chosen AS SELECT id, v FROM pair WHERE id = 1")
		v++
		got := overtaken("SELECT id || ':' || v FROM chosen", "CREATE OR REPLACE VIEW chosen AS SELECT id, v FROM pair WHERE id = 2; COMMIT; "+update)
		if want := fmt.Sprintf("[2:%d] <nil>", v); got != want {
			t.Errorf("node %d: got %s from a view that was replaced, want %s", node.ID, got, want)
		}
	}
	if advances == 0 {
		t.Error("no snapshot has advanced")
	}
}
