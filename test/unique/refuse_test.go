package unique

import (
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The rows take 36 of the 64 MB that a transaction may write, and so do their entries.
func TestIndexThatIsNotReadableDoesNotLowerTheSizeLimit(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 1, Flags: []string{"--memory", "2GB"}})
	const (
		create = "CREATE INDEX covering ON items (code) INCLUDE (note)"
		large  = "INSERT INTO items SELECT n, n, repeat('x', 100000) FROM generate_series($1::int, $1::int + 359) AS n"
	)
	id, job := f.beginHeld(create, "built")
	f.admin.Do(large, 1000)
	job.Release()
	f.awaitEnd(id, "done")
	f.wantWhole("covering")
	f.admin.Fails(pgerr.ProgramLimitExceeded, large, 2000)

	id, job = f.beginHeld("DROP INDEX covering", "down.write-only")
	f.admin.Do(large, 2000)
	job.Release()
	f.awaitEnd(id, "done")
}

// The rows are small, but their entries would not fit in any commit.
func TestWriteTooLargeForANewIndexFailsNeitherTheBuildNorTheWrite(t *testing.T) {
	f := start(t, testcluster.Options{Flags: []string{"--memory", "2GB"}})
	id, job := f.beginHeld("CREATE INDEX padded ON items (repeat(note, 2000))", "publishing")
	f.admin.Do("INSERT INTO items SELECT n, n, 'x' FROM generate_series(1000, 70000) AS n")
	if f.total("ledgerline_table_objections_total") == 0 {
		t.Fatal("the write has not left out its entries")
	}
	job.Release()
	f.awaitEnd(id, "done")
	f.wantWhole("padded")
}

// A row that the index cannot hold fails the build if it commits, and only then.
func TestOnlyACommittedRowFailsABuild(t *testing.T) {
	f := start(t, testcluster.Options{})
	for _, point := range []string{"pinned", "built", "up.delete-only", "fenced", "publishing"} {
		id, job := f.beginHeld(createRatio, point)
		f.admin.Fails(pgerr.UniqueViolation, insert, 1, 0)
		job.Release()
		f.awaitEnd(id, "done")
		f.wantWhole("by_ratio")
		f.admin.Do("DROP INDEX by_ratio")

		id, job = f.beginHeld(createRatio, point)
		f.admin.Do(insert, 1000, 0)
		job.Release()
		f.awaitEnd(id, "failed")
		f.admin.Do("DELETE FROM items WHERE id = 1000")
	}
}

// Writers keep offering rows that the index cannot hold, all of which the primary key refuses.
// So there is nearly always an objection prepared at the build gate: a write's record that it
// would fail the build if it commits.
func TestBuildEndsAmidObjectionsThatNeverCommit(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 12})
	id, job := f.beginHeld(createRatio, "publishing")
	var stop atomic.Bool
	var tries atomic.Int64
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop.Store(true)
	for i := range 48 {
		c := f.Nodes[i%len(f.Nodes)].Connect()
		writers.Go(func() {
			for ; !stop.Load(); tries.Add(1) {
				if err := c.Try(insert, 1+i, 0); err == nil {
					t.Error("a second row with one key was accepted")
				}
			}
		})
	}
	f.eventually("the writers to get going", func() bool { return tries.Load() > 500 })
	job.Release()
	f.awaitEnd(id, "done")
}

// Each of these writes objects, and is refused by the primary key. The later ones
// come before the earlier have ended, which could go on for ever. So the job must
// not wait for any that come after it.
func TestObjectionsThatNeverCommitCannotKeepTheGateOpen(t *testing.T) {
	f := start(t, testcluster.Options{Shards: 12, Faults: keepUndecided})
	id, job := f.beginHeld(createRatio, "locking-gate")
	published := func() bool { return f.job(id, "index_state") == "readable" }
	// The shard of its row refuses a write, so it takes two rows to be sure that one is prepared at the gate.
	far := f.admin.Int("SELECT min(id) FROM items WHERE ledgerline.shard_of('items', id) <> ledgerline.shard_of('items', 1)")
	var written []<-chan error
	object := func(n *testcluster.Node) *testcluster.Point {
		undecided := n.Point("txn.after-prepare")
		for i, row := range []int64{1, far} {
			undecided.HoldNext()
			written = append(written, n.Connect().Go(insert, row, 0))
			f.eventually("a write to be held", func() bool { return undecided.Held() > i })
		}
		return undecided
	}
	earlier := object(f.others[0])
	job.Release()
	f.eventually("the job to lock the gate", func() bool { return f.total("ledgerline_shard_locks") > 0 })
	later := object(f.others[1])
	if published() {
		t.Fatal("the job did not wait for a prepared objection")
	}
	earlier.Release()
	f.eventually("publication", published)
	later.Release()
	for _, result := range written {
		if <-result == nil {
			t.Error("a second row with one key was accepted")
		}
	}
	f.awaitEnd(id, "done")
}

// Once its gate is closed an index may refuse writes, so it must become readable
// even if its owner dies, and its job is paused and cancelled.
func TestIndexThatHasRefusedAWriteBecomesReadable(t *testing.T) {
	f := start(t, testcluster.Options{})
	id, _ := f.beginHeld(createUnique, "closed")
	f.admin.Fails(pgerr.UniqueViolation, insert, 1000, 1)
	f.admin.Do("SELECT ledgerline.pause_job($1)", id)
	cancelled := f.others[1].Connect().Go("SELECT ledgerline.cancel_job($1)", id)
	f.owner.Kill()
	if err := <-cancelled; err == nil {
		t.Error("the job was cancelled")
	}
	f.awaitEnd(id, "done")
	f.wantWhole("by_code")
}

// A unique index that is being dropped refuses duplicates while some node may
// still read it. A pause must not keep it in that state.
func TestPausedDropRefusesNoWrite(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do(createUnique)
	id, writeOnly := f.beginHeld("DROP INDEX by_code", "down.write-only")
	f.admin.Do("SELECT ledgerline.pause_job($1)", id)
	writeOnly.Release()
	f.eventually("the index to be delete-only", func() bool { return f.job(id, "index_state") == "delete-only" })
	f.admin.Do(insert, 1000, 1)
	f.admin.Do("SELECT ledgerline.resume_job($1)", id)
	f.awaitEnd(id, "done")
}
