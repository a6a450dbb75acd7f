package disk

import (
	"errors"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const touch = "UPDATE orders SET note = 'touched' WHERE id <= 40"

func TestOthersCarryOnWithoutAFullOrHungDisk(t *testing.T) {
	for _, fault := range []string{"disk.full", "disk.hung"} {
		t.Run(fault, func(t *testing.T) {
			c := startLoaded(t, 3)
			load, faulty := startTraffic(t, c.Nodes...), c.Node(1)
			awaitLeading(t, faulty, true)
			faulty.SetFault(fault, true)
			awaitLeading(t, faulty, false)
			load.AwaitWrites(200)
			faulty.SetFault(fault, false)
			awaitLeading(t, faulty, true)
			load.Stop(faulty.Connect())
		})
	}
}

func TestWithoutAMajorityThatHasFreeSpaceWritesAreRefused(t *testing.T) {
	c := startLoaded(t, 3)
	conn := c.Node(1).Connect()
	for _, full := range [][]*testcluster.Node{c.Nodes[1:], c.Nodes} {
		conn.Do(touch)
		for _, n := range full {
			n.SetFault("disk.full", true)
		}
		// A write that arrived before the leader learned of the full disks would wait for space.
		awaitCode(t, conn, pgerr.DiskFull, "SELECT count(*) FROM orders")
		conn.Fails(pgerr.DiskFull, "INSERT INTO orders VALUES (0, 0, 0, 'refused')")
		conn.Fails(pgerr.DiskFull, "UPDATE orders SET note = 'refused' WHERE id = 1")
		for _, n := range full {
			n.SetFault("disk.full", false)
		}
		awaitCode(t, conn, "", touch)
		if n := conn.Int("SELECT count(*) FROM orders WHERE note = 'refused'"); n != 0 {
			t.Fatalf("%d refused writes were made", n)
		}
	}
}

// Checks and builds read the store's files, and sometimes need free space for a flush. Without any
// they must say so, and not wait for space. A check that needs no flush must succeed.
func TestWorkThatMustFlushFailsOnAFullDisk(t *testing.T) {
	c := startLoaded(t, 1)
	n := c.Node(1)
	conn := n.Connect()
	conn.Do("CREATE INDEX by_buyer ON orders (buyer)")
	fillAt := func(point *testcluster.Point) {
		point.AwaitHeld()
		conn.Do(touch)
		conn.Do("SELECT count(*) FROM orders") // the write is in the memtable now
		n.SetFault("disk.full", true)
		point.Release()
	}

	const check = "SELECT * FROM ledgerline.check_index('by_buyer')"
	scan := n.Point("backfill.scan")
	scan.Hold()
	checked := n.Connect().Go(check)
	fillAt(scan)
	if err := <-checked; err != nil {
		t.Fatalf("without a flush, the check ended with %v", err)
	}
	n.SetFault("disk.full", false)
	awaitCode(t, conn, "", touch)

	n.SetFault("store.flush-scans", true)
	scan.Hold()
	checked = n.Connect().Go(check)
	fillAt(scan)
	if err := <-checked; testcluster.Code(err) != pgerr.DiskFull {
		t.Fatalf("the check ended with %v", err)
	}
	n.SetFault("disk.full", false)

	shards := int(conn.Int("SELECT count(*) FROM ledgerline.shards"))
	for _, point := range []*testcluster.Point{scan, n.Point("backfill.verify")} {
		awaitCode(t, conn, "", touch)
		awaitCode(t, conn, "", check) // the flush that waited has ended
		point.Hold()
		built := n.Connect().Go("CREATE INDEX by_note ON orders (note)")
		// A load that is still logging its ingest would wait for space, as every write to the log does.
		testcluster.Eventually(t, "every shard's load to end", func() error {
			if point != scan && point.Held() < shards {
				return errors.New("some have not")
			}
			return nil
		})
		fillAt(point)
		testcluster.Eventually(t, "the build to give up", func() error {
			if conn.Int("SELECT count(*) FROM ledgerline.jobs WHERE finished_at IS NULL AND error IS NULL") > 0 {
				return errors.New("it has not")
			}
			return nil
		})
		n.SetFault("disk.full", false) // the rollback goes through the log
		if err := <-built; testcluster.Code(err) != pgerr.DiskFull {
			t.Fatalf("the build ended with %v", err)
		}
	}
}
