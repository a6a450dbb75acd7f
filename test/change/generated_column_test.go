package change

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Writers on every node change the column's inputs while it is added and indexed: directly, by upserts and by a
// foreign key's action. One transaction stays open across the whole change.
func TestAGeneratedColumnIsAddedBesideWriters(t *testing.T) {
	t.Parallel()
	const rows = 500
	cluster := testcluster.Start(t, testcluster.Options{})
	conn, open := cluster.Node(1).Connect(), cluster.Node(2).Connect()
	conn.Do(`CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE);
		CREATE TABLE t (id int PRIMARY KEY, n int, code int REFERENCES parent (code) ON UPDATE CASCADE)`)
	conn.Do("INSERT INTO parent SELECT g, g FROM generate_series(0, 49) g")
	conn.Do(fmt.Sprintf("INSERT INTO t SELECT g, 0, CASE WHEN g >= 0 THEN g %% 50 END FROM generate_series(-1, %d) g", rows))
	open.Do("BEGIN; UPDATE t SET n = 7 WHERE id = -1; INSERT INTO t VALUES (-2, 8)")

	var writes atomic.Int64
	var stops []func()
	for i, statement := range []string{
		"UPDATE t SET n = n + 1 WHERE id = %d",
		"INSERT INTO t (id, n) VALUES (2 * %d, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1",
		"UPDATE parent SET code = code + 50 WHERE id = %d %% 50",
	} {
		writer, random := cluster.Node(i+1).Connect(), rand.New(rand.NewPCG(1, uint64(i)))
		stops = append(stops, async.Spawn(func(ctx context.Context) {
			for ; ctx.Err() == nil; writes.Add(1) {
				if err := writer.Try(fmt.Sprintf(statement, random.IntN(rows))); err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
					t.Errorf("%s: %v", statement, err)
				}
			}
		}))
	}
	for _, step := range []string{"SELECT", "ALTER TABLE t ADD sum int GENERATED ALWAYS AS (n + coalesce(code, 0)) STORED NOT NULL", "CREATE INDEX by_sum ON t (sum)"} {
		conn.Do(step)
		goal := writes.Load() + 50
		testcluster.Eventually(t, "more writes", func() error { return conn.Try(fmt.Sprintf("SELECT 1 / (%d >= %d)::int", writes.Load(), goal)) })
	}
	for _, stop := range stops {
		stop()
	}
	open.Do("COMMIT")
	for query, want := range map[string]string{
		"SELECT count(*) FROM t WHERE sum IS DISTINCT FROM n + coalesce(code, 0)": "0",
		"SELECT string_agg(sum::text, ' ' ORDER BY id) FROM t WHERE id < 0":       "8 7",
		"SELECT missing + extra FROM ledgerline.check_index('by_sum')":            "0",
	} {
		if got := conn.Text(query); got != want {
			t.Errorf("%s: got %s, want %s", query, got, want)
		}
	}
}
