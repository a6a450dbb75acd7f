package wire

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/knownbug"
)

func TestABatchedCopyWithoutAListGoesOnAfterANewColumn(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	for _, change := range []struct{ migration, outcome string }{
		{"ADD fee int DEFAULT 1", "COPY_6"},
		{"ADD fee int DEFAULT 1, ALTER price TYPE int USING price * 100", "ERROR(0A000)"},
		{"ADD fee int DEFAULT 1; ALTER TABLE t RENAME price TO cost; ALTER TABLE t ADD price int", "ERROR(0A000)"},
		{"ADD fee int DEFAULT 1, DROP price", "ERROR(0A000)"},
	} {
		c := connect(t, node)
		check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int)")
		c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"), copyRows("1\t7\n2\t7\n3\t7\n")[0])
		awaitCount(t, check, "t", 2)
		t.Log(change.migration)
		check.Do("ALTER TABLE t " + change.migration)
		c.exchange(change.outcome+" Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
		c.exchange(`RowDescription Row["1"] SELECT_1 Ready(I)`, query("SELECT count(DISTINCT to_jsonb(t) - 'k') FROM t"))
	}
}

func TestKnownBugANewColumnEndsABatchedCopyBeforeItsFirstBatch(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	check.Do("CREATE TABLE t (k int PRIMARY KEY, price int)")
	c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"))
	check.Do("ALTER TABLE t ADD fee int; ALTER TABLE t ALTER fee SET DEFAULT 1") // which makes the batch run again
	c.send(copyRows("1\t7\n2\t7\n3\t7\n")...)
	var bug error
	if got := c.receive(); got != "COPY_3" {
		bug = fmt.Errorf("the COPY has ended with %s", got)
	}
	knownbug.Expect(t, bug)
}
