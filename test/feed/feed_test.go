package feed

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func subscribe(t *testing.T, conn *testcluster.Conn, name, publication string) *consumer {
	conn.Do("CREATE PUBLICATION " + name + " " + publication)
	conn.Do("SELECT * FROM pg_create_logical_replication_slot($1, 'pgoutput')", name)
	return &consumer{t: t, name: name}
}

func TestEachKindOfChangeArrives(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	conn := n.Connect()
	prompt, late := subscribe(t, conn, "prompt", "FOR ALL TABLES"), subscribe(t, conn, "late", "FOR ALL TABLES")
	prompt.start(n)
	var all []string
	for _, step := range [][2]string{
		{"CREATE TABLE t (id int PRIMARY KEY, u int UNIQUE); INSERT INTO t VALUES (1, 10), (2, 20)", "insert t 1|10, insert t 2|20"},
		{"UPDATE t SET u = 11 WHERE id = 1; INSERT INTO t VALUES (9); DELETE FROM t WHERE id = 9", "update t 1|11, insert t 9|NULL, delete t 9|NULL"},
		{"UPDATE t SET id = 3 WHERE id = 2", "delete t 2|NULL, insert t 3|20"},
		{"UPDATE t SET u = 30 WHERE id = 3; UPDATE t SET u = 20 WHERE id = 1", "delete t 3|NULL, update t 1|20, insert t 3|30"},
		{"ALTER TABLE t ADD c text DEFAULT 'c'; INSERT INTO t VALUES (4)", "insert t 4|NULL|c"},
		{"ALTER TABLE t ALTER u TYPE text USING u || '!'", "truncate t, insert t 1|20!|c, insert t 3|30!|c, insert t 4|NULL|c"},
		{"TRUNCATE t; INSERT INTO t VALUES (5)", "truncate t, insert t 5|NULL|c"},
		{"CREATE TABLE parent (id int PRIMARY KEY, c text); CREATE TABLE child (id int REFERENCES parent); INSERT INTO parent VALUES (5)", "insert parent 5|NULL"},
		{"INSERT INTO child VALUES (5)", "insert child 5"},
		{"ALTER TABLE parent ALTER c TYPE int USING 7", "delete parent 5|NULL, insert parent 5|7"},
		{"UPDATE child SET id = NULL", "update child 5 NULL"},
		{"DROP TABLE t, parent CASCADE; CREATE TABLE t (s text PRIMARY KEY, n int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES ('new', 1)", "insert t new|1"},
		{"DELETE FROM t", "delete t new|1"},
		{"ALTER TABLE child SET UNLOGGED", ""},
		{"UPDATE child SET id = 2", ""},
		{"ALTER TABLE child SET LOGGED", "truncate child, insert child 2"},
		{"UPDATE child SET id = 3", "update child 2 3"},
		{"CREATE UNLOGGED TABLE reused (id int PRIMARY KEY)", ""},
		{"DROP TABLE reused", ""},
		{"CREATE TABLE reused (id int PRIMARY KEY); INSERT INTO reused VALUES (1)", "insert reused 1"},
		{"ALTER TABLE reused ADD r float8 DEFAULT floor(random())", "update reused 1|0"},
		{"UPDATE reused SET r = r", "update reused 1|0"},
		{"DELETE FROM reused", "delete reused 1|NULL"},
		{"DROP TABLE reused", ""},
	} {
		conn.Do(step[0])
		prompt.expect(conn, step[1])
		if step[1] != "" {
			all = append(all, step[1])
		}
	}
	conn.Do("DROP TABLE t")
	late.start(n)
	late.expect(conn, strings.Join(all, ", "))

	conn.Do("CREATE TABLE other (n int)")
	some := subscribe(t, conn, "few", "FOR TABLE child WITH (publish = 'delete')")
	some.start(n)
	conn.Do("INSERT INTO other VALUES (1); INSERT INTO child VALUES (1)")
	conn.Do("DELETE FROM other; DELETE FROM child WHERE id = 1")
	conn.Do("TRUNCATE child; INSERT INTO child VALUES (2)")
	some.expect(conn, "delete child 1")

	conn.Do("BEGIN; CREATE PUBLICATION undone; ROLLBACK")
	for statement, code := range map[string]pgerr.Code{
		"DROP PUBLICATION undone":                                             pgerr.UndefinedObject,
		"CREATE PUBLICATION few":                                              pgerr.DuplicateObject,
		"CREATE PUBLICATION p FOR TABLE missing":                              pgerr.UndefinedTable,
		"CREATE PUBLICATION p FOR TABLE child WHERE (id > 0)":                 pgerr.FeatureNotSupported,
		"CREATE PUBLICATION p WITH (part = '2/2')":                            pgerr.InvalidParameterValue,
		"INSERT INTO other VALUES (1); CREATE PUBLICATION p":                  pgerr.ActiveTransaction,
		"SELECT pg_drop_replication_slot('missing')":                          pgerr.UndefinedObject,
		"SELECT * FROM pg_create_logical_replication_slot('few', 'pgoutput')": pgerr.DuplicateObject,
		"SELECT * FROM pg_create_logical_replication_slot('a/b', 'pgoutput')": pgerr.InvalidName,
		"SELECT * FROM pg_create_logical_replication_slot('s', 'wal2json')":   pgerr.FeatureNotSupported,
	} {
		conn.Fails(code, statement)
	}
	conn.Do("CREATE USER app")
	app := testcluster.Connect(t, strings.Replace(n.DSN, "ledgerline@", "app@", 1)+"&replication=database")
	for _, statement := range []string{"CREATE PUBLICATION p", "DROP PUBLICATION few", "DROP_REPLICATION_SLOT few", "SELECT pg_drop_replication_slot('few')"} {
		app.Fails(pgerr.InsufficientPrivilege, statement)
	}
}

