package cost

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// An index entry on a shard of its own costs one call, one outcome message and one log entry. The
// outcome has no log entry of its own. Run with -v, this prints what each kind of write costs.
func TestAnIndexAddsOneParticipantForEachEntry(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Shards: 96})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, indexed int, other int)")
	next := 0
	for _, indexed := range []bool{false, true} {
		if indexed {
			conn.Do("CREATE INDEX ON t (indexed)")
		}
		shown := map[string]bool{} // the statements that have kept to their bounds in some round
		testcluster.Eventually(t, "the expected costs", func() (err error) {
			for _, write := range []struct {
				sql            string
				entries, calls float64 // for each statement, with the index
			}{
				{"INSERT INTO t VALUES ($1::int, -$1::int, 0)", 2, 4},
				{"UPDATE t SET other = 1 WHERE id = $1", 1, 1},
				{"UPDATE t SET indexed = indexed - 1000000 WHERE id = $1", 3, 7},
				{"DELETE FROM t WHERE id = $1", 2, 5},
			} {
				spent := spentOn(t, c, func() {
					for id := range rows {
						conn.Do(write.sql, next+id)
					}
				})
				t.Logf("indexed: %v; %.2f log entries, %.2f calls and outcomes, %.2f Raft frames and %.2f fsyncs for %s",
					indexed, spent.entries()/rows, spent.calls()/rows, spent[raftFrames]/rows, spent[logSyncs]/rows, write.sql)
				if !indexed {
					write.entries, write.calls = 1, 1
				}
				if spent.entries() <= write.entries*rows && spent.calls() <= write.calls*rows && spent.takesRounds(2) {
					shown[write.sql] = true
				} else if !shown[write.sql] {
					err = fmt.Errorf("%d of %s made %v calls, %v log entries and %v confirmations", rows, write.sql, spent.calls(), spent.entries(), spent.confirmations())
				}
			}
			next += rows
			return err
		})
	}
}
