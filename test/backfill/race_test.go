package backfill

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// This is the race between a backfill and live writes. Rows are inserted, deleted, reinserted
// and changed between the snapshot and the scan, and between the scan and the ingest, and each
// time grow old enough to be collected.
func TestTheRace(t *testing.T) {
	c, conn := start(t, 4)
	clients := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes})
	c.eventually("versions to be collected", func() bool { return c.metric("ledgerline_shard_versions_collected_total") > 0 })

	stops := []string{"backfill.scan", "backfill.written", "backfill.verify"}
	for _, point := range stops {
		c.hold(point)
	}
	job := detach(conn)
	for _, point := range stops {
		c.awaitHeld(point)
		clients.AwaitWrites(200)
		c.awaitSafePoint(conn)
		c.release(point)
	}
	c.awaitJob(conn, job, "done")
	c.awaitSafePoint(conn) // the tombstones of the build go now

	holder := c.Nodes[1].Connect()
	holder.Do("BEGIN ISOLATION LEVEL REPEATABLE READ")
	snapshots := []int64{holder.Int("SELECT ledgerline.snapshot()")}
	for range 20 {
		clients.AwaitWrites(10)
		snapshots = append(snapshots, conn.Int("SELECT ledgerline.snapshot()"))
	}
	for _, snapshot := range snapshots {
		traffic.Compare(t, conn, "by_buyer", byBuyer, snapshot)
	}
	holder.Do("COMMIT")
	clients.Stop(conn)
	for _, n := range c.Nodes {
		c.checkReplica(n)
	}
	c.auditLeaks()
}

// Rows are deleted after they were scanned, and their entries arrive once the
// tombstones are old. Only the pin keeps those tombstones, and the side log: without it, the rows
// come back to life in the index, and the hash at the snapshot sees nothing.
func TestPinKeepsTombstones(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		faults  []string
		extra   int64
		garbage int // what each deletion leaves: a row's version and tombstone, and perhaps its entry's tombstone
	}{
		"pinned":                       {},
		"pinned, without a read-ahead": {faults: []string{"catchup.no-read-ahead"}},
		"unpinned":                     {[]string{"shard.no-pin", "catchup.no-read-ahead"}, rows / 2, 2},
		"pinned, without a side log":   {faults: []string{"change.no-side-log"}},
		"unpinned, without a side log": {[]string{"shard.no-pin", "change.no-side-log"}, rows / 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c, conn := start(t, 2, want.faults...)
			c.hold("backfill.between-phases")
			job := detach(conn)
			c.awaitHeld("backfill.between-phases")
			conn.Do("DELETE FROM orders WHERE id % 2 = 0")
			c.awaitSafePoint(conn)
			if want.extra > 0 {
				c.eventually("the tombstones to go", func() bool {
					return c.metric("ledgerline_shard_versions_collected_total") >= want.garbage*len(c.Nodes)*int(want.extra)
				})
			}
			c.release("backfill.between-phases")
			c.awaitJob(conn, job, "done")
			if extra := conn.Int("SELECT extra FROM ledgerline.check_index('by_buyer')"); extra != want.extra {
				t.Errorf("%d extra entries, want %d", extra, want.extra)
			}
		})
	}
}

// Trap: a lagging follower scans a row that was deleted below the snapshot, and
// the hash agrees with it. The follower here is the first choice for a scan,
// and has applied neither the deletion nor the pin.
func TestTrapLaggingFollowerScans(t *testing.T) {
	c, conn := start(t, 3)
	straggler := c.Nodes[2]
	straggler.SetFault("node.cannot-lead", true)
	c.awaitLeaders(conn, fmt.Sprint("leader <> ", straggler.ID))
	straggler.Point("shard.apply").Hold()
	conn.Do("DELETE FROM orders WHERE id % 2 = 0")

	c.hold("backfill.scan")
	c.hold("backfill.between-phases")
	job := detach(conn)
	c.releaseTogether("backfill.scan")
	c.awaitHeld("backfill.between-phases")
	if asked, scanned := straggler.Point("backfill.scan").Hits(), straggler.Point("backfill.scanned").Hits(); asked == 0 || scanned > 0 {
		t.Errorf("the straggler was asked for %d scans, and made %d", asked, scanned)
	}
	straggler.Point("shard.apply").Release()
	c.release("backfill.between-phases")
	c.awaitJob(conn, job, "done")
	c.checkReplica(straggler)
}

// Trap: a slow machine ingests after the job has ended and the tombstones are
// gone. Its files hold entries for rows that no longer exist.
func TestTrapLateIngest(t *testing.T) {
	c, conn := start(t, 1)
	slow := c.Nodes[2] // never the preferred leader of the only shard
	slow.SetFault("node.cannot-lead", true)
	c.awaitLeaders(conn, fmt.Sprint("leader <> ", slow.ID))
	ingest := slow.Point("shard.before-ingest") // past the first look at the pin
	ingest.Hold()
	conn.Do(createIndex)
	ingest.AwaitHeld()
	slow.Point("shard.ingested").AwaitHits(1) // it has fetched the entries, before a peer could collect any

	conn.Do("DELETE FROM orders WHERE id % 2 = 0")
	c.eventually("the slow node to collect both versions of each row and entry", func() bool {
		return slow.Metric("ledgerline_shard_versions_collected_total") >= 4*rows/2
	})
	ingest.Release()
	c.auditLeaks() // which waits for the ingest to end
	c.checkReplica(slow)
}

