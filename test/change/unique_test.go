package change

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// Rows with one code are spread over the shards by their ids, and meet only in
// the index. Three pairs are tried, in case one should share a shard.
func TestFarDuplicate(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 12})
	load := f.strictTraffic()
	f.admin.Do(insert, free, free)
	for attempt := 1; attempt <= 3; attempt++ {
		other := free + int64(attempt)
		f.admin.Do(insert, other, free)
		failure := f.victim.Connect().Fails(pgerr.UniqueViolation, createCode)
		want := fmt.Sprintf("Key (code)=(%d) is duplicated. It is in the rows (id)=(%d) and (id)=(%d).", free, free, other)
		f.want("the detail", failure.Detail, want)

		id := f.admin.Int("SELECT max(id) FROM ledgerline.jobs")
		f.awaitEnd(id, "failed")
		rows := f.admin.Rows("SELECT * FROM ledgerline.duplicates($1)", id)
		if want := []string{fmt.Sprint(free, "|", free), fmt.Sprint(free, "|", other)}; !slices.Equal(rows, want) {
			t.Errorf("duplicates are %v, want %v", rows, want)
		}
		f.wantNoTrace("by_code")
		f.eventually("its keys to go, whatever the retention", func() bool { return f.removals() == attempt })
		f.admin.Do(insert, other+100, free) // nothing objects to a third
		f.admin.Do("DELETE FROM orders WHERE id > $1", free)
	}
	f.wantNoLeak()
	f.admin.Do(createCode)
	traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
	load.Stop(f.admin)
}

// A duplicate is written at each moment of a build. It is never refused, and it always fails
// the build, unless it is taken back in time. Those before "caught-up" are the trap in which a
// write duplicates an entry that is not stored yet.
func TestTrapDuplicateAtEveryMoment(t *testing.T) {
	f := start(t, testcluster.Options{})
	load := f.strictTraffic()
	writer := f.victim.Connect()
	writer.Do(insert, free, free)
	for _, moment := range []string{"pinned", "built", "up.delete-only", "up.write-only", "fenced", "caught-up", "up.backfilled", "publishing"} {
		for _, takenBack := range []bool{false, true} {
			t.Logf("at %s, taken back: %v", moment, takenBack)
			point := f.holdAnywhere("change." + moment)
			id := f.detach(f.bystander, createCode)
			point.AwaitHeld()
			writer.Do(insert, free+1, free)
			if !takenBack {
				point.Release()
				f.awaitEnd(id, "failed")
			}
			f.want("rows with the code", writer.Int("SELECT count(*) FROM orders WHERE code = $1", free), int64(2))
			writer.Do("DELETE FROM orders WHERE id = $1", free+1)
			if takenBack {
				point.Release()
				f.awaitEnd(id, "done")
				writer.Fails(pgerr.UniqueViolation, insert, free+1, free)
				f.admin.Do("DROP INDEX by_code")
			}
		}
	}
	load.Stop(f.admin)
}

// A duplicate that objects just after publication gets 23505, though
// its node had not heard that the index exists for good.
func TestLastMomentDuplicateLosesTheRace(t *testing.T) {
	f := start(t, testcluster.Options{})
	publishing, objecting := f.hold("change.publishing"), f.victim.Point("table.objecting")
	id := f.detach(f.bystander, createCode)
	publishing.AwaitHeld()
	objecting.Hold()
	written := f.victim.Connect().Go(insert, free, 1)
	objecting.AwaitHeld()
	finishing := f.hold("change.up.readable")
	publishing.Release()
	finishing.AwaitHeld()
	objecting.Release()
	f.want("the write's error", testcluster.Code(<-written), pgerr.UniqueViolation)
	finishing.Release()
	f.awaitEnd(id, "done")
	traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
}

// An index that is being rolled back must let duplicates in, like any other
// that was never published. One that is being dropped refuses them until delete-only.
func TestUniquenessOnTheWayDown(t *testing.T) {
	f := start(t, testcluster.Options{})
	writer := f.victim.Connect()
	f.admin.Do(createCode)
	before := version(f.victim)
	writeOnly, deleteOnly := f.hold("change.down.write-only"), f.hold("change.down.delete-only")
	id := f.detach(f.bystander, "DROP INDEX by_code")
	writeOnly.AwaitHeld()
	f.awaitVersion(f.victim, before+1)
	writer.Fails(pgerr.UniqueViolation, insert, free, 1)
	writeOnly.Release()
	deleteOnly.AwaitHeld()
	f.awaitVersion(f.victim, before+2)
	writer.Do(insert, free, 1)
	deleteOnly.Release()
	f.awaitEnd(id, "done")

	rollback := f.hold("change.down.backfilled")
	id = f.detach(f.bystander, createCode)
	rollback.AwaitHeld()
	writer.Do(insert, free+1, 2)
	rollback.Release()
	f.awaitEnd(id, "failed")
}

