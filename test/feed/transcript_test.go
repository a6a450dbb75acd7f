package feed

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAHiddenWriteArrives(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	consumers := map[string]*consumer{}
	for name, operations := range map[string]string{"everything": "insert, update, delete, truncate", "inserts": "insert", "updates": "update"} {
		consumers[name] = subscribe(t, conn, name, "FOR ALL TABLES WITH (publish = '"+operations+"')")
		consumers[name].start(n)
	}
	const child = "CREATE TABLE c (id int REFERENCES t); "
	for _, test := range []struct{ consumer, before, block, want string }{
		{"inserts", "", "INSERT INTO t VALUES (3, 3); DELETE FROM t", "insert t 3|3"},
		{"inserts", "", "INSERT INTO t VALUES (3, 3); UPDATE t SET u = 4 WHERE id = 3; DELETE FROM t; INSERT INTO t VALUES (3, 5)", "insert t 3|3, insert t 3|5"},
		{"inserts", "", "INSERT INTO t VALUES (3, 42); ALTER TABLE t DROP u; ALTER TABLE t ADD u int", "insert t 3|42"},
		{"inserts", "", "ALTER TABLE t ALTER u TYPE text; INSERT INTO t VALUES (3, 'x'); TRUNCATE t", "insert t 3|x"},
		{"inserts", "", "TRUNCATE t; INSERT INTO t VALUES (3, 3), (4, 4); DELETE FROM t WHERE id = 3", "insert t 3|3, insert t 4|4"},
		{"inserts", "", "CREATE TABLE brief (id int); INSERT INTO brief VALUES (7); DROP TABLE brief", "insert brief 7"},
		{"inserts", "", "CREATE SCHEMA s; CREATE TABLE s.brief (id int); INSERT INTO s.brief VALUES (7); DROP SCHEMA s CASCADE", "insert brief 7"},
		{"inserts", "", "CREATE UNLOGGED TABLE brief (id int); INSERT INTO brief VALUES (7); DELETE FROM brief; DROP TABLE brief", ""},
		{"inserts", "", "CREATE TEMP TABLE brief (id int); INSERT INTO brief VALUES (7); DELETE FROM brief; DROP TABLE brief", ""},
		// The block changes an object that has no primary index too.
		{"inserts", "CREATE SCHEMA s; CREATE VIEW s.v AS SELECT 1; ",
			"INSERT INTO t VALUES (3, 3); DELETE FROM t; CREATE OR REPLACE VIEW s.v AS SELECT 2", "insert t 3|3"},
		{"updates", "", "UPDATE t SET u = 0 WHERE id = 1; UPDATE t SET u = 1 WHERE id = 2; UPDATE t SET u = 2 WHERE id = 1", "update t 1|0, update t 2|1, update t 1|2"},
		// A subscriber checks the index after each row, and we only after each statement.
		{"updates", "", "UPDATE t SET u = u + 1; UPDATE t SET u = u + 1", "update t 2|3, update t 1|2, update t 2|4, update t 1|3"},
		// The first row recurs while the second still has the value that it has taken.
		{"updates", `ALTER TABLE t ADD n int; CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET n = 0 WHERE id = 1; RETURN NEW; END';
			CREATE TRIGGER touch BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.id = 2) EXECUTE FUNCTION touch(); `,
			"UPDATE t SET u = u + 1 FROM (SELECT generate_series(1, 2) k) ordered WHERE id = k", "update t 2|3|NULL, update t 1|2|NULL, update t 1|2|0"},
		{"everything", "", "UPDATE t SET u = u WHERE id = 1; UPDATE t SET u = 3 - u",
			"update t 1|1, delete t 1|NULL, delete t 2|NULL, insert t 1|2, insert t 2|1"},
		{"everything", "", "INSERT INTO t VALUES (3, 42); ALTER TABLE t DROP u; ALTER TABLE t ALTER id TYPE text",
			"insert t 3|42, truncate t, insert t 1, insert t 2, insert t 3"},
		{"everything", child, "INSERT INTO c VALUES (1); TRUNCATE t, c; INSERT INTO t VALUES (1, 5)", "insert c 1, truncate t, truncate c, insert t 1|5"},
		{"everything", child, "DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 3); ALTER TABLE t ALTER u TYPE text USING -u",
			"delete t 2|NULL, insert t 3|3, delete t 1|NULL, delete t 3|NULL, insert t 1|-1, insert t 3|-3"},
		{"everything", "", "CREATE TABLE c (id int PRIMARY KEY); INSERT INTO c VALUES (1); ALTER TABLE c ADD n serial", "insert c 1, update c 1|1"},
		{"everything", "", "CREATE TABLE c (n int); INSERT INTO c VALUES (1); ALTER TABLE c ALTER n TYPE text USING -n", "insert c 1, truncate c, insert c -1"},
	} {
		t.Log(test.block)
		conn.Do("CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); " + test.before + "INSERT INTO t VALUES (1, 1), (2, 2)")
		c := consumers[test.consumer]
		c.catchUp(conn, func([]change) {})
		conn.Do("BEGIN; " + test.block + "; COMMIT")
		c.expect(conn, test.want)
		conn.Do("DROP TABLE IF EXISTS t, c")
	}
}

