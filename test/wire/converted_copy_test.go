package wire

import (
	"fmt"
	"testing"
)

func TestABatchedCopyEndsAfterARewriteThatItCannotFollow(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	const convert = "ALTER TABLE t ALTER price TYPE int USING price * 100"
	for _, migration := range [][]string{
		{convert, "ALTER TABLE t ALTER note TYPE varchar(50)"},
		{convert + ", ALTER k TYPE int USING -k"},
		{convert + ", ADD n serial"},
		{"ALTER TABLE t ADD cents int", "UPDATE t SET cents = price * 100", "ALTER TABLE t DROP price", "ALTER TABLE t RENAME cents TO price"},
		{"BEGIN; SAVEPOINT s; " + convert + "; COMMIT"},
	} {
		c := connect(t, node)
		check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int, note text)")
		c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t (k, price) FROM STDIN"), copyRows("1\t7\n2\t7\n3\t7\n")[0])
		awaitCount(t, check, "t", 2)
		t.Log(migration)
		for _, statement := range migration {
			check.Do(statement)
		}
		c.exchange("ERROR(0A000) Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
		c.exchange(`RowDescription Row["700"] SELECT_1 Ready(I)`, query("SELECT DISTINCT price FROM t"))
	}

	c := connect(t, node)
	check.Do("TRUNCATE t")
	c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t (k, price) FROM STDIN"), copyRows("1\t7\n2\t7\n3\t7\n")[0])
	awaitCount(t, check, "t", 2)
	check.Do("TRUNCATE t") // which could hide a conversion
	c.exchange("ERROR(0A000) Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
	c.exchange(`RowDescription Row["0"] SELECT_1 Ready(I)`, query("SELECT count(*) FROM t"))
}

// Each migration makes the first batch run again. The rows come after it, but the client was asked for them before.
func TestAFirstBatchThatRunsAgainSkipsNoConversion(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	const convert = "ALTER TABLE t ALTER price TYPE int USING price * 100"
	const empty, full = "", "; INSERT INTO t VALUES (0, 7)"
	for i, change := range []struct {
		rows         string
		migration    []string
		outcome, sum string
	}{
		{empty, []string{"BEGIN; " + convert + "; COMMIT"}, "ERROR(40001)", "0"},
		{full, []string{convert + ", ALTER k TYPE int USING k + 100"}, "ERROR(40001)", "700"},
		{full, []string{convert, "ALTER TABLE t ALTER note TYPE varchar(50)"}, "ERROR(40001)", "700"},
		{full, []string{convert, "ALTER TABLE t ADD fee int", "ALTER TABLE t ALTER fee SET DEFAULT 1"}, "ERROR(40001)", "700"},
		{full, []string{"TRUNCATE t"}, "ERROR(40001)", "0"},
		{full, []string{"ALTER TABLE t ADD fee int", "TRUNCATE t"}, "ERROR(40001)", "0"},
		{full, []string{"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, price), ALTER price TYPE bigint"}, "ERROR(40001)", "7"},
		{full, []string{"ALTER TABLE t ADD fee int", "ALTER TABLE t ALTER fee TYPE text"}, "COPY_3", "28"},
	} {
		for j, list := range []string{"", "(k, price, note)"} {
			t.Log(change.migration, list)
			check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int, note text)" + change.rows)
			c.exchange("SET Ready(I) CopyInResponse", query(fmt.Sprint("SET ledgerline.copy_batch_rows = ", (i+j)%2*2)), query("COPY t "+list+" FROM STDIN"))
			for _, statement := range change.migration {
				check.Do(statement)
			}
			c.exchange(change.outcome+" Ready(I)", copyRows("1\t7\ta\n2\t7\tb\n3\t7\tc\n")...)
			c.exchange(fmt.Sprintf("RowDescription Row[%q] SELECT_1 Ready(I)", change.sum), query("SELECT coalesce(sum(price), 0) FROM t"))
		}
	}
}

func TestABatchedCopyEndsAfterABlockHasConvertedItsEmptiedTable(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	check.Do("CREATE TABLE t (k int PRIMARY KEY, price int)")
	c.exchange("SET Ready(I) CopyInResponse", query("SET ledgerline.copy_batch_rows = 2"), query("COPY t FROM STDIN"), copyRows("1\t7\n2\t7\n3\t7\n")[0])
	awaitCount(t, check, "t", 2)
	check.Do("DELETE FROM t WHERE k < 3")
	check.Do("BEGIN; ALTER TABLE t ALTER price TYPE int USING price * 100; COMMIT")
	c.exchange("ERROR(0A000) Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
	c.exchange(`RowDescription Row["0"] SELECT_1 Ready(I)`, query("SELECT count(*) FROM t WHERE price = 7"))
}

// Its last batch is full, so the COPY learns of its end only as it begins another.
func TestABatchedCopyThatHasCommittedAllItsRowsSucceeds(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	c.exchange("SET Ready(I)", query("SET ledgerline.copy_batch_rows = 2"))
	for _, change := range []struct{ migration, rest, outcome string }{
		{"ALTER TABLE t ALTER price TYPE int USING price * 100", "", "COPY_2"},
		{"ALTER TABLE t DROP price", "", "COPY_2"},
		{"ALTER TABLE t ALTER price TYPE int USING price * 100", "3\t7\n", "ERROR(0A000)"},
		{"ALTER TABLE t ALTER price TYPE int USING price * 100", "bad\n", "ERROR(0A000)"},
	} {
		check.Do("DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, price int)")
		between := node.Point("sql.copied-batch")
		between.Hold()
		c.exchange("CopyInResponse", query("COPY t FROM STDIN"), copyRows("1\t7\n2\t7\n")[0])
		between.AwaitHeld()
		check.Do(change.migration)
		between.Release()
		c.exchange(change.outcome+" Ready(I)", copyRows(change.rest)...)
		awaitCount(t, check, "t", 2)
	}
}

func TestACopyDoesNotCommitBehindABackfill(t *testing.T) {
	node := startNode(t)
	check, c := node.Connect(), connect(t, node)
	check.Do("CREATE TABLE t (k int PRIMARY KEY, price int)")
	c.exchange("CopyInResponse", query("COPY t (k, price) FROM STDIN"), copyRows("1\t7\n")[0])
	check.Do("ALTER TABLE t ADD cents int")
	check.Do("UPDATE t SET cents = price * 100")
	c.exchange("ERROR(40001) Ready(I)", copyRows("2\t7\n")...)
}
