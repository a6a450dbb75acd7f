package disk

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The only two replicas that have the entries of some builds lose them, and the operator accepts that.
func TestIndexesAreNotTrustedAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int, code int)")
	conn.Do("CREATE TABLE notes (id int PRIMARY KEY, code int)")
	conn.Do("INSERT INTO orders SELECT n, n, n FROM generate_series(1, 1000) n")
	c.Node(3).Stop()
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	conn.Do("CREATE UNIQUE INDEX by_code ON orders (code)")
	conn.Do("ALTER TABLE notes ADD FOREIGN KEY (code) REFERENCES orders (code)")
	for _, n := range c.Nodes[:2] {
		n.Kill()
		for _, part := range []string{"store", "raft"} {
			must(t, os.RemoveAll(filepath.Join(n.Dir, part)))
		}
	}
	c.Node(1).Argv = append(c.Node(1).Argv, "--trust-disk")
	for _, n := range c.Nodes {
		n.Start()
	}
	c.Node(3).AwaitServing()
	conn = c.Node(3).Connect()
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")

	const byBuyer = "SELECT count(*) FROM orders WHERE buyer = 7"
	check := func(indexed bool) {
		t.Helper()
		if got, want := conn.Int(byBuyer), conn.Int("SELECT count(*) FROM orders WHERE id = 7"); got != want {
			t.Errorf("found %d rows by their buyer, and %d by their id", got, want)
		}
		if plan := strings.Join(conn.Rows("EXPLAIN "+byBuyer), "\n"); strings.Contains(plan, "by_buyer") != indexed {
			t.Errorf("the plan is\n%s", plan)
		}
	}
	check(false)
	conn.Fails(pgerr.IndexCorrupted, "SELECT * FROM ledgerline.check_index('by_buyer')")
	conn.Fails(pgerr.IndexCorrupted, "INSERT INTO orders VALUES (2000, 0, 7)")
	conn.Fails(pgerr.IndexCorrupted, "INSERT INTO orders VALUES (2000, 0, 7) ON CONFLICT (code) DO NOTHING")
	conn.Fails(pgerr.IndexCorrupted, "INSERT INTO notes VALUES (1, 7)")
	for _, onConflict := range []string{"", " ON CONFLICT (code) DO NOTHING"} {
		conn.Do("BEGIN")
		conn.Fails(pgerr.IndexCorrupted, "INSERT INTO orders VALUES (2000, 0, 7)"+onConflict)
		conn.Do("ROLLBACK")
	}
	conn.Do("CREATE TABLE unchecked (id int PRIMARY KEY, code int)")
	conn.Do("INSERT INTO unchecked VALUES (1, 7)")
	conn.Fails(pgerr.IndexCorrupted, "ALTER TABLE unchecked ADD FOREIGN KEY (code) REFERENCES orders (code)")
	conn.Do("UPDATE orders SET buyer = 0 WHERE id = 8")
	conn.Do("CREATE TABLE later (id int PRIMARY KEY, code int UNIQUE)")
	conn.Do("INSERT INTO later VALUES (1, 1)")

	conn.Do("REINDEX TABLE orders")
	check(true)
	conn.Do("INSERT INTO orders VALUES (2000, 0, 2000)")
	conn.Do("INSERT INTO notes VALUES (1, 2000)")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO orders VALUES (2001, 0, 2000)")
}

// A loss can take a commit from one shard, and leave those that relied on it on others. Here a switch stands in
// for the lost extension of an occupancy record.
func TestRangesAndForeignKeysAreNotTrustedAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 17}) // more than a scan's first window
	n := c.Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE events (id int, PRIMARY KEY (id) WITH (route_by = 'range(id)'))")
	conn.Do("CREATE TABLE parents (id int PRIMARY KEY)")
	conn.Do("CREATE TABLE children (id int PRIMARY KEY, parent int CONSTRAINT link REFERENCES parents)")
	conn.Do("INSERT INTO parents VALUES (1)")
	conn.Do("INSERT INTO children VALUES (1, 1)")
	n.SetFault("table.skip-occupancy", true)
	conn.Do("INSERT INTO events VALUES (1), (2)")
	n.Stop()
	conn = acceptALostEnd(t, n)
	awaitCode(t, conn, "", "SELECT count(*) FROM children")

	if got := conn.Rows("SELECT id FROM events ORDER BY id DESC LIMIT 2"); !slices.Equal(got, []string{"2", "1"}) {
		t.Errorf("the latest events are %v", got)
	}
	check := func(valid bool) {
		t.Helper()
		if got := conn.Int("SELECT count(*) FROM pg_constraint WHERE conname = 'link' AND convalidated"); (got == 1) != valid {
			t.Errorf("%d keys are shown as valid", got)
		}
		if got := conn.Rows("SELECT statement FROM ledgerline.definitions WHERE name = 'link'"); strings.HasSuffix(got[0], "NOT VALID") == valid {
			t.Errorf("a backup would restore the key by %s", got[0])
		}
	}
	check(false)
	conn.Fails(pgerr.ForeignKeyViolation, "INSERT INTO children VALUES (2, 2)")
	conn.Do("ALTER TABLE children VALIDATE CONSTRAINT link")
	check(true)
}

// The new primary index may have lost rows that the old one still has.
func TestARewriteThatSpansALossFails(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2})
	n := c.Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, code int)")
	conn.Do("INSERT INTO orders SELECT n, n FROM generate_series(1, 100) n")
	built := n.Point("change.built")
	built.Hold()
	ended := conn.Go("ALTER TABLE orders ALTER code TYPE text")
	testcluster.Eventually(t, "the rows to be copied", func() error {
		if built.Held() == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	n.Kill()
	<-ended
	after := acceptALostEnd(t, n)
	testcluster.Eventually(t, "the job to end", func() error { return after.Try("CREATE INDEX ON orders (code)") })
	if got := after.Rows("SELECT data_type FROM information_schema.columns WHERE table_name = 'orders' AND column_name = 'code'"); got[0] != "integer" {
		t.Errorf("the table has switched to its copy, with a column of type %s", got[0])
	}
	if got := after.Int("SELECT count(*) FROM orders"); got != 100 {
		t.Errorf("the table has %d rows", got)
	}
}

// acceptALostEnd starts a lone node with --trust-disk, on a log whose mark says that it was synced further than it reaches.
func acceptALostEnd(t *testing.T, n *testcluster.Node) *testcluster.Conn {
	mark := binary.LittleEndian.AppendUint64(nil, 1<<40)
	mark = binary.LittleEndian.AppendUint32(mark, crc32.Checksum(mark, crc32.MakeTable(crc32.Castagnoli)))
	must(t, os.WriteFile(filepath.Join(n.Dir, "raft", "log", "SYNCED"), mark, 0o600))
	n.Argv = append(n.Argv, "--trust-disk")
	n.Start()
	n.AwaitServing()
	return n.Connect()
}
