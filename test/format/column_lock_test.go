package format

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A node of format 6 knows of no lock on a column, so until the upgrade has ended a block locks the whole table.
func TestABlockThatDropsAColumnKeepsEveryNodesWritersOutDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Release: testcluster.FormatSix, Flags: []string{"--lease", "1m"}})
	c.Node(1).Upgrade()
	c.Node(1).Restart()
	c.Node(1).AwaitServing()
	upgraded, old := c.Node(1).Connect(), c.Node(2).Connect()
	old.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")

	upgraded.Do("BEGIN; ALTER TABLE t DROP v")
	old.Fails(pgerr.LockNotAvailable, "SET LOCAL lock_timeout = 10; UPDATE t SET v = 2")
	upgraded.Do("ROLLBACK; BEGIN; UPDATE t SET v = 3")
	if locks := old.Int("SELECT count(*) FROM pg_locks WHERE locktype = 'relation' AND mode = 'RowExclusiveLock'"); locks != 1 {
		t.Errorf("the old node sees %d locks of the new node's write", locks)
	}
}
