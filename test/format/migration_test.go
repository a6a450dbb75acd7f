package format

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/testcluster"
)

// formatFive is the last release before the corrections of format version 6, so its catalog needs the migration.
const formatFive = "32c6bd69"

// followsUnicode is false with the functions of version 5, and true with those of version 6.
const followsUnicode = `SELECT 'é' ~ '\w'`

const invalidIndexes = "SELECT name FROM ledgerline.indexes WHERE invalid IS NOT NULL ORDER BY name"

func await(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	testcluster.Eventually(t, query, func() error {
		rows, err := conn.TryRows(query)
		if got := strings.Join(rows, " "); err == nil && got != want {
			return fmt.Errorf("got %s, want %s", got, want)
		}
		return err
	})
}

// expectMigrated checks the objects of contents.sql that call corrected functions. It changes their rows.
func expectMigrated(t *testing.T, conn *testcluster.Conn) {
	expect(t, conn, followsUnicode, "t")
	expectSound(t, conn, "by_group", "by_epoch", "by_letters", "one_word")
	expectLookup(t, conn, "by_group", "SELECT id FROM people WHERE substring(s from '(a*)+b') = '' ORDER BY id", "1 2")
	expectLookup(t, conn, "by_epoch", "SELECT id FROM people WHERE date_part('epoch', d) = 44517620.370000005", "1")
	expectLookup(t, conn, "by_letters", "SELECT id FROM people WHERE regexp_replace(name, '[^[:alpha:]]', '', 'g') = 'JoséMüller'", "1")
	expectLookup(t, conn, "one_word", `SELECT id FROM people WHERE name = 'Zoë' AND name ~ '^\w+$'`, "3")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO people (id, name) VALUES (4, 'Zo-ë')")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO people (id, name, d) VALUES (4, 'Bob', '1 year 5 mons 20.37 secs')")
	expect(t, conn, "INSERT INTO people (id, name) VALUES (4, 'Zo'), (5, 'é') RETURNING home", "Köln Köln")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO codes VALUES (4, 'äö9')")
	expect(t, conn, "SELECT conname, convalidated FROM pg_constraint WHERE conname = 'short'", "short|f")
}

func TestTheIndexesAndChecksOfEveryEarlyReleaseAreMigrated(t *testing.T) {
	eachRelease(t, beforeFormatSix(), func(t *testing.T, release string) {
		n := withDirectoryOf(t, release).Node(1)
		n.Restart()
		conn := n.Connect()
		// These race with the migration.
		conn.Fails(pgerr.UniqueViolation, "INSERT INTO people (id, name, d) VALUES (4, 'Bob', '1 year 5 mons 20.37 secs')")
		expect(t, conn, "SELECT id FROM people WHERE substring(s from '(a*)+b') = '' ORDER BY id", "1 2")

		await(t, conn, "SELECT convalidated FROM pg_constraint WHERE conname = 'short'", "f")
		await(t, conn, "SELECT status FROM ledgerline.jobs WHERE statement LIKE '%VALIDATE CONSTRAINT named' ORDER BY id DESC LIMIT 1", "done")
		expect(t, conn, "SELECT convalidated FROM pg_constraint WHERE conname = 'named'", "t")
		expectRows(t, conn, release)
		expectMigrated(t, conn)

		// The rows 1 and 2 have become duplicates.
		expect(t, conn, invalidIndexes, "by_number")
		expect(t, conn, "SELECT indexrelid::regclass FROM pg_index WHERE NOT indisvalid", "by_number")
		expectSound(t, conn, "by_number")
		expect(t, conn, "SELECT id FROM codes WHERE regexp_replace(code, '[[:alpha:]]', '', 'g') = '1' ORDER BY id", "1 2")
		for _, statement := range []string{
			"INSERT INTO codes VALUES (4, 'ü1')", "INSERT INTO codes VALUES (4, 'ü2')", "REINDEX INDEX by_number",
			"BEGIN; DELETE FROM codes WHERE id = 1; INSERT INTO codes VALUES (4, 'ü1'); COMMIT",
			"BEGIN; DELETE FROM codes WHERE id = 2; INSERT INTO codes VALUES (4, 'ü1'); COMMIT",
		} {
			conn.Fails(pgerr.UniqueViolation, statement)
			conn.Do("ROLLBACK")
		}
		conn.Do("INSERT INTO codes VALUES (4, 'ü4'), (5, 'ü1') ON CONFLICT DO NOTHING; UPDATE codes SET code = 'é5' WHERE id = 1")
		conn.Do("REINDEX INDEX by_number")
		conn.Do("ALTER TABLE codes VALIDATE CONSTRAINT short")
		expect(t, conn, invalidIndexes, "")
		expect(t, conn, "SELECT code FROM codes ORDER BY id", "é5 a1 b2 ü4")
	})
}

