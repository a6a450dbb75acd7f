package format

import (
	"archive/zip"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

var writeRelease = flag.String("write-release", "", "store a directory and a backup that the binary of this commit writes")

// A release's archive has the directory of a node that was killed, a backup, and all rows as the release itself gave them.
const nodeDir, backupDir, rowsFile = "node", "backup", "rows"

var oneNode = testcluster.Options{Nodes: 1, Shards: 2}

func archive(release string) string { return "testdata/releases/" + release + ".zip" }

// TestWriteARelease leaves some rows in the store's files, later ones only in the Raft log, and a build in its backfill.
func TestWriteARelease(t *testing.T) {
	if *writeRelease == "" {
		return
	}
	options, out := oneNode, t.TempDir()
	options.Release = *writeRelease
	n := testcluster.Start(t, options).Node(1)
	conn := n.Connect()
	leftOut := "/* before 6 */"
	if n.Version() < wire.V6 {
		leftOut = "/* since 6 */"
	}
	for line := range strings.Lines(string(must(os.ReadFile("testdata/releases/contents.sql")))) {
		if strings.HasPrefix(line, leftOut) {
			continue
		}
		if line == "-- Restart.\n" {
			n.Stop()
			n.Restart()
			conn = n.Connect()
		}
		conn.Do(line)
	}
	check(os.WriteFile(filepath.Join(out, rowsFile), []byte(allRows(conn)), 0o600))
	if output, err := exec.Command(n.Argv[0], "backup", "--dsn", n.DSN, "--to", filepath.Join(out, backupDir)).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	n.Point("backfill.scan").Hold()
	conn.Do("SET ledgerline.detach = on")
	conn.Do("CREATE UNIQUE INDEX unfinished ON orders (placed)")
	n.Point("backfill.scan").AwaitHeld()
	conn.Do("UPDATE orders SET placed = placed + interval '1 minute' WHERE id = 7")
	conn.Do("UPDATE orders SET placed = placed - interval '1 minute' WHERE id = 7")
	n.Kill()
	check(os.CopyFS(filepath.Join(out, nodeDir), os.DirFS(n.Dir)))

	file := must(os.Create(archive(*writeRelease)))
	w := zip.NewWriter(file)
	check(w.AddFS(os.DirFS(out)))
	check(w.Close())
	check(file.Close())
}

func allRows(conn *testcluster.Conn) string {
	var all strings.Builder
	for _, name := range []string{"buyers", "orders", "events", "people", "codes", "spending", "moods"} {
		for _, row := range slices.Sorted(slices.Values(conn.Rows("TABLE " + name))) {
			fmt.Fprintln(&all, name, row)
		}
	}
	return all.String()
}

func stored(t *testing.T, release string) fs.FS {
	files := must(zip.OpenReader(archive(release)))
	t.Cleanup(func() { check(files.Close()) })
	return files
}

// withDirectoryOf returns a cluster whose one node is stopped, and has a release's directory.
func withDirectoryOf(t *testing.T, release string) *testcluster.Cluster {
	c := testcluster.Start(t, oneNode)
	n := c.Node(1)
	n.Kill()
	n.WipeDisk()
	check(os.CopyFS(n.Dir, must(fs.Sub(stored(t, release), nodeDir))))
	return c
}

func beforeFormatSix() []string {
	return testcluster.Releases[:slices.Index(testcluster.Releases, formatFive)+1]
}

func eachRelease(t *testing.T, releases []string, test func(t *testing.T, release string)) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
}

func TestTheDirectoryOfEveryReleaseOpens(t *testing.T) {
	eachRelease(t, testcluster.Releases, func(t *testing.T, release string) {
		c := withDirectoryOf(t, release)
		c.Node(1).Restart()
		conn := c.Node(1).Connect()
		expectRows(t, conn, release)
		c.AwaitNewest()
		conn.Do("SELECT ledgerline.wait_job(id) FROM ledgerline.jobs WHERE statement LIKE 'CREATE%unfinished%'")
		// The side log spans all the time since the directory was stored, which must not take a pass for each minute.
		if passes := c.Node(1).Point("catchup.read").Hits(); passes > 100 {
			t.Errorf("the builds have made %d passes over their side logs", passes)
		}
		expect(t, conn, "SELECT count(*) FROM ledgerline.shards", "3")
		expectSound(t, conn, "unfinished")
		conn.Fails(pgerr.UniqueViolation, "INSERT INTO orders (placed) SELECT placed FROM orders WHERE id = 7")
		c.Node(1).Restart()
		conn = c.Node(1).Connect()
		expectRows(t, conn, release)
		expectDefinitions(t, conn)
		if !slices.Contains(beforeFormatSix(), release) {
			expectDefinitionsOfFormatSix(t, c.Node(1))
		}
	})
}

func TestTheBackupOfEveryReleaseIsRestored(t *testing.T) {
	eachRelease(t, testcluster.Releases, func(t *testing.T, release string) {
		c, dir := testcluster.Start(t, oneNode), t.TempDir()
		check(os.CopyFS(dir, must(fs.Sub(stored(t, release), backupDir))))
		_, err := backup.Restore(t.Context(), backup.Options{DSNs: c.DSNs(), Dir: dir, RetryTimeout: time.Minute, Progress: io.Discard})
		early := slices.Contains(beforeFormatSix(), release)
		if !early && err != nil {
			t.Error(err)
		} else if early && (err == nil || strings.Count(err.Error(), "CREATE ") != 1 || !strings.Contains(err.Error(), "CREATE UNIQUE INDEX by_number")) {
			t.Errorf("the restore must leave out just the index whose rows have become duplicates: %v", err)
		}
		conn := c.Node(1).Connect()
		expectRows(t, conn, release)
		expectMigrated(t, conn)
		expectDefinitions(t, conn)
		if !early {
			expectDefinitionsOfFormatSix(t, c.Node(1))
		}
	})
}

