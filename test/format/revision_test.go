package format

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The migration is held just before the revision rises, and again just after, when each table has two indexes for one.
func TestIndexesAndFunctionsChangeInOneVersion(t *testing.T) {
	t.Parallel()
	const (
		letters = "regexp_replace(name, '[^[:alpha:]]', '', 'g')"
		number  = "regexp_replace(code, '[[:alpha:]]', '', 'g')"
		others  = 20 // more than are rebuilt at once
	)
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (name text, code text); CREATE UNIQUE INDEX by_letters ON t (" + letters + "); CREATE UNIQUE INDEX by_number ON t (" + number + ")")
	conn.Do("INSERT INTO t VALUES ('José', 'a1')")
	for i := range others {
		conn.Do(fmt.Sprintf("CREATE TABLE other%d (name text); CREATE INDEX ON other%[1]d (%s)", i, letters))
	}
	revise := upgradeAndHold(c, "change.revising")
	refuses := func(index, statement string) {
		t.Helper()
		for _, begin := range []string{"", "BEGIN; "} {
			err := conn.Try(begin + statement)
			if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || testcluster.Code(err) != pgerr.UniqueViolation || failure.ConstraintName != index {
				t.Errorf("%s%s: got %v, want a duplicate in %s", begin, statement, err, index)
			}
			conn.Do("ROLLBACK")
		}
	}

	conn = c.Node(1).Connect()
	await(t, conn, "SELECT count(*) FROM ledgerline.indexes WHERE invalid LIKE '%not call yet'", fmt.Sprint(others+2))
	expect(t, conn, followsUnicode, "f")
	expectLookup(t, conn, "by_letters", "SELECT name FROM t WHERE "+letters+" = 'Jos'", "José")
	refuses("by_letters", "INSERT INTO t VALUES ('Josü')")
	refuses("by_letters", "INSERT INTO t VALUES ('Jo-sé')")
	expect(t, conn, "INSERT INTO t VALUES ('Josü') ON CONFLICT ("+letters+") DO UPDATE SET code = 'b1' RETURNING name", "José")
	// It would be a duplicate after the upgrade. But it is none yet, so the other row is not the one to update.
	refuses("by_number", "INSERT INTO t VALUES ('Ann', 'é1')")
	refuses("by_number", "INSERT INTO t VALUES ('Ann', 'é1') ON CONFLICT ("+number+") DO UPDATE SET name = 'wrong'")
	for _, statement := range []string{"DROP INDEX by_letters", "DROP INDEX by_letters_ccnew", "REINDEX INDEX by_letters", "ALTER TABLE t DROP name", "TRUNCATE t", "DROP TABLE t"} {
		conn.Fails(pgerr.ObjectInUse, statement)
	}
	conn.Do("CREATE TABLE copied (LIKE t INCLUDING INDEXES)")
	expect(t, conn, "SELECT count(*) FROM pg_indexes WHERE tablename = 'copied'", "2")
	conn.Do("DROP TABLE copied")
	block := c.Node(2).Connect()
	block.Do("BEGIN; INSERT INTO t VALUES ('Zoë', 'z2')")

	for _, n := range c.Nodes {
		n.Point("change.swapping").Hold()
	}
	revise()
	for _, n := range c.Nodes {
		await(t, n.Connect(), followsUnicode, "t")
	}
	block.Do("COMMIT; INSERT INTO t VALUES ('Bob', 'b3')")
	expectLookup(t, conn, "by_letters_ccnew", "SELECT name FROM t WHERE "+letters+" = 'Zoë'", "Zoë")
	refuses("by_number", "INSERT INTO t VALUES ('Ann', 'é1')")
	expect(t, conn, "INSERT INTO t VALUES ('Ann', 'é1') ON CONFLICT ("+number+") DO UPDATE SET code = 'c1' RETURNING name", "José")
	// These are duplicates only in the old index, so they wait until that is gone.
	waiting := c.Node(1).Point("table.awaiting-rebuild")
	waiting.Hold()
	outcomes := []<-chan error{
		c.Node(1).Connect().Go("INSERT INTO t VALUES ('Josü')"),
		c.Node(1).Connect().Go("BEGIN; INSERT INTO t VALUES ('Zoé'); COMMIT"),
		c.Node(1).Connect().Go("INSERT INTO t VALUES ('Bobé') ON CONFLICT DO NOTHING"),
	}
	testcluster.Eventually(t, "the writes to wait", func() error {
		if held := waiting.Held(); held < len(outcomes) {
			return fmt.Errorf("%d do", held)
		}
		return nil
	})
	waiting.Release()
	for _, n := range c.Nodes {
		n.Point("change.swapping").Release()
	}
	for _, outcome := range outcomes {
		if err := <-outcome; err != nil {
			t.Error(err)
		}
	}
	await(t, conn, invalidIndexes, "")
	expect(t, conn, "SELECT name FROM t ORDER BY name", "Bob Bobé José Josü Zoé Zoë")
	expectSound(t, conn, "by_letters", "by_number")
	expect(t, conn, "SELECT count(*) FROM pg_indexes", fmt.Sprint(others+2))
	conn.Do("DROP INDEX by_letters")
}

// An INSERT that has waited runs again by itself. A COPY in a block cannot, since it has not kept its rows.
func TestACopyThatWaitsForASupersededIndexCanBeSentAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); " + lettersIndex + "; " + insertJose)
	swap := upgradeAndHold(c, "change.swapping")
	conn := c.Node(1).Connect()
	await(t, conn, followsUnicode, "t")
	load := func() error { // a duplicate only in the old index
		_, err := conn.PgConn().CopyFrom(t.Context(), strings.NewReader("Josü\n"), "COPY t FROM STDIN")
		return err
	}

	waiting, outcome := c.Node(1).Point("table.awaiting-rebuild"), make(chan error, 1)
	waiting.Hold()
	conn.Do("BEGIN")
	go func() { outcome <- load() }()
	waiting.AwaitHeld()
	waiting.Release()
	swap()
	if err := <-outcome; testcluster.Code(err) != pgerr.SerializationFailure {
		t.Fatalf("the COPY that has waited ends with %v, want 40001", err)
	}
	conn.Do("ROLLBACK")
	if err := load(); err != nil {
		t.Fatal(err)
	}
	expect(t, conn, "SELECT name FROM t ORDER BY name", "José Josü")
}

func TestAMigrationWhoseIndexesWaitOutlastsACrashOfEveryNode(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"change.revising", "change.swapping"} {
		t.Run(point, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Release: formatFive})
			c.Node(1).Connect().Do("CREATE TABLE t (name text); " + lettersIndex + "; " + insertJose)
			upgradeAndHold(c, point)
			for _, n := range c.Nodes {
				n.Kill()
			}
			for _, n := range c.Nodes {
				n.Start()
			}
			for _, n := range c.Nodes {
				n.AwaitReady()
			}
			awaitMigration(t, c)
			conn := c.Node(1).Connect()
			expectPlaced(t, conn, nil)
			expect(t, conn, "SELECT indexname FROM pg_indexes", "by_letters")
		})
	}
}
