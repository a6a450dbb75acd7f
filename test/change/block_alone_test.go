package change

import (
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const jobOnOther = "CREATE INDEX ON other (id); "

// Nobody else writes here. The answers are PostgreSQL's.
func TestABlockKeepsItsOwnWorkAcrossItsJobs(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	const raise = "UPDATE t SET n = n + 1; "
	for _, c := range []struct{ setup, block, query, want string }{
		{
			"CREATE VIEW shown AS TABLE t",
			"ALTER VIEW shown RENAME v TO old; CREATE OR REPLACE VIEW shown AS SELECT id, v AS old, -v AS v FROM t; " + jobOnOther,
			"SELECT old, v FROM shown WHERE id = 2", "2|-2",
		},
		{"", "SELECT * FROM t; ALTER TABLE t ADD n serial; UPDATE t SET v = 5 WHERE id = 1", "SELECT sum(v), sum(n) FROM t", "7|3"},
		{
			"",
			"ALTER TABLE t ADD n int; CREATE INDEX ON t (n); UPDATE t SET n = 0; INSERT INTO t VALUES (3, 3, 0); " + jobOnOther + raise +
				"UPDATE t SET id = 4 WHERE id = 1; ALTER TABLE t ADD w serial; " + raise + "DELETE FROM t WHERE id = 2; ALTER TABLE t ALTER id TYPE numeric; " + raise +
				"ALTER TABLE t ALTER n TYPE numeric; " + raise + "UPDATE t SET w = 0",
			"SELECT count(*), min(n), max(n) FROM t", "2|4|4",
		},
		{
			"",
			"SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; TABLE t; ALTER TABLE t ALTER v TYPE numeric; DROP TABLE t",
			"SELECT count(*) FROM pg_tables WHERE tablename = 't'", "0",
		},
		{
			"ALTER TABLE t ADD c bpchar; UPDATE t SET c = 'abc'",
			"UPDATE t SET id = id; ALTER TABLE t ALTER c TYPE text USING upper(c)", "SELECT min(c) FROM t", "ABC",
		},
		{
			"CREATE TYPE mood AS ENUM ('ok'); ALTER TABLE t ADD m mood DEFAULT 'ok'; ALTER TABLE t ALTER m DROP DEFAULT",
			"SET LOCAL search_path = ''; UPDATE public.t SET id = id; ALTER TABLE public.t ALTER m TYPE text USING upper(m::text)", "SELECT min(m) FROM t", "OK",
		},
		{
			"ALTER TABLE t ADD secret text",
			"UPDATE t SET v = 3 WHERE id = 1; ALTER TABLE t DROP secret, ADD FOREIGN KEY (v) REFERENCES other ON DELETE CASCADE; COMMIT; DELETE FROM other WHERE id = 3",
			"SELECT * FROM t", "2|2",
		},
	} {
		conn.Do(freshTables + twoRows + "; " + c.setup)
		conn.Do("BEGIN; " + c.block + "; COMMIT")
		if got := conn.Text(c.query); got != c.want {
			t.Errorf("%s: got %s, want %s", c.block, got, c.want)
		}
	}

	conn.Do(freshTables + twoRows + "; SET ledgerline.copy_batch_rows = 1")
	const query = "ALTER TABLE t ADD n int; CREATE INDEX ON t (n); COPY t FROM STDIN; UPDATE t SET n = n + 10"
	if _, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("3\t3\t3\n4\t4\t4\n"), query); err != nil {
		t.Fatal(err)
	}
	if got := conn.Int("SELECT sum(n) FROM t"); got != 27 {
		t.Errorf("after a COPY the sum is %d", got)
	}
}

// After an update the block must scan and convert the table by itself. Otherwise a job does.
func TestAnAlterEndsTheSameInABlockThatHasWrittenItsTable(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1).Connect()
	for _, c := range []struct{ before, alter string }{
		{"", "DROP v, ADD IF NOT EXISTS v int DEFAULT 7, ADD CHECK (id > 0)"},
		{"", "DROP v, DROP IF EXISTS z, ADD z int DEFAULT 7, ADD CHECK (id > 0)"},
		{"ALTER TABLE t ADD CHECK (v <= w)", "DROP v, ADD CHECK (id <= w)"},
		{"ALTER TABLE t ADD CHECK (v <= w)", "DROP v, ALTER w TYPE bigint USING 0 * w"},
		{"UPDATE t SET v = 1; ALTER TABLE t ADD UNIQUE (v, w)", "DROP v, ALTER w TYPE bigint USING 0 * w"},
		{"", "ALTER v TYPE text USING w"},
		{"", "ALTER v TYPE bigint USING coalesce(w, v)"},
	} {
		outcome := func(first string) string {
			conn.Do(freshTables + twoRows + "; ALTER TABLE t ADD w int; UPDATE t SET w = v")
			conn.Do(c.before)
			conn.Do("BEGIN; " + first + "; SAVEPOINT s")
			conn.Fails(pgerr.CheckViolation, "ALTER TABLE t "+c.alter+", ADD CHECK (w < 0)")
			conn.Do("ROLLBACK TO s; ALTER TABLE t " + c.alter + "; COMMIT")
			return definitions(conn) + conn.Text("SELECT json_agg(t ORDER BY id)::text FROM t")
		}
		if want, got := outcome(""), outcome("UPDATE t SET w = w"); got != want {
			t.Errorf("%s: got %s, want %s", c.alter, got, want)
		}
	}
}

func TestABlockGoesOnIfItsFirstReadIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1s"}}).Node(1)
	blocks := []struct{ table, begin, end, want string }{
		{"a", "SELECT * FROM a", "ALTER TABLE a ADD n int, ALTER n SET DEFAULT 5; CREATE INDEX ON a (n); UPDATE a SET n = v", "1|1|1 2|2|2"},
		{"b", "CREATE INDEX ON b (v); SELECT * FROM b", "DELETE FROM b WHERE id = 1", "2|2"},
		{"c", "UPDATE c SET v = 7 WHERE id = 1", "ALTER TABLE c ADD n int DEFAULT 0; INSERT INTO c VALUES (3, 3)", "1|7|0 2|2|0 3|3|0"},
	}
	var conns []*testcluster.Conn
	for _, b := range blocks {
		conn := n.Connect()
		conn.Do("CREATE TABLE " + b.table + " (id int PRIMARY KEY, v int); INSERT INTO " + b.table + " VALUES (1, 1), (2, 2)")
		conn.Do("BEGIN; " + b.begin)
		conns = append(conns, conn)
	}
	time.Sleep(8 * time.Second) // the retention, and some rounds of garbage collection
	for i, b := range blocks {
		conns[i].Do(b.end + "; COMMIT")
		if got := strings.Join(conns[i].Rows("SELECT * FROM "+b.table+" ORDER BY id"), " "); got != b.want {
			t.Errorf("%s: got %s, want %s", b.end, got, b.want)
		}
	}
}
