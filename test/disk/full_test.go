package disk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const touch = "UPDATE orders SET note = 'touched' WHERE id <= 40"

func TestOthersCarryOnWithoutAFullOrHungDisk(t *testing.T) {
	t.Parallel()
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

	for _, point := range []*testcluster.Point{scan, n.Point("backfill.verify")} {
		awaitCode(t, conn, "", touch)
		awaitCode(t, conn, "", check) // the flush that waited has ended
		point.Hold()
		built := n.Connect().Go("CREATE INDEX by_note ON orders (note)")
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

// Once its files are written, a load writes only to the store and the log, and both wait for space.
func TestABuildGivesUpIfTheOnlyDiskFillsDuringItsLoad(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	traffic.Load(conn, rows)
	ingested := n.Point("backfill.ingested")
	ingested.Hold()
	built := n.Connect().Go("CREATE INDEX by_note ON orders (note)")
	ingested.AwaitHeld()
	n.SetFault("disk.full", true)
	ingested.Release()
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

// A build opens its side logs, pins its snapshot and takes its fence through the shards' logs, which wait for space.
func TestABuildGivesUpIfTheLogHasNoSpaceForItsNextStep(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn := n.Connect()
	traffic.Load(conn, 100)
	for _, name := range []string{"change.up.absent", "change.logging", "change.settled"} {
		awaitCode(t, conn, "", touch)
		point := n.Point(name)
		point.Hold()
		built := n.Connect().Go("CREATE INDEX by_note ON orders (note)")
		point.AwaitHeld()
		n.SetFault("disk.full", true)
		point.Release()
		testcluster.Eventually(t, "the build to give up after "+name, func() error {
			if conn.Int("SELECT count(*) FROM ledgerline.jobs WHERE finished_at IS NULL AND error IS NULL") > 0 {
				return errors.New("it has not")
			}
			return nil
		})
		n.SetFault("disk.full", false) // the rollback goes through the log
		if err := <-built; testcluster.Code(err) != pgerr.DiskFull {
			t.Fatalf("after %s, the build ended with %v", name, err)
		}
	}
	awaitCode(t, conn, "", touch)
	conn.Do("CREATE INDEX by_note ON orders (note)")
	if got := conn.Text("SELECT * FROM ledgerline.check_index('by_note')"); got != "100|0|0" {
		t.Errorf("the check says %s", got)
	}
}

func TestACommitOnHungDisksSeesItsTimeout(t *testing.T) {
	c := startLoaded(t, 3)
	awaitLeading(t, c.Node(1), true)
	oneRow, allShards, check := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	check.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT n, 0 FROM generate_series(1, 100) n")
	id := check.Int("SELECT max(t.id) FROM t JOIN ledgerline.shards s ON s.id = ledgerline.shard_of('t', t.id) WHERE leader = 1")
	oneRow.Do("BEGIN; UPDATE t SET n = 1 WHERE id = " + fmt.Sprint(id))
	allShards.Do("BEGIN; INSERT INTO t SELECT n, 2 FROM generate_series(101, 200) n")
	for _, conn := range []*testcluster.Conn{oneRow, allShards} {
		conn.Do("SET statement_timeout = '1s'")
	}
	for _, n := range c.Nodes[1:] {
		n.SetFault("disk.hung", true)
	}
	began := time.Now()
	for _, done := range []<-chan error{oneRow.Go("COMMIT"), allShards.Go("COMMIT")} {
		if err := <-done; err == nil || testcluster.Code(err) == pgerr.InternalError || time.Since(began) > 20*time.Second {
			t.Errorf("a commit gave %v after %v", err, time.Since(began))
		} else {
			t.Log(err)
		}
	}
	for _, n := range c.Nodes[1:] {
		n.SetFault("disk.hung", false)
	}
	testcluster.Eventually(t, "the commit to be whole or absent", func() error {
		rows, err := check.TryRows("SELECT count(*) FROM t WHERE n = 2")
		if err == nil && rows[0] != "0" && rows[0] != "100" {
			t.Fatalf("%s of 100 rows were committed", rows[0])
		}
		return err
	})
}
