package txn

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAStatementIsNotRunAgainAfterALastingEffect(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0]
	rival, writer := node.Connect(), node.Connect()
	writer.Do("CREATE TABLE t (k int PRIMARY KEY, v bigint); INSERT INTO t VALUES (1, 0); CREATE SEQUENCE s; CREATE SEQUENCE parent START 70; CREATE SEQUENCE child")
	writer.Do("CREATE FUNCTION take() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; BEGIN EXECUTE 'FETCH c' INTO n; RETURN n; END$$")
	writer.Do("SET default_transaction_isolation = 'repeatable read'")
	for _, c := range []struct {
		before, call string
		outcome      pgerr.Code
		check        string
		want         int64
	}{
		{"SELECT", "setval('s', nextval('s') + 100)", pgerr.SerializationFailure, "SELECT currval('s')", 101},
		{"SELECT pg_advisory_lock(1), pg_advisory_lock(1)", "pg_advisory_unlock(1)::int", pgerr.SerializationFailure, "SELECT pg_advisory_unlock(1)::int", 1},
		{"DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 9)", "take()", pgerr.SerializationFailure, "SELECT take()", 2},
		// These can run again, and then see what the first attempt saw.
		{"SELECT", "pg_advisory_unlock(2)::int", "", "SELECT v FROM t", 0},
		{"SELECT nextval('parent')", "lastval() + 0 * nextval('child')", "", "SELECT v FROM t", 70},
		{"SELECT", "currval('parent') + 0 * nextval('parent') + 0 * nextval('child')", "", "SELECT v FROM t", 70},
	} {
		writer.Do(c.before)
		rival.Do("BEGIN; UPDATE t SET v = -1")
		waits := node.Point("shard.lock-wait")
		before := waits.Hits()
		done := writer.Go("WITH once AS (SELECT " + c.call + " AS v) UPDATE t SET v = once.v FROM once")
		waits.AwaitHits(before + 1)
		rival.Do("COMMIT")
		if err := <-done; testcluster.Code(err) != c.outcome {
			t.Errorf("%s: got %v, want %q", c.call, err, c.outcome)
		}
		if got := writer.Int(c.check); got != c.want {
			t.Errorf("after %s, %s gives %d, want %d", c.call, c.check, got, c.want)
		}
	}
}
