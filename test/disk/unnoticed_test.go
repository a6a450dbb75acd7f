package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// loseABuild stops a lone node, whose shard has gone back to just before the build of by_buyer. Its catalog has not.
func loseABuild(t *testing.T, faults ...string) *testcluster.Node {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: append(faults, "replica.keep-epoch")}).Node(1)
	conn := n.Connect()
	conn.Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	conn.Do("INSERT INTO orders SELECT n, n FROM generate_series(1, 1000) n")
	before := n.CopyDisk()
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	n.Kill()
	etcd, aside := filepath.Join(n.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")
	must(t, os.Rename(etcd, aside))
	n.RestoreDisk(before)
	must(t, os.RemoveAll(etcd))
	must(t, os.Rename(aside, etcd))
	return n
}

// missesRows returns an error if a query by buyer does not find a row that the table has.
func missesRows(t *testing.T, conn *testcluster.Conn) error {
	awaitCode(t, conn, "", "SELECT count(*) FROM orders")
	conn.Do("SET enable_seqscan = off")
	if got, want := conn.Int("SELECT count(*) FROM orders WHERE buyer = 7"), conn.Int("SELECT count(*) FROM orders WHERE id = 7"); got != want {
		return fmt.Errorf("found %d rows by their buyer, and %d by their id", got, want)
	}
	return nil
}

func TestKnownBugAnIndexStaysInUseAfterALossThatNobodyNotices(t *testing.T) {
	n := loseABuild(t)
	n.Restart()
	knownbug.Expect(t, missesRows(t, n.Connect()))
}

// The catalog of format version 2 has no count of losses.
func TestKnownBugAnIndexOfTheOldestFormatStaysInUseAfterAnAcceptedLoss(t *testing.T) {
	n := loseABuild(t, "version.oldest")
	knownbug.Expect(t, missesRows(t, acceptALostEnd(t, n)))
}