func TestAnAlterationRepeatsAndLosesNoRow(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE keyless (v int); CREATE TABLE empty (v int); INSERT INTO t VALUES (1, 1); INSERT INTO keyless VALUES (1)")
	var consumers []*consumer
	for i, operations := range []string{"insert, update, delete", "insert, truncate", "truncate"} {
		consumers = append(consumers, subscribe(t, conn, fmt.Sprint("p", i), "FOR ALL TABLES WITH (publish = '"+operations+"')"))
		consumers[i].start(n)
	}
	for _, step := range [][4]string{
		{"ALTER TABLE t ALTER v TYPE text"},
		{"BEGIN; ALTER TABLE t ALTER v TYPE int USING v::int; COMMIT"},
		{"ALTER TABLE t SET UNLOGGED"},
		{"ALTER TABLE t SET LOGGED"},
		{"ALTER TABLE empty ALTER v TYPE text; INSERT INTO empty VALUES ('x')", "insert empty x", "insert empty x"},
		{"TRUNCATE t; INSERT INTO t VALUES (2, 2); ALTER TABLE t ALTER v TYPE text", "insert t 2|2", "truncate t, insert t 2|2", "truncate t"},
		{"ALTER TABLE t ADD a serial", "update t 2|2|1"},
		{"BEGIN; ALTER TABLE t ADD b int DEFAULT 7 + floor(random()); ALTER TABLE t ALTER b DROP DEFAULT; COMMIT", "update t 2|2|1|7"},
		{"ALTER TABLE t DROP a, DROP b"},
		{"ALTER TABLE keyless ADD a int DEFAULT 7 + floor(random()), ADD b int DEFAULT 8", "update keyless 1|NULL|8 1|7|8"},
	} {
		conn.Do(step[0])
		for i, c := range consumers {
			c.expect(conn, step[1+i])
		}
	}
	conn.Do("INSERT INTO t VALUES (3, 3); ALTER TABLE t ALTER v TYPE int USING v::int + 1")
	consumers[0].expect(conn, "insert t 3|3")
	consumers[1].expect(conn, "insert t 3|3")
	consumers[2].expect(conn, "")
	conn.Do("DELETE FROM t WHERE id = 3; ALTER TABLE t ADD c int DEFAULT 7 + floor(random())")
	consumers[0].expect(conn, "delete t 3|NULL, delete t 2|NULL, insert t 2|3|7")
	consumers[1].expect(conn, "")
}

// A table that is published only afterwards has no transcript.
func TestARewriteWithoutATranscriptRepeatsAndLosesNoRow(t *testing.T) {
	t.Parallel()
	n, conn := startOne(t)
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (2, 2)")
	rows, some := subscribe(t, conn, "p0", "WITH (publish = 'insert, update, delete')"), subscribe(t, conn, "p1", "WITH (publish = 'insert, truncate')")
	conn.Do("INSERT INTO t VALUES (3, 3); ALTER TABLE t ALTER v TYPE int USING v::int + 1")
	conn.Do("ALTER PUBLICATION p0 ADD TABLE t; ALTER PUBLICATION p1 ADD TABLE t")
	rows.start(n)
	rows.expect(conn, "delete t 2|NULL, insert t 2|3, insert t 3|4")
	some.start(n)
	some.expectFailure(pgerr.NotInPrerequisiteState)
	conn.Do("ALTER PUBLICATION p1 SET (publish = 'insert, update, delete, truncate')")
	some.start(n)
	some.expect(conn, "truncate t, insert t 2|3, insert t 3|4")
}

const accounts = 300

