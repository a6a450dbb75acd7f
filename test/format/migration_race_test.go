package format

import (
	"errors"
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
	c := testcluster.Start(t, testcluster.Options{Release: testcluster.LastRelease})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); " + lettersIndex)
	upgradeNode(c.Node(1))
	upgradeNode(c.Node(2))
	block := c.Node(1).Connect()
	testcluster.Eventually(t, "a write", func() error { return block.Try("ROLLBACK; BEGIN; " + insertJose) })
	upgradeNode(c.Node(3))
	awaitMigration(t, c)
	expectPlaced(t, c.Node(2).Connect(), block.Try("COMMIT"))
}

func TestACommitCannotMisplaceARowAsTheVersionRises(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: testcluster.LastRelease})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); " + lettersIndex)
	upgradeNode(c.Node(1))
	upgradeNode(c.Node(2))
	block := c.Node(1).Connect()
	testcluster.Eventually(t, "a write", func() error { return block.Try("ROLLBACK; BEGIN; " + insertJose) })
	sending := c.Node(1).Point("table.commit")
	sending.HoldNext()
	committed := block.Go("COMMIT")
	sending.AwaitHeld()
	upgradeNode(c.Node(3))
	awaitMigration(t, c)
	sending.Release()
	expectPlaced(t, c.Node(2).Connect(), <-committed)
}

// The index is not there yet when the version rises, and its build has begun with the former function.
func TestABlockCannotMisplaceARowInAnIndexThatIsBuiltAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: testcluster.LastRelease})
	c.Node(1).Connect().Do("CREATE TABLE t (name text); INSERT INTO t VALUES ('Zoë')")
	upgradeNode(c.Node(1))
	upgradeNode(c.Node(2))
	c.Node(3).Stop()
	queued := []*testcluster.Point{c.Node(1).Point("change.queued"), c.Node(2).Point("change.queued")}
	for _, point := range queued {
		point.Hold()
	}
	other := c.Node(2).Connect()
	other.Do("SET ledgerline.detach = on")
	const job = "FROM ledgerline.jobs WHERE statement LIKE 'CREATE%by_letters%'"
	testcluster.Eventually(t, "a job", func() error {
		if jobs, err := other.TryRows("SELECT id " + job); err != nil || len(jobs) > 0 {
			return err
		}
		return other.Try(lettersIndex)
	})
	testcluster.Eventually(t, "its start", func() error {
		if queued[0].Held()+queued[1].Held() == 0 {
			return errors.New("no node has it")
		}
		return nil
	})
	c.Node(3).Upgrade()
	c.Node(3).Restart()
	c.AwaitNewest()

	block := c.Node(1).Connect()
	block.Do("BEGIN; " + insertJose)
	for _, point := range queued {
		point.Release()
	}
	testcluster.Eventually(t, "the build", func() error { return other.Try("SELECT ledgerline.wait_job(id) " + job) })
	awaitMigration(t, c)
	expectPlaced(t, other, block.Try("COMMIT"))
	expectLookup(t, other, "by_letters", "SELECT name FROM t WHERE "+lettersOfName+" = 'Zoë'", "Zoë")
}

func TestFunctionsThatReturnRowsChangeWithTheVersionToo(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: testcluster.LastRelease})
	const query = `SELECT m, (SELECT count(*) FROM regexp_split_to_table('aéb', '\W')) FROM regexp_matches('José', '\w+') m`
	upgradeNode(c.Node(1))
	conn := c.Node(1).Connect()
	expect(t, conn, query, "{Jos}|2")
	upgradeNode(c.Node(2))
	upgradeNode(c.Node(3))
	awaitMigration(t, c)
	expect(t, conn, query, "{José}|1")
}