// The slow replica gets the files from the build after all, and does not fetch the entries.
func TestABuildDoesNotWaitForItsSlowestCopy(t *testing.T) {
	c, conn := start(t, 1, "backfill.patient-copies")
	slow := c.Nodes[2]
	slow.SetFault("node.cannot-lead", true)
	c.awaitLeaders(conn, fmt.Sprint("leader <> ", slow.ID))
	receiving := slow.Point("backfill.copy")
	receiving.Hold()
	c.hold("backfill.ingested")
	job := detach(conn)
	receiving.AwaitHeld()
	c.release("backfill.ingested")
	c.awaitJob(conn, job, "done")
	slow.Point("shard.await-sst-set").AwaitHits(1)
	conn.Do("DELETE FROM orders WHERE id % 2 = 0")

	receiving.Release()
	c.auditLeaks()
	c.checkReplica(slow)
	if fetched := slow.Point("shard.fetch-sst-set").Hits(); fetched > 0 {
		t.Errorf("the replica has fetched the entries %d times", fetched)
	}
}

// Trap: a half-built index on 100/qty, or a key that is too long, fails a
// user's write. It must fail the job, whether the build or the write finds it.
func TestTrapBadRowFailsTheJob(t *testing.T) {
	c, conn := start(t, 4)
	for _, bad := range []struct {
		index, row string
		code       pgerr.Code
	}{
		{"CREATE INDEX bad ON orders ((100 / code))", "(0, 1, 0, 'x')", pgerr.DivisionByZero},
		{"CREATE INDEX bad ON orders (note, code) WITH (route_by = 'code')", "(0, 1, 1, repeat('x', 10000))", pgerr.ProgramLimitExceeded},
	} {
		c.hold("backfill.between-phases")
		built := c.Nodes[1].Connect().Go(bad.index)
		c.awaitHeld("backfill.between-phases")
		conn.Do("INSERT INTO orders VALUES " + bad.row)
		c.release("backfill.between-phases")
		if err := <-built; testcluster.Code(err) != bad.code {
			t.Errorf("%s, with a bad row written meanwhile: %v", bad.index, err)
		}
		conn.Fails(bad.code, bad.index)
		conn.Do("DELETE FROM orders WHERE id = 0")
	}
	c.auditLeaks()
}

func TestCheckIndexCountsExactly(t *testing.T) {
	c, conn := start(t, 4, "spool.spill")
	conn.Do(createIndex)
	conn.Do("CREATE INDEX few ON orders (code) WHERE id <= 100")
	c.setFault("table.skip-indexes", true)
	conn.Do("DELETE FROM orders WHERE id <= 7")
	conn.Do("INSERT INTO orders VALUES (-1, NULL, 1, ''), (-2, 9999, 2, ''), (-3, -5, 3, '')")
	conn.Do("UPDATE orders SET buyer = buyer + 1 WHERE id BETWEEN 201 AND 220")
	conn.Do("UPDATE orders SET note = 'covered' WHERE id BETWEEN 301 AND 400")
	for index, want := range map[string]string{
		"by_buyer":    fmt.Sprintf("%d|%d|%d", rows-7+3, 3+20+100, 7+20+100),
		"few":         fmt.Sprintf("%d|3|7", 100-7+3),
		"orders_pkey": fmt.Sprintf("%d|0|0", rows-7+3),
	} {
		if got := conn.Text("SELECT * FROM ledgerline.check_index($1)", index); got != want {
			t.Errorf("%s: rows|missing|extra = %s, want %s", index, got, want)
		}
	}
	c.auditLeaks()
}

// An entry whose row was deleted below the snapshot is in no backfilled SST. It is a live
// write, and the verification must still see it, even on a shard that gets no SST.
func TestVerificationSeesLiveWrites(t *testing.T) {
	t.Parallel()
	for name, deleted := range map[string]string{"beside an SST": "id = -1", "alone": "true"} {
		t.Run(name, func(t *testing.T) {
			c, conn := start(t, 2, "change.no-side-log") // or no write would come before the snapshot
			c.hold("change.settled")
			job := detach(conn)
			c.awaitHeld("change.settled")
			conn.Do("UPDATE orders SET id = -1 WHERE id = 1")
			c.setFault("table.skip-indexes", true)
			conn.Do("DELETE FROM orders WHERE " + deleted)
			c.setFault("table.skip-indexes", false)
			c.release("change.settled")
			c.awaitJob(conn, job, "failed")
			if cause := conn.Text("SELECT error FROM ledgerline.jobs WHERE id = $1", job); !strings.Contains(cause, "does not match its table") {
				t.Errorf("the job failed with %q", cause)
			}
		})
	}
}

func TestAnEntryCanBeAsLargeAsARow(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Nodes[0].Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, kind int, body text)")
	conn.Do("INSERT INTO t SELECT n, 1, repeat('s', 100) FROM generate_series(1, 20) n")
	conn.Do("INSERT INTO t VALUES (1000, 1, repeat('x', 8 * 1024 * 1024 - 1000))")
	conn.Do("CREATE INDEX covering ON t (kind) INCLUDE (body)")
	if got := conn.Text("SELECT * FROM ledgerline.check_index('covering')"); got != "21|0|0" {
		t.Errorf("the check gives %s", got)
	}
}
