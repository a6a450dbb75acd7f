package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/storage/disk"
	"ledgerline/internal/tools/testcluster"
)

const (
	diskFailed = "the disk has failed"
	// wideInsert spans many pages of the log, so that later writes share none of most.
	wideInsert = "INSERT INTO notes SELECT -1, string_agg(md5(n::text), '') FROM generate_series(1, 6000) n"
)

// startWithNotes returns a cluster with an empty table.
func startWithNotes(t *testing.T, nodes int) *testcluster.Cluster {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 1, Flags: []string{"--memory", "256MB"}})
	c.Node(1).Connect().Do("CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (0, '')")
	return c
}

// The trap: replay reads the frame whose sync failed from the kernel's cache, and a sync of it succeeds.
func TestTrapWritesAfterAFailedSyncOfTheLogOutlastTheCache(t *testing.T) {
	n := startWithNotes(t, 1).Node(1)
	conn := n.Connect()
	n.SetFault("disk.fail-sync/log", true)
	if conn.Try(wideInsert) == nil {
		t.Fatal("a write was acknowledged though its sync failed")
	}
	n.AwaitExit()
	n.Restart()
	conn = n.Connect()
	for id := range 200 {
		conn.Do("INSERT INTO notes VALUES ($1, '')", id+1)
	}
	n.Kill()
	must(t, disk.EvictCache(n.Dir))
	n.Restart()
	if count := n.Connect().Int("SELECT count(*) FROM notes WHERE id >= 0"); count != 201 {
		t.Errorf("%d of 201 rows are left", count)
	}
}

// The trap: Pebble tries a failed flush again for ever, while the node leads and counts as healthy.
func TestTrapAFailedSyncOfAnyFileStopsTheNode(t *testing.T) {
	t.Parallel()
	for kind, pattern := range map[string]string{"sst": "", "MANIFEST": "store/MANIFEST-??????", "RECEIPTS": "raft/RECEIPTS"} {
		t.Run(kind, func(t *testing.T) {
			c := startWithNotes(t, 4)
			n := c.Node(1)
			if kind == "RECEIPTS" {
				n = c.Node(4) // which has no replica, and so no log that could stand for a receipt
			}
			conn := n.Connect()
			n.SetFault("disk.fail-sync/"+kind, true)
			for id := 1; n.Running() && id <= 100; id++ { // many memtables
				_ = conn.Try("INSERT INTO notes VALUES ($1, repeat('x', 512 * 1024))", id) // the node dies under one
			}
			n.AwaitExit()
			awaitLog(t, n, diskFailed)

			// Whatever the next process has gone by is on the disk.
			n.Restart()
			n.Kill()
			read := func() (all []byte) {
				paths, _ := filepath.Glob(filepath.Join(n.Dir, pattern))
				for _, path := range paths {
					data, _ := os.ReadFile(path) // a table that failed is never used, so its pattern names no file
					all = append(all, data...)
				}
				return all
			}
			cached := read()
			must(t, disk.EvictCache(n.Dir))
			if !bytes.Equal(cached, read()) {
				t.Errorf("part of %s was only in the cache", pattern)
			}
			n.Restart()
			n.Connect().Int("SELECT id FROM notes WHERE id = 0")
		})
	}
}
