package change

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

const longPause = 40 * time.Second

// A node is paused after it has checked its lease and before its commit has
// left. An index is built meanwhile. The write must not commit as it was derived.
func TestSleeperWriter(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.tolerantTraffic(f.owner, f.bystander)
	paused := f.victim.Connect()
	f.victim.Point("txn.before-prepare").PauseNode()
	written := paused.Go(insert, free, free)
	f.victim.AwaitPaused()
	wake := time.After(longPause)

	f.doOnceServing(createBuyer)
	<-wake
	f.victim.Resume()
	err := <-written
	f.awaitServing()
	switch rows := f.admin.Int("SELECT count(*) FROM orders WHERE id = $1", free); {
	case err == nil && rows == 1 && f.victim.Point("table.commit").Hits() > 1: // derived again
	case testcluster.Code(err) == pgerr.CannotConnectNow && rows == 0:
	case testcluster.Code(err) == pgerr.CompletionUnknown && rows == 0:
	default:
		t.Errorf("the paused node's write gave %v and left %d rows", err, rows)
	}
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
	load.Stop(f.admin)
}

// count runs a query for one number in the background.
func count(t *testing.T, c *testcluster.Conn, query string) (result func() (int64, error)) {
	var n int64
	done := make(chan error, 1)
	go func() { done <- c.QueryRow(t.Context(), query).Scan(&n) }()
	return func() (int64, error) {
		err := <-done
		return n, err
	}
}

// markRows adds rows that the traffic leaves alone, and returns a connection
// that counts them through the index by_buyer, which it makes.
func (f *fixture) markRows(through *testcluster.Node) *testcluster.Conn {
	f.Helper()
	for i := range int64(markedRows) {
		f.admin.Do("INSERT INTO orders VALUES ($1, $2, $1, 'marked')", free+i, traffic.Buyers+i)
	}
	f.admin.Do(createBuyer)
	c := through.Connect()
	c.Do("SET enable_seqscan = off")
	if plan := strings.Join(c.Rows("EXPLAIN "+countMarked), "\n"); !strings.Contains(plan, "using by_buyer") {
		f.Fatalf("the plan does not use the index:\n%s", plan)
	}
	return c
}

const markedRows = 20

var countMarked = fmt.Sprintf("SELECT count(*) FROM orders WHERE buyer >= %d", traffic.Buyers)

// The trap: a reader plans on an index and is paused; the index is dropped and
// its keys are removed. The reader may fail, but must not return a part of the rows.
func TestSleeperReader(t *testing.T) { readAfterSleeping(t, fixSnapshot) }

const fixSnapshot = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders WHERE id = 1"

// Outside a block, the query has yet to confirm its snapshot. So it may also run again, and return all the rows.
func TestSleeperReaderOutsideABlock(t *testing.T) { readAfterSleeping(t, "") }

// So may a block's query at READ COMMITTED.
func TestSleeperReaderAtReadCommitted(t *testing.T) { readAfterSleeping(t, "BEGIN") }

func readAfterSleeping(t *testing.T, begin string) {
	inBlock := begin != ""
	f := start(t, testcluster.Options{Flags: append(withShortLease, "--retention", "1s")})
	paused := f.markRows(f.victim)
	if inBlock {
		paused.Do(begin)
	}
	load := f.tolerantTraffic(f.owner, f.bystander)
	f.victim.Point("table.scan").PauseNode()
	result := count(t, paused, countMarked)
	f.victim.AwaitPaused()

	f.doOnceServing("DROP INDEX by_buyer")
	f.eventually("the keys to go", func() bool {
		return f.removals()+int(f.bystander.Metric("ledgerline_change_removed_indexes_total")) > 0
	})
	f.victim.Resume()
	rows, err := result()
	ranAgain := begin != fixSnapshot && err == nil && rows == markedRows
	if code := testcluster.Code(err); !ranAgain && code != pgerr.SnapshotTooOld && code != pgerr.CannotConnectNow {
		t.Errorf("the paused node read %d rows of a removed index, with error %v", rows, err)
	}
	f.awaitServing()
	if inBlock {
		paused.Do("ROLLBACK")
	}
	f.want("rows once it has woken", paused.Int(countMarked), int64(markedRows))
	load.Stop(f.admin)
}

