package wire

import (
	"fmt"
	"strings"
	"testing"
)

func TestABatchedCopyWithoutAListGoesOnAfterANewColumn(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	for _, change := range []struct{ migration, outcome string }{
		{"ADD fee int DEFAULT 1", "COPY_6"},
		{"ADD fee int DEFAULT 1, ALTER price TYPE int USING price * 100", "ERROR(0A000)"},
		{"ADD fee int DEFAULT 1 | ALTER TABLE t RENAME price TO cost | ALTER TABLE t ADD price int", "ERROR(0A000)"},
		{"ADD fee int DEFAULT 1, DROP price", "ERROR(0A000)"},
	} {
		c := connect(t, node)
		check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int)")
		c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"), copyRows("1\t7\n2\t7\n3\t7\n")[0])
		awaitCount(t, check, "t", 2)
		t.Log(change.migration)
		for statement := range strings.SplitSeq("ALTER TABLE t "+change.migration, "|") { // in a block, the rename would wait for the COPY
			check.Do(statement)
		}
		c.exchange(change.outcome+" Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
		c.exchange(`RowDescription Row["1"] SELECT_1 Ready(I)`, query("SELECT count(DISTINCT to_jsonb(t) - 'k') FROM t"))
	}
}

func TestACopyWithoutAListGoesOnAfterANewColumnInItsFirstBatch(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	for _, change := range []struct{ batch, migration, outcome, sum string }{
		{"2", "ALTER fee SET DEFAULT 1", "COPY_3", "21"},
		{"0", "ALTER fee SET DEFAULT 1", "COPY_3", "21"},
		{"2", "ALTER price TYPE int USING price * 100", "ERROR(40001)", "0"},
		{"2", "ALTER fee SET DEFAULT 1 | ALTER TABLE t RENAME price TO cost | ALTER TABLE t ADD price int", "ERROR(40001)", "0"},
	} {
		c := connect(t, node)
		check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int)")
		c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = "+change.batch), query("COPY t FROM STDIN"))
		t.Log(change.migration)
		// This makes the batch run again. In a block, the rename would wait for the COPY.
		for statement := range strings.SplitSeq("ALTER TABLE t ADD fee int; ALTER TABLE t "+change.migration, "|") {
			check.Do(statement)
		}
		c.exchange(change.outcome+" Ready(I)", copyRows("1\t7\n2\t7\n3\t7\n")...)
		c.exchange(fmt.Sprintf("RowDescription Row[%q] SELECT_1 Ready(I)", change.sum), query("SELECT coalesce(sum(price), 0) FROM t"))
	}
}
