package sql

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestASetvalHoldsForAStatementThatIsRunning(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	setter, drawer := c.Node(1).Connect(), c.Node(2).Connect()
	for _, options := range []string{"", "CACHE 20"} {
		setter.Do("DROP SEQUENCE IF EXISTS ids; CREATE SEQUENCE ids " + options)
		setter.Do("SELECT nextval('ids'), pg_advisory_lock(1)") // so its node is the server
		drawer.Do("SELECT pg_advisory_lock(2)")
		done := drawer.Go(`DO $$ BEGIN
			PERFORM nextval('ids'), CASE n WHEN 20 THEN pg_advisory_unlock(2)::text || pg_advisory_xact_lock(1)::text END FROM generate_series(1, 21) n;
		END $$`)
		setter.Do("SELECT pg_advisory_xact_lock(2)")
		setter.Do("SELECT setval('ids', 5000)")
		setter.Do("SELECT pg_advisory_unlock(1)")
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		if got := drawer.Int("SELECT currval('ids')"); got <= 5000 {
			t.Errorf("with the options %q, the statement drew %d after the setval", options, got)
		}
	}
}

// A version would have to wait for the lease of a node that has just died.
func TestASetvalNeedsNoVersionOnceTheStatementsThatDrewHaveEnded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	setter, drawer := c.Node(1).Connect(), c.Node(2).Connect()
	setter.Do("CREATE SEQUENCE ids")
	setter.Do("SELECT nextval('ids')") // so its node is the server
	repaid := c.Node(1).Point("sequence.repaid")
	hits := repaid.Hits()
	drawer.Do("SELECT nextval('ids') FROM generate_series(1, 20)")
	repaid.AwaitHits(hits + 1)
	const newest = "SELECT max(schema_version) FROM ledgerline.nodes"
	before := setter.Int(newest)
	setter.Do("SELECT setval('ids', 5000)")
	if versions, next := setter.Int(newest)-before, drawer.Int("SELECT nextval('ids')"); versions != 0 || next != 5001 {
		t.Errorf("the setval took %d versions, and the next value is %d", versions, next)
	}
}
