package wire

import "testing"

func TestABatchedCopyEndsAfterARewriteThatItCannotFollow(t *testing.T) {
	node := startNode(t)
	check := node.Connect()
	const convert = "ALTER TABLE t ALTER price TYPE int USING price * 100"
	for _, migration := range [][]string{
		{convert, "ALTER TABLE t ALTER note TYPE varchar(50)"},
		{convert + ", ALTER k TYPE int USING -k"},
		{convert + ", ADD n serial"},
		{"ALTER TABLE t ADD cents int", "UPDATE t SET cents = price * 100", "ALTER TABLE t DROP price; ALTER TABLE t RENAME cents TO price"},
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
	check.Do("TRUNCATE t") // which leaves no row in another unit
	c.exchange("COPY_6 Ready(I)", copyRows("4\t7\n5\t7\n6\t7\n")...)
}