// A subscriber has not seen a block's rewrite, so a later write of the block may not find its row there.
func TestDeletionsThatStandForATruncationNameTheSubscribersRows(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES")
	c.start(n)
	const shift = "ALTER TABLE t ALTER v TYPE int USING v + 100; "
	for _, test := range []struct{ key, block, want string }{
		{"", shift + "DELETE FROM t WHERE id = 1", "delete t 1|102|1, delete t 1|2|1, delete t 2|1|2, insert t 2|101|2"},
		{"", "DELETE FROM t; INSERT INTO t VALUES (3, 3, 3); " + shift + "DELETE FROM t",
			"delete t 1|2|1, delete t 2|1|2, insert t 3|3|3, delete t 3|103|3, delete t 3|3|3"},
		{"", "ALTER TABLE t ALTER v TYPE text; DELETE FROM t WHERE id = 1", "delete t 1|2|1, delete t 2|1|2, insert t 2|1|2"},
		{"PRIMARY KEY", shift + "DELETE FROM t WHERE id = 1", "delete t 1|NULL|NULL, delete t 2|NULL|NULL, insert t 2|101|2"},
		{"PRIMARY KEY", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (v); DELETE FROM t WHERE id = 1",
			"delete t NULL|2|NULL, delete t 1|NULL|NULL, delete t 2|NULL|NULL, insert t 2|1|2"},
	} {
		t.Log(test.block)
		conn.Do("CREATE TABLE t (id int " + test.key + ", v int, u int UNIQUE); CREATE TABLE child (u int REFERENCES t (u))")
		conn.Do("INSERT INTO t VALUES (1, 2, 1), (2, 1, 2)")
		c.catchUp(conn, func([]change) {})
		conn.Do("BEGIN; " + test.block + "; COMMIT")
		c.expect(conn, test.want)
		conn.Do("DROP TABLE t, child")
	}
}

func TestAHiddenWriteFollowsAnothersAlteration(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	c := subscribe(t, conn, "p", "FOR ALL TABLES WITH (publish = 'insert, delete')")
	c.start(n)
	other := n.Connect()
	for alteration, row := range map[string]string{"ADD n serial": "1|2|1", "ALTER v TYPE text USING -v": "1|-2", "DROP v": "1"} {
		conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); ALTER TABLE t REPLICA IDENTITY FULL")
		conn.Do("BEGIN; INSERT INTO t VALUES (1, 2); DELETE FROM t")
		other.Do("ALTER TABLE t " + alteration)
		conn.Do("COMMIT")
		c.expect(conn, "insert t "+row+", delete t "+row)
		conn.Do("DROP TABLE t")
	}
}

func TestAPublicationHoldsForABlockThatIsOpenAtAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	conn, other := cluster.Node(1).Connect(), cluster.Node(2).Connect()
	conn.Do("CREATE TABLE outbox (id int PRIMARY KEY)")
	c := subscribe(t, conn, "p", "")
	const event = "INSERT INTO outbox VALUES (1); DELETE FROM outbox"
	cluster.Node(2).SetFault("feed.deaf", true)
	other.Do(event) // after which its node knows that the table is not published
	other.Do("BEGIN; " + event)
	conn.Do("ALTER PUBLICATION p ADD TABLE outbox")
	other.Do("COMMIT")
	c.start(cluster.Node(3))
	c.expect(conn, "insert outbox 1, delete outbox 1")
}

func TestOnlyAPublishedTablePaysForATranscriptAndNotForLong(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--retention", "1s"}}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE outbox (id int PRIMARY KEY, event text); CREATE TABLE other (LIKE outbox INCLUDING ALL)")
	conn.Do("CREATE PUBLICATION p FOR TABLE outbox")
	const events = "INSERT INTO %s SELECT n, repeat('x', %d) FROM generate_series(1, 100) n; DELETE FROM %[1]s"
	conn.Do(fmt.Sprintf(events, "other", 400_000))
	conn.Fails(pgerr.ProgramLimitExceeded, fmt.Sprintf(events, "outbox", 400_000))
	const writes = 1000 // of one row, and far more than all other garbage
	conn.Do("INSERT INTO outbox VALUES (1)" + strings.Repeat("; UPDATE outbox SET event = 'x'", writes-1))
	testcluster.Eventually(t, "the sweep", func() error {
		if swept := n.Metric("ledgerline_shard_versions_collected_total"); swept < writes {
			return fmt.Errorf("it has deleted %v of the transcript's %d writes", swept, writes)
		}
		return nil
	})
}

func TestAPublicationOfTheLastReleaseGetsTranscriptsAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Release: testcluster.FormatSix, Flags: []string{"--retention", "1h"}})
	conn := cluster.Node(3).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int, w int)")
	c := subscribe(t, conn, "p", "FOR TABLE t")
	upgrade := func(id int) *testcluster.Conn {
		cluster.Node(id).Upgrade()
		cluster.Node(id).Restart()
		return cluster.Node(id).Connect()
	}
	conn.Do("BEGIN; INSERT INTO t VALUES (1, 42, 0); TRUNCATE t; COMMIT")
	upgraded := upgrade(1)
	upgraded.Do("INSERT INTO t VALUES (2, 0, 0); UPDATE t SET v = 1")
	upgraded.Fails(pgerr.FeatureNotSupported, "INSERT INTO t VALUES (3, 0, 0); TRUNCATE t")
	c.start(cluster.Node(1))
	c.expect(conn, "insert t 1|42|0, truncate t, insert t 2|1|0")
	conn.Do("BEGIN; INSERT INTO t VALUES (3, 43, 0); ALTER TABLE t DROP v; INSERT INTO t VALUES (4, 0); COMMIT")
	upgrade(2)
	upgrade(3)
	cluster.AwaitNewest()
	upgraded.Do("INSERT INTO t VALUES (5, 0); DELETE FROM t WHERE id = 5")
	c.expect(upgraded, "insert t 3|43|0, insert t 4|0, insert t 5|0, delete t 5|NULL")
}
