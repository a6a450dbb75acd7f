package change

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// dropAfterRetention has a block copy a table, another client write it, and the block go on with then. It returns
// what the block's DROP of the table gives once the history that shows the write is gone.
func dropAfterRetention(t *testing.T, write, then string) (dropped error) {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1s"}}).Node(1)
	block, other := node.Connect(), node.Connect()
	other.Do("CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE copy (LIKE t); INSERT INTO t VALUES (1, 1), (2, 2)")
	block.Do("BEGIN; INSERT INTO copy TABLE t")
	other.Do(write)
	block.Do(then + "; SAVEPOINT s")
	testcluster.Eventually(t, "history to expire", func() error {
		dropped = block.Try("ROLLBACK TO s; DROP TABLE t")
		if dropped != nil && strings.Contains(dropped.Error(), "has been written") {
			return dropped
		}
		return nil
	})
	return dropped
}

func TestACopyThatIsTooOldToCompareIsRefused(t *testing.T) {
	t.Parallel()
	if err := dropAfterRetention(t, "UPDATE t SET v = 7", "ALTER TABLE t ADD r float DEFAULT random()"); testcluster.Code(err) != pgerr.SerializationFailure {
		t.Errorf("the DROP gave %v", err)
	}
}

// Only the history would show a deletion.
func TestAnOldCopyKeepsNoDeletedRow(t *testing.T) {
	t.Parallel()
	if err := dropAfterRetention(t, "DELETE FROM t WHERE id = 1", "LOCK t"); testcluster.Code(err) != pgerr.SerializationFailure {
		t.Errorf("the DROP gave %v", err)
	}
}