func expectRows(t *testing.T, conn *testcluster.Conn, release string) {
	t.Helper()
	got, want := strings.Split(allRows(conn), "\n"), strings.Split(string(must(fs.ReadFile(stored(t, release), rowsFile))), "\n")
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("row %d of %d is %q, but the release had %q", i+1, len(want), got[i], want[i])
		}
	}
}

func expect(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	if got := strings.Join(conn.Rows(query), " "); got != want {
		t.Errorf("%s: got %s, want %s", query, got, want)
	}
}

func expectSound(t *testing.T, conn *testcluster.Conn, indexes ...string) {
	t.Helper()
	for _, index := range indexes {
		expect(t, conn, "SELECT missing, extra FROM ledgerline.check_index('"+index+"')", "0|0")
	}
}

// expectLookup checks the answer of a query, and that it comes from an index.
func expectLookup(t *testing.T, conn *testcluster.Conn, index, query, want string) {
	t.Helper()
	conn.Do("SET enable_seqscan = off")
	defer conn.Do("RESET enable_seqscan")
	expect(t, conn, query, want)
	if plan := fmt.Sprint(conn.Rows("EXPLAIN " + query)); !strings.Contains(plan, index+" ") || !strings.Contains(plan, "Index Cond") {
		t.Errorf("%s makes no lookup in %s: %s", query, index, plan)
	}
}

// expectDefinitions checks that each object of contents.sql still does its work. It changes the rows.
func expectDefinitions(t *testing.T, conn *testcluster.Conn) {
	expectSound(t, conn, "by_email", "by_price", "buyers_email_key")
	expectLookup(t, conn, "by_email", "SELECT id FROM buyers WHERE lower(email) = 'user7'", "7")
	expectLookup(t, conn, "by_price", "SELECT buyer FROM orders WHERE price > 500", "1")
	expect(t, conn, "SELECT enum_range(NULL::mood)", "{sad,wild,fine,glad}")
	expect(t, conn, `SELECT rolcanlogin, has_table_privilege('reader', 'spending', 'SELECT'), has_table_privilege('reader', 'orders', 'SELECT')
		FROM pg_roles WHERE rolname = 'reader'`, "t|t|f")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO buyers (email) VALUES ('USER7')")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO orders (price) VALUES (-1)")
	conn.Fails(pgerr.ForeignKeyViolation, "INSERT INTO orders (buyer) VALUES (39)")
	conn.Fails(pgerr.UndefinedTable, "TABLE dropped")
	expect(t, conn, "INSERT INTO buyers (email) VALUES ('new') RETURNING id > 40, mood", "t|fine")
	expect(t, conn, "INSERT INTO orders (buyer) VALUES (2) RETURNING id > 200, ticket > 1500, ticket % 5, state", "t|t|0|open")
	conn.Do("DELETE FROM buyers WHERE id = 2")
	expect(t, conn, "SELECT count(*) FROM orders WHERE buyer = 2", "0")
	conn.Do("REFRESH MATERIALIZED VIEW moods")
	expect(t, conn, "SELECT count FROM moods WHERE mood = 'wild'", "2")
	conn.Do("CREATE INDEX ON orders (ticket)")
	conn.Do("SELECT setval('orders_id_seq', 7000)")
	conn.Do("ALTER TABLE orders RENAME TO sales")
	expect(t, conn, "INSERT INTO sales DEFAULT VALUES RETURNING id, currval('orders_id_seq')", "7001|7001")
}

// expectDefinitionsOfFormatSix is expectDefinitions for the kinds of object that came with format 6.
func expectDefinitionsOfFormatSix(t *testing.T, n *testcluster.Node) {
	conn := n.Connect()
	expectSound(t, conn, "shop.by_title", "shop.by_words")
	expectLookup(t, conn, "by_title", "SELECT id FROM shop.items WHERE title LIKE '%candle%'", "1")
	expectLookup(t, conn, "by_words", "SELECT id FROM shop.items WHERE words @> '{wax}' ORDER BY id", "1 2")
	expect(t, conn, "SELECT label, near FROM shop.labels ORDER BY label", "1: tall candle|t 2: seal|f")
	expect(t, conn, "INSERT INTO shop.items (title) VALUES ('wick') RETURNING id > 2, key IS NOT NULL", "t|t")
	expect(t, conn, "SELECT title FROM shop.audit ORDER BY title", "seal tall candle wick")
	expect(t, conn, "SELECT pg_has_role('reader', 'team', 'member'), has_schema_privilege('reader', 'shop', 'USAGE')", "t|t")
	expect(t, n.ConnectAs("reader", "ledgerline"), "SELECT nextval('shop.numbers') > 1", "t")
}

func TestDataWithoutAVersionIsRefused(t *testing.T) {
	t.Parallel()
	n := withDirectoryOf(t, testcluster.LastRelease).Node(1)
	for _, name := range control.IdentityFiles {
		check(os.Remove(filepath.Join(n.Dir, name)))
	}
	expectRefusal(t, n, "is too old")
}
