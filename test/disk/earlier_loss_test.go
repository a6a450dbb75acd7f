package disk

import (
	"slices"
	"testing"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// The binary of 2f7de1f neither reads a build's receipt nor deletes it, and a switch of 32c6bd69 stands in for that.
// The shard has lost elections too, so its log is still behind the receipt when the present binary opens it.
func TestKnownBugALossThatAnEarlierReleaseAcceptedMustBeAcceptedAgain(t *testing.T) {
	t.Parallel()
	const count = "SELECT count(*) FROM orders"
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: "32c6bd69", Faults: []string{"version.four"}}).Node(1)
	n.Connect().Do("CREATE TABLE orders (id int PRIMARY KEY, buyer int)")
	before := n.CopyDisk()
	for range 3 {
		n.Restart()
		awaitCode(t, n.Connect(), "", count)
	}
	n.Connect().Do("CREATE INDEX by_buyer ON orders (buyer)")
	n.Kill()
	restoreShards(t, n, before)
	argv := n.Argv
	n.Argv = slices.Concat([]string{"/usr/bin/env", fault.Variable + "=version.four,replica.no-voter-record"}, argv, []string{"--trust-disk"})
	n.Restart()
	awaitCode(t, n.Connect(), "", count)
	awaitText(t, n, "every secondary index needs a REINDEX")

	n.Kill()
	n.Argv = argv
	n.Upgrade()
	n.Restart()
	knownbug.Expect(t, n.Connect().Try(count))
	awaitText(t, n, "a shard has acknowledged writes that this replica lacks")

	n.Argv = append(n.Argv, "--trust-disk")
	n.Restart()
	awaitCode(t, n.Connect(), "", count)
}