func TestAClusterOlderThanTheLastReleaseRisesBeforeItServes(t *testing.T) {
	eachRelease(t, []string{testcluster.Releases[0], formatFive}, expectToRiseBeforeItServes)
}

func expectToRiseBeforeItServes(t *testing.T, release string) {
	c := testcluster.Start(t, testcluster.Options{Release: release})
	conn := c.Node(3).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text UNIQUE); INSERT INTO t SELECT n, n FROM generate_series(1, 100) n")
	awaitsOthers := func(n *testcluster.Node) (downgrade func()) {
		n.Stop()
		downgrade = n.Upgrade()
		n.Start()
		testcluster.Eventually(t, "the node to say why it waits", func() error {
			if _, err := n.Dial(t.Context()); testcluster.Code(err) != pgerr.CannotConnectNow || !strings.Contains(err.Error(), "once every node") {
				return fmt.Errorf("a client gets %v", err)
			}
			return nil
		})
		return downgrade
	}
	downgrade := awaitsOthers(c.Node(1))
	await(t, conn, "INSERT INTO t VALUES (101, 'meanwhile') ON CONFLICT DO NOTHING", "")
	c.Node(1).Stop()
	downgrade()
	c.Node(1).Restart()
	expect(t, c.Node(1).Connect(), "SELECT count(*) FROM t", "101")

	awaitsOthers(c.Node(1))
	awaitsOthers(c.Node(2))
	c.Node(3).Upgrade()
	c.Node(3).Restart()
	for _, n := range c.Nodes {
		n.AwaitReady()
		expect(t, n.Connect(), "SELECT count(*), sum(id), (SELECT min(cluster_version) FROM ledgerline.nodes) FROM t", fmt.Sprint("101|5151|", wire.Newest))
	}
	expectSound(t, c.Node(1).Connect(), "t_s_key")
}

// upgradeAndHold upgrades a cluster of format 5, which takes a stop of all nodes, and holds the migration at a point.
func upgradeAndHold(c *testcluster.Cluster, point string) (release func()) {
	for _, n := range c.Nodes {
		n.Kill()
	}
	for _, n := range c.Nodes {
		n.Upgrade()
		argv := n.Argv
		n.Argv = slices.Concat([]string{must(exec.LookPath("env")), fault.Variable + "=hold/" + point}, argv)
		n.Start()
		n.Argv = argv
	}
	for _, n := range c.Nodes {
		n.AwaitReady()
	}
	points := c.Points(point)
	points.AwaitHeld()
	return points.Release
}

func TestAnUpgradeChangesAPatternsValuesOnlyOnceItsIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	const letters = "regexp_replace(name, '[^[:alpha:]]', '', 'g')"
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (name text); INSERT INTO t VALUES ('José')")
	conn.Do("CREATE UNIQUE INDEX by_letters ON t (" + letters + ")")
	conn.Do(`CREATE UNIQUE INDEX by_digits ON t (regexp_replace(name, '\d', '', 'g'))`)
	unconcerned := conn.Text("SELECT 'by_digits'::regclass::oid")
	rows := 1
	// everywhere checks that each node looks a value up in the index, refuses its duplicate, and takes another.
	everywhere := func(value, duplicate string) {
		t.Helper()
		for _, n := range c.Nodes {
			conn := n.Connect()
			rows++
			await(t, conn, "INSERT INTO t VALUES (repeat('x', "+fmt.Sprint(rows)+")) ON CONFLICT ("+letters+") DO NOTHING", "")
			expectLookup(t, conn, "by_letters", "SELECT name FROM t WHERE "+letters+" = '"+value+"'", "José")
			conn.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES ('"+duplicate+"')")
		}
	}
	release := upgradeAndHold(c, "backfill.scan")
	c.AwaitNewest()
	everywhere("Jos", "Josü")
	release()
	for _, n := range c.Nodes {
		await(t, n.Connect(), followsUnicode, "t")
	}
	for _, n := range c.Nodes { // the new index gets its name a moment later
		await(t, n.Connect(), invalidIndexes, "")
	}
	everywhere("José", "Jo-sé")
	conn = c.Node(1).Connect()
	conn.Do("INSERT INTO t VALUES ('Josü')")
	expect(t, conn, "SELECT count(*), 'by_digits'::regclass::oid FROM t", fmt.Sprint(rows+1, "|", unconcerned))
	expectSound(t, conn, "by_letters", "by_digits")
}

func TestARebuiltIndexIsNotAheadOfStatements(t *testing.T) {
	t.Parallel()
	const letters = "regexp_replace(name, '[^[:alpha:]]', '', 'g')"
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); CREATE UNIQUE INDEX ON t (" + letters + "); INSERT INTO t VALUES ('José')")
	defer upgradeAndHold(c, "change.revising")()
	conn := c.Node(1).Connect()
	await(t, conn, "INSERT INTO t VALUES ('Josü') ON CONFLICT DO NOTHING", "")
	if rows := conn.Int("SELECT count(*) FROM t WHERE " + letters + " = 'Jos'"); rows > 1 {
		t.Errorf("a statement finds %d rows with one value of a unique index", rows)
	}
}

