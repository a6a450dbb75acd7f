package bulk

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
)

func TestKnownBugABulkJobsBatchesAggregateInDifferentOrders(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, point := n.Connect(), n.Point("bulk.committing")
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, list text); CREATE TABLE o (id int PRIMARY KEY, n int)")
	conn.Do("INSERT INTO t SELECT g" + series(1, 24) + "; INSERT INTO o SELECT g, 1001 - g" + series(1, 1000))
	conn.Do("ANALYZE o")
	point.Hold()
	job := conn.Int(begin, "UPDATE t SET list = (SELECT string_agg(n::text, ',') FROM o WHERE n < 9)")
	point.AwaitHeld()
	conn.Do("CREATE INDEX ON o (n)") // which gives the later batches another plan
	point.Release()
	var bug error
	if err := conn.Try(wait, job); err == nil && conn.Int("SELECT count(DISTINCT list) FROM t") > 1 {
		bug = fmt.Errorf("one subquery has given the values %s", conn.Rows("SELECT DISTINCT list FROM t"))
	}
	knownbug.Expect(t, bug)
}

// In PostgreSQL the child passes its check, and the cascade then deletes it.
func TestKnownBugAChildThatATriggerAddsFailsItsParentsDelete(t *testing.T) {
	t.Parallel()
	conn := startBatching(t, 1).Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE); " +
		rowTrigger("g", "BEFORE DELETE ON t", "INSERT INTO child VALUES (OLD.id)"))
	conn.Do("INSERT INTO t VALUES (1)")
	knownbug.Expect(t, conn.Try("DELETE FROM t"))
}