// transfer moves money until ctx ends. It does not mind errors.
func transfer(ctx context.Context, c *testcluster.Cluster) {
	for async.Sleep(ctx, 20*time.Millisecond) {
		conn, err := c.Nodes[rand.N(len(c.Nodes))].Dial(ctx)
		if err != nil {
			continue
		}
		for i := 0; i < 20 && err == nil && async.Sleep(ctx, 2*time.Millisecond); i++ {
			from := rand.N(accounts / 2)
			_, err = conn.Exec(ctx, "UPDATE accounts SET money = money + CASE id WHEN $1 THEN -1 ELSE 1 END, moves = moves + 1 WHERE id IN ($1, $2)", from, from+1+rand.N(accounts/2))
		}
		_ = conn.PgConn().Conn().Close()
	}
}

// A bank is a consumer's copy of the accounts. Each change must find the row as it says that it was, so none is missing, repeated or out of order.
type bank struct {
	t     *testing.T
	rows  map[string]bool
	whole bool // it has all accounts, so each transaction must keep their total
}

func (b *bank) apply(changes []change) {
	gained := 0
	for _, x := range changes {
		if x.before != "" && !b.rows[x.before] || b.rows[x.after] {
			b.t.Fatalf("%v does not follow from the changes before it", x)
		}
		delete(b.rows, x.before)
		b.rows[x.after] = true
		money := func(row string) int { return must(strconv.Atoi(strings.Split(row+"|0", "|")[1])) }
		gained += money(x.after) - money(x.before)
	}
	if b.whole && gained != 0 {
		b.t.Fatalf("%v is not a whole transaction", changes)
	}
}

func TestWholeTransactionsArriveInOrderThroughFaults(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Flags: []string{"--retention", "10s", "--lease", "4s"}, Faults: []string{"feed.brief-logs"}})
	conn := c.Node(2).Connect()
	conn.Do("CREATE TABLE accounts (id int PRIMARY KEY, money int, moves int, filler text); ALTER TABLE accounts REPLICA IDENTITY FULL")
	live, copied := subscribe(t, conn, "live", "FOR TABLE accounts"), &bank{t, map[string]bool{}, true}
	halves := []*consumer{subscribe(t, conn, "low", "FOR ALL TABLES WITH (part = '0/2')"), subscribe(t, conn, "high", "FOR ALL TABLES WITH (part = '1/2')")}
	forgotten := subscribe(t, conn, "forgotten", "FOR ALL TABLES")
	live.start(c.Node(1))
	// Each shard's part of this is several pages.
	conn.Do("INSERT INTO accounts SELECT n, 0, 0, repeat('x', CASE WHEN n < $1 THEN 1 ELSE 2000 END) FROM generate_series(0, 1499) n", accounts)
	stop := async.Spawn(func(ctx context.Context) {
		defer async.Spawn(func(ctx context.Context) { transfer(ctx, c) })()
		transfer(ctx, c)
	})
	defer stop()
	follow := func() {
		for seen := 0; seen < 30; {
			live.catchUp(conn, func(changes []change) { seen++; copied.apply(changes) })
		}
	}
	follow()
	conn.Do("CREATE INDEX ON accounts (moves)")
	follow()
	conn.Do("SELECT ledgerline.wait_job(ledgerline.split_shards(5))")
	follow()
	c.Node(3).Restart()
	follow()
	c.Node(1).Restart() // the slot stays claimed for longer than the logs are written
	live.start(c.Node(2))
	follow()
	stop()

	live.catchUp(conn, copied.apply)
	joined := &bank{t, map[string]bool{}, false}
	for _, half := range halves {
		half.start(c.Node(3))
		half.catchUp(conn, joined.apply)
	}
	testcluster.Eventually(t, "the copies to equal the table", func() error { // a client may have left a statement running
		want := slices.Sorted(slices.Values(conn.Rows("TABLE accounts")))
		live.catchUp(conn, copied.apply)
		for _, half := range halves {
			half.catchUp(conn, joined.apply)
		}
		for _, b := range []*bank{copied, joined} {
			if !slices.Equal(slices.Sorted(maps.Keys(b.rows)), want) {
				return fmt.Errorf("one has %d rows, and they are not the table's %d", len(b.rows), len(want))
			}
		}
		return nil
	})
	if c.Node(3).Point("feed.scan").Hits() == 0 {
		t.Error("no shard had to be scanned")
	}

	c.Node(1).SetFault("node.short-of-space", true)
	testcluster.Eventually(t, "the forgotten slot to give way", func() error {
		return conn.Try("SELECT 1 / count(*) FROM pg_replication_slots WHERE slot_name = 'forgotten' AND wal_status = 'lost'")
	})
	if err := forgotten.tryStart(c.Node(2)); testcluster.Code(err) != pgerr.NotInPrerequisiteState {
		t.Errorf("a lost slot gives %v", err)
	}
}
