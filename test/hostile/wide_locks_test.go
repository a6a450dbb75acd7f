package hostile

import (
	"fmt"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Locked rows may pass the quota for wide rows. A row of an ordinary size must still have room beyond that.
func TestIdleCursorsOnLockedWideRowsLeaveRoomForAnOrdinaryRow(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "256MiB"}}).Node(1)
	reader := node.Connect()
	reader.Do("CREATE TABLE w (id int PRIMARY KEY, body text); INSERT INTO w VALUES (-1, repeat('x', 200000))")
	const cursors = 14 // which take the quota and nearly 8 MB more
	for id := range cursors {
		testcluster.Eventually(t, "room for a row", func() error {
			return reader.Try("INSERT INTO w VALUES ($1, repeat('x', 3000000)) ON CONFLICT DO NOTHING", id)
		})
	}
	for id := range cursors {
		node.Connect().Do(fmt.Sprintf("BEGIN; DECLARE c CURSOR FOR SELECT id FROM w WHERE id = %d FOR UPDATE; FETCH 1 FROM c", id))
	}
	reader.Do("SELECT body FROM w WHERE id = -1")
}