// A node's lease is what keeps its snapshots. A statement that has lost both is worth another try, which 72000 would deny.
func TestAStatementThatLosesItsSnapshotWithItsLeaseMayBeRetried(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 1, Flags: append(withShortLease, "--retention", "1s")})
	const query = "SELECT count(*) FROM orders WHERE random() >= 0" // volatile, so its snapshot is settled at once
	reader := f.victim.Connect()
	f.victim.Point("table.statement").PauseNode()
	result := count(t, reader, query)
	f.victim.AwaitPaused()

	var later []string
	testcluster.Eventually(t, "a later snapshot", func() (err error) {
		later, err = f.admin.TryRows("SELECT pg_export_snapshot()")
		return err
	})
	f.eventually("the safe point to pass it", func() bool {
		defer f.admin.Do("ROLLBACK")
		return testcluster.Code(f.admin.Try("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+later[0]+"'")) == pgerr.SnapshotTooOld
	})
	collected := f.bystander.Point("shard.collected")
	collected.AwaitHits(collected.Hits() + 2)
	f.victim.Resume()
	if rows, err := result(); testcluster.Code(err) != pgerr.CannotConnectNow && (err != nil || rows != loadedRows) {
		t.Errorf("the paused node read %d rows, with error %v", rows, err)
	}
	f.awaitServing()
	f.want("rows at the next try", reader.Int(query), int64(loadedRows))
}

func TestABlockThatLosesItsSnapshotBetweenStatementsMayBeRetried(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 1, Flags: append(withShortLease, "--retention", "1s")})
	blocks := map[string]*testcluster.Conn{}
	for _, next := range []string{"SELECT count(*) FROM orders", "FETCH ALL c", "COMMIT"} {
		blocks[next] = f.victim.Connect()
		blocks[next].Do("BEGIN ISOLATION LEVEL REPEATABLE READ; DECLARE c CURSOR WITH HOLD FOR SELECT * FROM orders")
	}
	f.victim.Pause()
	var later []string
	testcluster.Eventually(t, "a later snapshot", func() (err error) {
		later, err = f.admin.TryRows("SELECT pg_export_snapshot()")
		return err
	})
	f.eventually("the safe point to pass it", func() bool {
		defer f.admin.Do("ROLLBACK")
		return testcluster.Code(f.admin.Try("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '"+later[0]+"'")) == pgerr.SnapshotTooOld
	})
	collected := f.bystander.Point("shard.collected")
	collected.AwaitHits(collected.Hits() + 2)
	f.victim.Resume()
	f.awaitServing()
	for next, block := range blocks {
		block.Fails(pgerr.CannotConnectNow, next)
		block.Do("ROLLBACK")
		f.want("rows at the next try", block.Int("SELECT count(*) FROM orders"), int64(loadedRows))
	}
}

// The trap: a range deletion cuts a scan short. A slow reader on a healthy node
// does not delay the drop, but keeps the keys until it has finished.
func TestTrapDroppedKeysOutlastTheirReaders(t *testing.T) {
	f := start(t, testcluster.Options{Flags: []string{"--retention", "1s"}})
	reader := f.markRows(f.victim)
	scan := f.victim.Point("table.scan")
	scan.Hold()
	result := count(t, reader, countMarked)
	scan.AwaitHeld()
	f.admin.Do("DROP INDEX by_buyer")
	time.Sleep(6 * time.Second) // the retention, a renewal and a dropped-index GC, with time to spare
	f.want("indexes removed under a reader", f.removals(), 0)
	scan.Release()
	rows, err := result()
	f.must(err)
	f.want("rows", rows, int64(markedRows))
	f.eventually("the keys to go", func() bool { return f.removals() == 1 })
}

// A straggler is waited for by name, and for one lease only. Then it refuses
// to serve, until it comes back by itself.
func TestStraggler(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		t.Run(map[bool]string{true: "paused", false: "alive"}[paused], func(t *testing.T) {
			f := start(t, testcluster.Options{})
			load := f.tolerantTraffic(f.Nodes...)
			straggler, queued := f.victim.Connect(), f.hold("change.queued")
			id := f.detach(f.bystander, createCode)
			if paused {
				f.victim.Pause()
			} else {
				f.victim.SetFault("lease.never-adopt", true)
			}
			began := time.Now()
			queued.Release()
			f.want("leases of the straggler that were waited for", len(f.leasesWaitedFor(id, f.victim)), 1)
			t.Logf("the build took %v, with leases of 10s", time.Since(began))
			f.awaitEnd(id, "done")

			if paused {
				f.victim.Resume()
			} else {
				straggler.Fails(pgerr.CannotConnectNow, "SELECT * FROM orders WHERE id = 1")
				straggler.Fails(pgerr.CannotConnectNow, insert, free, free)
				f.want("ready without a lease", f.victim.Ready(), false)
				f.eventually("it to lead no shard", func() bool {
					return f.admin.Int("SELECT count(*) FROM ledgerline.shards WHERE leader = $1", f.victim.ID) == 0
				})
				f.victim.SetFault("lease.never-adopt", false)
			}
			f.awaitServing()
			traffic.CheckIndex(t, straggler, "by_code", traffic.ByCode)
			load.Stop(f.admin)
		})
	}
}

