package sql

import (
	"errors"
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

func TestADrawWaitsForABlockThatRestartsItsSequence(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	block, drawer, third := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	beside := func(draw, before, after string) {
		block.Do("BEGIN; " + before)
		done := drawer.Go(draw)
		testcluster.Eventually(t, "the draw to wait or to end", func() error {
			if len(done) == 0 && third.Int("SELECT count(*) FROM pg_locks WHERE NOT granted AND relation IN ('s'::regclass, 't_id_seq'::regclass, 't'::regclass)") == 0 {
				return errors.New("it is running")
			}
			return nil
		})
		block.Do(after)
		if err := <-done; err != nil {
			t.Errorf("beside %s: %v", before, err)
		}
	}
	const byName, byDefault = "INSERT INTO t VALUES (nextval('s'))", "INSERT INTO t DEFAULT VALUES"
	for _, step := range []struct{ draw, before, after string }{
		{byName, "ALTER SEQUENCE s RESTART 2", "COMMIT"},
		{byName, "ALTER SEQUENCE s RESTART 50", "ROLLBACK"},
		{byName, "ALTER SEQUENCE s INCREMENT 1; SELECT last_value FROM s", "ALTER SEQUENCE s RESTART 2; COMMIT"},
		{byDefault, "ALTER SEQUENCE t_id_seq RESTART 2", "COMMIT"},
		{byDefault, "ALTER TABLE t ALTER id DROP DEFAULT; DROP SEQUENCE t_id_seq; ALTER TABLE t ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 2)", "COMMIT"},
	} {
		block.Do("DROP TABLE IF EXISTS t; DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s; CREATE TABLE t (id serial)")
		third.Do(step.draw)
		beside(step.draw, step.before, step.after)
		third.Do(step.draw)
		if got := fmt.Sprint(third.Rows("SELECT id FROM t ORDER BY 1")); got != "[1 2 3]" {
			t.Errorf("beside %s, the values are %s", step.before, got)
		}
	}

	for _, step := range []struct{ draw, want string }{
		{"INSERT INTO u VALUES (nextval('s')), (currval('s'))", "[100 100 101]"},
		{"INSERT INTO u VALUES (setval('s', 500)), (currval('s'))", "[500 500 501]"},
	} {
		block.Do("DROP TABLE IF EXISTS u; CREATE TABLE u (id bigint)")
		drawer.Do("SELECT nextval('s')")
		beside(step.draw, "ALTER SEQUENCE s RESTART 100", "COMMIT")
		third.Do("INSERT INTO u VALUES (nextval('s'))")
		if got := fmt.Sprint(third.Rows("SELECT id FROM u ORDER BY 1")); got != step.want {
			t.Errorf("after %s, the values are %s", step.draw, got)
		}
	}
}
