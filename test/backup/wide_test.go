package backup

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

func TestARowThatANewColumnHasTakenPastTheLimitIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Secure: true})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, body text); CREATE TABLE keyless (body text); CREATE USER app PASSWORD 'secret'")
	conn.Do("INSERT INTO t VALUES (1, repeat('x', 8388000)), (2, '')")
	conn.Do("INSERT INTO keyless SELECT body FROM t")
	conn.Do("ALTER TABLE t ADD licence text DEFAULT repeat('y', 1000); ALTER TABLE keyless ADD licence text DEFAULT repeat('y', 100000)")
	conn.Do("ALTER TABLE t ALTER licence DROP DEFAULT")
	conn.Do("CREATE INDEX by_licence ON t (licence)")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t, keyless")
	restoreWhole(t, options(c, dir))
	expect(t, conn, "SELECT sum(length(body)), sum(length(licence)) FROM t", "8388000|2000")
	expect(t, conn, "SELECT sum(length(body)), sum(length(licence)) FROM keyless", "8388000|200000")
	expect(t, conn, "SELECT * FROM ledgerline.check_index('by_licence')", "2|0|0")
	conn.Fails(pgerr.ProgramLimitExceeded, "INSERT INTO t SELECT 3, body, licence FROM t WHERE id = 1")
	conn.Do("UPDATE t SET licence = '' WHERE id = 1")
	app := testcluster.Connect(t, supervisor.SecureDSN(c.Node(1).Address(), c.Certs(), "app", "secret"))
	app.Fails(pgerr.InsufficientPrivilege, "SET ledgerline.wide_rows = on")
}

// The text of the numbers takes 66 MB, which is more than any node holds of one row.
func TestASmallNodeBacksUpAndRestoresAnArrayWithALongText(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "512MB"}}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (numbers numeric[], id int, times timestamptz[])")
	conn.Do(`INSERT INTO t SELECT array_agg(0::numeric(1000, 1000)), 7, array_agg(to_timestamp(n)) FROM generate_series(1, 69000) n`)
	const digest = "SELECT cardinality(numbers), length(numbers[69000]::text), id, md5(times::text) FROM t"
	want := conn.Text(digest)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	restoreWhole(t, options(c, dir))
	expect(t, conn, digest, want)
}

func TestAnIncrementFindsRowsWithoutAKeyBesideALongArray(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "512MB"}})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental = true
	conn.Do(`CREATE TABLE t (n int, words text[], flags bool[]); INSERT INTO t VALUES (0, ARRAY[E'\b\\b,"'], NULL)`)
	for _, length := range []int{500000, 500001} {
		conn.Do(`INSERT INTO t SELECT 1, ARRAY(SELECT E'\b\\b,"' FROM generate_series(1, 2000)), ARRAY(SELECT true FROM generate_series(1, $1::int))`, length)
	}
	must(backup.Backup(t.Context(), chain))
	conn.Do("UPDATE t SET n = n + 2 WHERE n = 0 OR cardinality(flags) = 500001")
	const digest = "SELECT string_agg(concat_ws(' ', n, md5(words::text), cardinality(flags)), ', ' ORDER BY n) FROM t"
	want := conn.Text(digest)
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t")
	restoreWhole(t, chain)
	expect(t, conn, digest, want)
}