// By the corrected values 'é1' is no number, so the index cannot be rebuilt while that row is there.
func TestAUniqueIndexThatIsLeftBehindJudgesNoRow(t *testing.T) {
	t.Parallel()
	const number = `(regexp_replace(s, '\W', '', 'g')::int)`
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text, note text); INSERT INTO t VALUES (1, 'é1'), (2, '-2')")
	conn.Do("CREATE UNIQUE INDEX by_number ON t (" + number + ")")
	release := upgradeAndHold(c, "change.revising")
	n := c.Node(1)
	conn, block := n.Connect(), n.Connect()
	block.Do("BEGIN; INSERT INTO t VALUES (3, 'ü3')")
	release()
	await(t, conn, invalidIndexes, "by_number")
	block.Fails(pgerr.SerializationFailure, "COMMIT")

	conn.Do("UPDATE t SET note = 'needs no judgement'")
	conn.Fails(pgerr.NotInPrerequisiteState, "UPDATE t SET s = '+2' WHERE id = 2") // its former value stays
	// No rebuild could help a block that has its own definition of the table. Each try of the migration changes
	// that definition, which fails such a block with 40001. So the migration is stopped between two tries.
	rebuilding := c.Points("change.rebuilding")
	rebuilding.Hold()
	rebuilding.AwaitHeld()
	await(t, conn, "SELECT id FROM ledgerline.jobs WHERE finished_at IS NULL", "")
	conn.Do("BEGIN; TRUNCATE t")
	conn.Fails(pgerr.NotInPrerequisiteState, "INSERT INTO t VALUES (3, '3')")
	conn.Do("ROLLBACK")
	waiting := n.Point("table.awaiting-rebuild")
	waiting.Hold()
	outcomes := map[pgerr.Code]<-chan error{
		"":                    block.Go("BEGIN; INSERT INTO t VALUES (4, '1') ON CONFLICT (" + number + ") DO NOTHING; COMMIT"),
		pgerr.UniqueViolation: n.Connect().Go("INSERT INTO t VALUES (5, '2')"),
	}
	testcluster.Eventually(t, "both writes to wait", func() error {
		if held := waiting.Held(); held < len(outcomes) {
			return fmt.Errorf("%d do", held)
		}
		return nil
	})
	conn.Do("DELETE FROM t WHERE id = 1")
	rebuilding.Release()
	await(t, conn, invalidIndexes, "")
	waiting.Release()
	for want, outcome := range outcomes {
		if err := <-outcome; testcluster.Code(err) != want || want == "" && err != nil {
			t.Errorf("a write that has waited ends with %v, want %q", err, want)
		}
	}
	expect(t, conn, "SELECT id FROM t ORDER BY id", "2 4")
	expectSound(t, conn, "by_number")
}

// No release makes such an index, so a switch lets this binary do so, and another gives it a different fingerprint.
func TestAUniqueIndexThatDependsOnTheMachineIsRebuiltForIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Faults: []string{"catalog.any-function"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (x float8, at timestamptz); INSERT INTO t SELECT n, to_timestamp(n) FROM generate_series(1, 100) n")
	conn.Do("CREATE UNIQUE INDEX by_exp ON t (exp(x), (at AT TIME ZONE 'Europe/Paris'))")
	const duplicate = "INSERT INTO t SELECT * FROM t WHERE x = 7"
	const flaw = "SELECT invalid LIKE '%another processor%' FROM ledgerline.indexes WHERE name = 'by_exp'"
	conn.Fails(pgerr.UniqueViolation, duplicate)
	expect(t, conn, flaw, "f")

	for i, n := range c.Nodes {
		n.Stop()
		n.Argv = slices.Concat([]string{must(exec.LookPath("env")), fault.Variable + "=expr.other-machine"}, n.Argv)
		n.Restart()
		conn = n.Connect()
		if i == 0 {
			await(t, conn, "SELECT count(*) > 0 FROM ledgerline.jobs WHERE error LIKE '%the nodes differ%'", "t")
			expect(t, conn, flaw, "t")
			conn.Do("SET statement_timeout = '1s'")
			conn.Fails(pgerr.QueryCanceled, "INSERT INTO t VALUES (0, now())")
			c.Node(2).Connect().Fails(pgerr.UniqueViolation, duplicate)
		}
	}
	await(t, conn, flaw, "f")
	conn.Fails(pgerr.UniqueViolation, duplicate)
	conn.Do("INSERT INTO t VALUES (0, now())")
	expectSound(t, conn, "by_exp")
}