// leasesWaitedFor follows a job to its end, and returns the versions of a node's
// leases that waiting_for has named.
func (f *fixture) leasesWaitedFor(id int64, n *testcluster.Node) map[string]bool {
	named, versions := regexp.MustCompile(fmt.Sprintf(`node %d: its lease on schema version (\d+)`, n.ID)), map[string]bool{}
	f.eventually("the job to end", func() bool {
		if match := named.FindStringSubmatch(f.job(id, "waiting_for")); match != nil {
			versions[match[1]] = true
		}
		return f.job(id, "finished_at") != ""
	})
	return versions
}

// With every watch silent, renewals and rereading alone must move a change on.
func TestLostNotificationsOnlyCostTime(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease, Faults: []string{"catalog.deaf", "lease.deaf-tracker", "change.deaf-owner"}})
	f.admin.Do(createBuyer)
	traffic.CheckIndex(t, f.victim.Connect(), "by_buyer", traffic.ByBuyer)
}

// A node that is slow to hear of versions must not show a job in one state, and
// then its index in an earlier one.
func TestAnIndexIsNeverBehindItsJob(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	f.bystander.SetFault("catalog.deaf", true)
	states := []string{"delete-only", "write-only"}
	var points []*testcluster.Point
	for _, state := range states {
		points = append(points, f.hold("change.up."+state))
	}
	id := f.detach(f.owner, createBuyer)
	for i, state := range states {
		points[i].AwaitHeld()
		f.want("in ledgerline.jobs", f.job(id, "index_state"), state)
		f.want("in ledgerline.indexes", f.admin.Text("SELECT state FROM ledgerline.indexes WHERE name = 'by_buyer'"), state)
		points[i].Release()
	}
	f.awaitEnd(id, "done")
}

// A transaction stays open across two changes and several lease periods. Had it
// delayed them, they would wait for ever, since it goes on only after them.
func TestLongOpenTransaction(t *testing.T) {
	f := start(t, testcluster.Options{Faults: withoutElections, Flags: append(withShortLease, "--retention", "1s")})
	f.admin.Do(createCode)
	load := f.tolerantTraffic(f.Nodes...)
	var open []*testcluster.Conn
	for i, level := range []pgx.TxIsoLevel{pgx.ReadCommitted, pgx.RepeatableRead, pgx.Serializable} {
		id, c := free+10*int64(i), f.Nodes[i].Connect()
		f.admin.Do(insert, id, id)
		c.Do("BEGIN ISOLATION LEVEL " + string(level))
		c.Do("UPDATE orders SET buyer = 7 WHERE id = $1", id)
		c.Do(insert, id+1, id+1)
		open = append(open, c)
	}
	const byBuyer = "SELECT count(*), sum(id) FROM orders WHERE buyer >= 0"
	before := open[1].Text(byBuyer)

	f.admin.Do(createBuyer)
	f.admin.Do("DROP INDEX by_code")
	time.Sleep(3 * shortLease)

	open[1].Do("SET LOCAL enable_seqscan = off") // but the index is newer than its snapshot
	f.want("the old snapshot's rows", open[1].Text(byBuyer), before)
	for i, c := range open {
		c.Do(insert, free+10*int64(i)+2, free+10*int64(i)+2)
		f.want("the end of the transaction", c.Do("COMMIT").String(), "COMMIT")
	}
	f.want("rows committed", f.admin.Int("SELECT count(*) FROM orders WHERE id >= $1", free), int64(9))
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
	load.Stop(f.admin)
}

// A transaction is prepared everywhere, and so committed, but its gateway dies
// before any shard has been told. The backfill must find its rows.
func TestBuildWaitsForAbandonedPrepares(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	writer := f.victim.Connect()
	writer.Do("BEGIN")
	for i := range int64(markedRows) {
		writer.Do(insert, free+i, free+i)
	}
	f.victim.Point("txn.after-prepare").KillNode()
	writer.Go("COMMIT")
	f.victim.AwaitExit()
	f.doOnceServing(createBuyer)
	f.want("rows", f.admin.Int("SELECT count(*) FROM orders WHERE id >= $1", free), int64(markedRows))
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
}
