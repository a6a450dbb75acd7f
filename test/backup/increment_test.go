package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

func TestIncrementsRestoreAnyMomentThatTheyCover(t *testing.T) {
	t.Parallel()
	const rows = 1000
	source := testcluster.Start(t, testcluster.Options{Flags: []string{"--retention", "1h", "--lease", "4s"}})
	from, dir := source.Node(1).Connect(), t.TempDir()
	traffic.Load(from, rows)
	from.Do(`CREATE SCHEMA other; CREATE TABLE other.keyless (a text, b text);
		CREATE TABLE pairs (id serial, s text, u int UNIQUE, parent int REFERENCES pairs (u) ON DELETE CASCADE, PRIMARY KEY (s, id));
		INSERT INTO other.keyless VALUES ('ab', NULL), ('ab', NULL), ('a', 'b')`)
	from.Do("CREATE DATABASE second")
	elsewhere := source.Node(1).Connect()
	elsewhere.Do("SET ledgerline.database = second")
	elsewhere.Do("CREATE TABLE emptied (id int PRIMARY KEY); INSERT INTO emptied VALUES (1)")
	contents := func(conn *testcluster.Conn) (all []string) {
		for _, table := range conn.Rows("SELECT schemaname || '.' || tablename FROM pg_tables UNION SELECT 'second.public.emptied' ORDER BY 1") {
			all = append(append(all, table), slices.Sorted(slices.Values(conn.Rows("TABLE "+table)))...)
		}
		return all
	}
	mark := func() (int64, []string) {
		from.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
		defer from.Do("COMMIT")
		return from.Int("SELECT ledgerline.snapshot()"), contents(from)
	}
	extend := func(periods int) backup.Summary {
		t.Helper()
		incremental := options(source, dir)
		incremental.Incremental = true
		summary := must(backup.Backup(t.Context(), incremental))
		if len(summary.Covers) != periods {
			t.Fatalf("the backup covers %q, and should have %d full ones", summary.Covers, periods)
		}
		return summary
	}

	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: source.Nodes[:2], Faults: true})
	first := must(backup.Backup(t.Context(), options(source, dir)))
	from.Do(`INSERT INTO pairs (s, u) SELECT E'it''s\t\\N', n FROM generate_series(1, 2500) n`)
	from.Do("CREATE INDEX by_buyer ON orders (buyer)")
	source.Node(3).Restart()
	extend(1)
	from.Do("UPDATE pairs SET parent = 1 WHERE id <= 2000; DELETE FROM pairs WHERE id = 7")
	from.Do("UPDATE other.keyless SET b = E'\n' WHERE b IS NULL")
	elsewhere.Do("TRUNCATE emptied; INSERT INTO emptied VALUES (2)")
	load.AwaitWrites(50)
	middle, inMiddle := mark()
	load.AwaitWrites(50)
	second := extend(1)
	from.Do("INSERT INTO pairs (s) SELECT n FROM generate_series(1, 100) n")
	lastMoment, beforeDrop := mark()
	from.Do("DROP TABLE pairs")
	load.Stop(from)
	uncovered, atEnd := mark()
	extend(2)
	for _, n := range source.Nodes {
		n.Kill()
	}

	target := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 3})
	to, restoring := target.Node(1).Connect(), options(target, dir)
	for at, phrase := range map[string]string{fmt.Sprint(uncovered): "does not cover", fmt.Sprint(first.Snapshot - 1): "does not cover", "2027-01-08 12:30:00": "with a zone"} {
		restoring.At = at
		refused(t, phrase)(backup.Restore(t.Context(), restoring))
	}
	restore := func(ctx context.Context) error { _, err := backup.Restore(ctx, restoring); return err }
	restores := func(want []string, check string) {
		t.Helper()
		must(0, restore(t.Context()))
		if got := contents(to); !slices.Equal(got, want) || to.Text(check) != "t" {
			t.Fatalf("at %q there are %d rows, and should be %d; or this is false: %s", restoring.At, len(got), len(want), check)
		}
		to.Do("DROP TABLE IF EXISTS orders, pairs; DROP SCHEMA other CASCADE")
		to.Do("DROP DATABASE second")
	}

	// The first restore is stopped among the changes, when one batch has committed and the next waits for its mark.
	restoring.At = second.TakenAt.Add(time.Duration(middle - second.Snapshot)).In(time.FixedZone("", 3600)).Format("2006-01-02 15:04:05.999999999-07")
	blocker := target.Node(1).Connect()
	marker := fmt.Sprint("ledgerline_restore_", middle)
	to.Do("CREATE TABLE " + marker + " (part int, batch int, PRIMARY KEY (part, batch))")
	blocker.Do("BEGIN; INSERT INTO " + marker + " VALUES (-1, 1)")
	hasBatch := func() bool { return to.Int("SELECT count(*) FROM "+marker+" WHERE part = -1") > 0 }
	if err := interrupted(t, restore, hasBatch, func(stop func()) { stop() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	blocker.Do("ROLLBACK")
	restores(inMiddle, "SELECT to_regclass('by_buyer') IS NOT NULL")
	restoring.At = fmt.Sprint(lastMoment)
	restores(beforeDrop, "SELECT nextval('pairs_id_seq') > max(id) FROM pairs")
	restoring.At = ""
	restores(atEnd, "SELECT to_regclass('pairs') IS NULL")

	must(0, os.Truncate(filepath.Join(dir, "000002.changes.zst"), 50))
	refused(t, "000002.changes.zst")(backup.Verify(t.Context(), dir))
	must(0, os.Remove(filepath.Join(dir, "000001.manifest.json")))
	refused(t, "000001.manifest.json")(backup.Verify(t.Context(), dir))
}

func TestAnIncrementHasNoRowsOfAnotherDefinition(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--retention", "1h"}})
	conn := c.Node(1).Connect()
	const totals = "SELECT count(*), sum(price), sum(stock) FROM goods"
	for _, test := range []struct {
		changes []string
		// undone says to restore the latest moment, and not the last before the changes.
		undone bool
	}{
		{changes: []string{"ALTER TABLE goods ALTER price TYPE int"}},
		{changes: []string{"UPDATE goods SET stock = 0 WHERE id = 1; DROP TABLE other"}},
		{changes: []string{"ALTER TABLE other DROP CONSTRAINT other_n_key", "INSERT INTO other VALUES (1), (1)"}},
		{changes: []string{"TRUNCATE goods; ALTER TABLE goods ALTER stock TYPE text; INSERT INTO goods VALUES (1, 1, 'none')"}},
		{changes: []string{"ALTER TABLE goods ALTER stock TYPE numeric USING stock / 2.0", "ALTER TABLE goods ALTER stock TYPE int USING stock * 2"}, undone: true},
		{changes: []string{"ALTER TABLE goods DROP CONSTRAINT priced", "UPDATE goods SET price = 0", "UPDATE goods SET price = 1.25", "ALTER TABLE goods ADD CONSTRAINT priced CHECK (price > 0)"}, undone: true},
	} {
		conn.Do(`CREATE TABLE other (n int UNIQUE); CREATE TABLE goods (id int PRIMARY KEY, price numeric CONSTRAINT priced CHECK (price > 0), stock int);
			INSERT INTO goods SELECT n, 1.25, 1 FROM generate_series(1, 2500) n`) // more than a batch of changes
		want, chain := conn.Rows(totals), options(c, t.TempDir())
		chain.Incremental = true
		must(backup.Backup(t.Context(), chain))
		for _, change := range test.changes {
			conn.Do(change)
		}
		if summary := must(backup.Backup(t.Context(), chain)); !test.undone {
			_, chain.At, _ = strings.Cut(summary.Covers[0], " to ")
		}
		conn.Do("DROP TABLE IF EXISTS goods, other")
		if _, err := backup.Restore(t.Context(), chain); err != nil {
			t.Fatalf("after %q: %v", test.changes, err)
		}
		if got := conn.Rows(totals); !slices.Equal(got, want) {
			t.Errorf("after %q a restore has %v, want %v", test.changes, got, want)
		}
		conn.Do("DROP TABLE goods, other")
	}
}

func TestAMomentAfterARelaxedRuleOrATruncationIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn := c.Node(1).Connect()
	const contents = "SELECT * FROM child ORDER BY id"
	for _, test := range []struct{ before, after []string }{
		{before: []string{"ALTER TABLE child DROP CONSTRAINT has_parent", "DROP INDEX by_parent", "INSERT INTO child VALUES (2, 9, 2), (3, 9, 3)"}},
		{
			before: []string{"DROP VIEW seen", "TRUNCATE child", "ALTER TABLE child DROP CONSTRAINT has_parent", "INSERT INTO child VALUES (2, 9, 2)"},
			after:  []string{"DROP TABLE child"},
		},
	} {
		conn.Do(`CREATE TABLE parent (id int PRIMARY KEY); CREATE VIEW seen AS TABLE parent;
			CREATE TABLE child (id int PRIMARY KEY, parent int CONSTRAINT has_parent REFERENCES parent, n int); CREATE UNIQUE INDEX by_parent ON child (parent);
			INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1, 1, 1)`)
		chain := options(c, t.TempDir())
		chain.Incremental = true
		must(backup.Backup(t.Context(), chain))
		for _, change := range test.before {
			conn.Do(change)
		}
		want, moment := conn.Rows(contents), conn.Text("SELECT ledgerline.snapshot()")
		for _, change := range test.after {
			conn.Do(change)
		}
		must(backup.Backup(t.Context(), chain))
		conn.Do("DROP TABLE IF EXISTS parent, child CASCADE")
		chain.At = moment
		if _, err := backup.Restore(t.Context(), chain); err != nil {
			t.Fatalf("after %q: %v", test.before, err)
		}
		if got := conn.Rows(contents); !slices.Equal(got, want) {
			t.Errorf("after %q a restore has %v, want %v", test.before, got, want)
		}
		conn.Do("DROP TABLE parent, child CASCADE")
	}
}
