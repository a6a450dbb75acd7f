package sql

import (
	"cmp"
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// The table is too small for its space to be freed unasked.
func TestVacuumFullFreesTheSpaceOfDeletedRows(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1s"}})
	conn := c.Nodes[0].Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, pad text)")
	// On a starved machine a statement may outlast the retention, so each step is safe to repeat.
	leaves := func(change string, rows, leastBytes, mostBytes int) {
		testcluster.Eventually(t, change, func() error {
			var count, bytes int
			err := cmp.Or(conn.Try(change), conn.Try("VACUUM FULL t"),
				conn.QueryRow(t.Context(), "SELECT (SELECT count(*) FROM t), bytes FROM ledgerline.indexes WHERE name = 't_pkey'").Scan(&count, &bytes))
			if err == nil && (count != rows || bytes < leastBytes || bytes > mostBytes) {
				return fmt.Errorf("%d rows take %d bytes", count, bytes)
			}
			return err
		})
	}
	leaves("INSERT INTO t SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 5000) i ON CONFLICT DO NOTHING", 5000, 250_000, 1_000_000)
	leaves("DELETE FROM t WHERE id % 10 > 0", 500, 10_000, 100_000)
}
