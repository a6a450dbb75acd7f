package format

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The letters of 'José' are Jos by the functions of version 5, and all four by those of version 6.
const (
	lettersOfName = "regexp_replace(name, '[^[:alpha:]]', '', 'g')"
	lettersIndex  = "CREATE UNIQUE INDEX by_letters ON t (" + lettersOfName + ")"
	insertJose    = "INSERT INTO t VALUES ('José')"
)

func awaitMigration(t *testing.T, c *testcluster.Cluster) {
	for _, n := range c.Nodes {
		await(t, n.Connect(), followsUnicode, "t")
	}
}

// expectPlaced checks that a write which the migration has overtaken is refused whole, or has its entry under the corrected value.
func expectPlaced(t *testing.T, conn *testcluster.Conn, outcome error) {
	t.Helper()
	await(t, conn, invalidIndexes, "")
	if outcome != nil {
		if testcluster.Code(outcome) != pgerr.SerializationFailure {
			t.Errorf("the write has failed with %v", outcome)
		}
		conn.Do(insertJose) // which would be a duplicate if it had left anything
	}
	expectSound(t, conn, "by_letters")
	expectLookup(t, conn, "by_letters", "SELECT name FROM t WHERE "+lettersOfName+" = 'José'", "José")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES ('Jo-sé')")
	conn.Do("INSERT INTO t VALUES ('Jos')")
}

func TestABlockCannotMisplaceARowAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); " + lettersIndex)
	migrate := upgradeAndHold(c, "change.rebuilding")
	block := c.Node(1).Connect()
	testcluster.Eventually(t, "a write", func() error { return block.Try("ROLLBACK; BEGIN; " + insertJose) })
	migrate()
	awaitMigration(t, c)
	expectPlaced(t, c.Node(2).Connect(), block.Try("COMMIT"))
}

func TestACommitCannotMisplaceARowAsTheRevisionRises(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); " + lettersIndex)
	migrate := upgradeAndHold(c, "change.rebuilding")
	block := c.Node(1).Connect()
	testcluster.Eventually(t, "a write", func() error { return block.Try("ROLLBACK; BEGIN; " + insertJose) })
	sending := c.Node(1).Point("table.commit")
	sending.HoldNext()
	committed := block.Go("COMMIT")
	sending.AwaitHeld()
	migrate()
	awaitMigration(t, c)
	sending.Release()
	expectPlaced(t, c.Node(2).Connect(), <-committed)
}

// The index is not there yet when the version rises, and its build has begun with the former function.
func TestABlockCannotMisplaceARowInAnIndexThatIsBuiltAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); INSERT INTO t VALUES ('Zoë')")
	queued, founder := c.Points("change.queued"), c.Node(2).Connect()
	queued.Hold()
	founder.Do("SET ledgerline.detach = on")
	founder.Do(lettersIndex)
	queued.AwaitHeld()
	build := upgradeAndHold(c, "change.queued")
	c.AwaitNewest()

	const job = "FROM ledgerline.jobs WHERE statement LIKE 'CREATE%by_letters%'"
	block, other := c.Node(1).Connect(), c.Node(2).Connect()
	block.Do("BEGIN; " + insertJose)
	build()
	testcluster.Eventually(t, "the build", func() error { return other.Try("SELECT ledgerline.wait_job(id) " + job) })
	awaitMigration(t, c)
	expectPlaced(t, other, block.Try("COMMIT"))
	expectLookup(t, other, "by_letters", "SELECT name FROM t WHERE "+lettersOfName+" = 'Zoë'", "Zoë")
}

func TestFunctionsThatReturnRowsChangeWithTheRevisionToo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive})
	const query = `SELECT m, (SELECT count(*) FROM regexp_split_to_table('aéb', '\W')) FROM regexp_matches('José', '\w+') m`
	c.Node(1).Connect().Do("CREATE TABLE t ()") // an empty catalog needs no migration
	revise := upgradeAndHold(c, "change.revising")
	conn := c.Node(1).Connect()
	expect(t, conn, query, "{Jos}|2")
	revise()
	awaitMigration(t, c)
	expect(t, conn, query, "{José}|1")
}
