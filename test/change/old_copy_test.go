package change

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// dropAfterRetention has a block copy a table, another client write it, and the block go on with then. It returns the
// block, and what its DROP of the table gives once the history that shows the write is gone.
func dropAfterRetention(t *testing.T, write, then string) (block *testcluster.Conn, dropped error) {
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
	return block, dropped
}

func TestACopyThatIsTooOldToCompareIsRefused(t *testing.T) {
	t.Parallel()
	if _, err := dropAfterRetention(t, "UPDATE t SET v = 7", "ALTER TABLE t ADD r float DEFAULT random()"); testcluster.Code(err) != pgerr.SerializationFailure {
		t.Errorf("the DROP gave %v", err)
	}
}

func TestKnownBugAnOldCopyKeepsADeletedRow(t *testing.T) {
	t.Parallel()
	block, err := dropAfterRetention(t, "DELETE FROM t WHERE id = 1", "LOCK t")
	var bug error
	if err == nil && block.Try("COMMIT") == nil && block.Int("SELECT count(*) FROM copy") == 2 {
		bug = errors.New("a row that was deleted lives on in the copy")
	}
	knownbug.Expect(t, bug)
}