// Codes pass from row to row, in the traffic one statement after another, and here within a
// transaction. No two rows ever have the same code, so nothing may fail.
func TestMovingValues(t *testing.T) {
	f := start(t, testcluster.Options{})
	load, mover := f.strictTraffic(), f.victim.Connect()
	const ring = 8
	for i := range int64(ring) {
		mover.Do("INSERT INTO orders VALUES ($1, 0, NULL, 'test')", free+i)
	}
	for build, holder := 0, int64(0); build < 5; build++ {
		built := f.admin.Go(createCode)
		for len(built) == 0 {
			mover.Do("BEGIN")
			mover.Do("UPDATE orders SET code = NULL WHERE id = $1", free+holder)
			holder = (holder + 1) % ring
			mover.Do("UPDATE orders SET code = $2 WHERE id = $1", free+holder, free)
			mover.Do("COMMIT")
		}
		f.must(<-built)
		traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
		f.admin.Do("DROP INDEX by_code")
	}
	load.Stop(f.admin)
}

// The trap: two rows with one value take different locks, and both commit.
func TestTrapTwoRowsRaceForOneValue(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do(createCode)
	var writers []*testcluster.Conn
	for _, n := range f.Nodes {
		writers = append(writers, n.Connect())
	}
	for round := range int64(100) {
		var results []<-chan error
		for i, c := range writers {
			results = append(results, c.Go(insert, free+round*10+int64(i), free+round))
		}
		var codes []string
		for _, result := range results {
			codes = append(codes, string(testcluster.Code(<-result)))
		}
		slices.Sort(codes)
		f.want("the outcomes", strings.Join(codes, ","), ",23505,23505")
	}
}

// The trap: a write is accepted before the index is complete, stays prepared, and commits
// above the scan for duplicates. The write and the build must not both succeed.
//
// A gateway prepares the shards that it leads last, and is held before those. So
// each value is written through every node: two of the three do not lead the
// value's entry, which is then checked early. The third checks it once the index is complete.
func TestTrapPreparedDuplicateOutlastsTheIngest(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease, Shards: 12})
	var others []string // rows for every node
	for i := range int64(30) {
		others = append(others, fmt.Sprintf("(%d, 0, %d, 'test')", free+i, free+i))
	}
	for attempt := range 2 * len(f.Nodes) {
		gateway, taken := f.Nodes[attempt%len(f.Nodes)], 1+attempt/len(f.Nodes)
		fenced, prepared := f.hold("change.fenced"), gateway.Point("txn.between-prepares")
		id := f.detach(f.bystander, createCode)
		fenced.AwaitHeld()
		prepared.HoldNext()
		written := gateway.Connect().Go(fmt.Sprintf("INSERT INTO orders VALUES %s, (%d, 0, %d, 'test')", strings.Join(others, ","), free+100, taken))
		prepared.AwaitHeld()
		backfilled := f.hold("change.up.backfilled")
		fenced.Release()
		backfilled.AwaitHeld()
		backfilled.Release()
		f.eventually("the job to wait for the write, or get past it", func() bool {
			return strings.Contains(f.job(id, "waiting_for"), "earlier commits") || f.job(id, "finished_at") != ""
		})
		prepared.Release()
		if err := <-written; err == nil {
			f.awaitEnd(id, "failed")
			f.admin.Do("DELETE FROM orders WHERE id >= $1", free)
		} else {
			f.want("the write's error", testcluster.Code(err), pgerr.UniqueViolation)
			f.awaitEnd(id, "done")
			f.admin.Do("DROP INDEX by_code")
		}
	}
}

// A duplicate that waits in an open transaction has not been committed, so the
// build succeeds. The transaction then meets the index when it commits.
func TestUncommittedDuplicateMeetsTheIndexAtCommit(t *testing.T) {
	f := start(t, testcluster.Options{})
	writer := f.victim.Connect()
	writer.Do("BEGIN")
	writer.Do(insert, free, 1)
	f.admin.Do(createCode)
	writer.Fails(pgerr.UniqueViolation, "COMMIT")
	traffic.CheckIndex(t, f.admin, "by_code", traffic.ByCode)
}
