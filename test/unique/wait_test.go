package unique

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/table/gate"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// One insert is prepared on every shard, and its outcome is held back. Another of
// the same value must commit meanwhile, as it would beside a plain index.
func TestWriteDoesNotWaitForAPreparedWriteOfItsValue(t *testing.T) {
	f := start(t, testcluster.Options{})
	for _, point := range []string{"pinned", "fenced", "up.backfilled", "publishing"} {
		id, job := f.beginHeld(createUnique, point)
		undecided := f.others[0].Point("txn.after-prepare")
		undecided.HoldNext()
		first := f.others[0].Connect().Go("INSERT INTO items SELECT n, n, '' FROM generate_series(1000, 1050) AS n")
		undecided.AwaitHeld()
		f.others[1].Connect().Do(insert, 2000, 1000)
		if busy := f.refusals("busy"); busy > 0 {
			t.Fatalf("at %s, the second insert gave way to the first %d times", point, busy)
		}
		undecided.Release()
		f.must(<-first)
		job.Release()
		f.awaitEnd(id, "failed")
		f.admin.Do("DELETE FROM items WHERE id > $1", loadedRows)
	}
}

// The job cannot close the gate while an objection is prepared. It must not make
// other writes that object wait with it.
func TestWriteDoesNotWaitWhileTheJobWaitsForAnObjection(t *testing.T) {
	f := start(t, testcluster.Options{Faults: keepUndecided})
	id, job := f.beginHeld(createRatio, "publishing")
	undecided := f.others[0].Point("txn.after-prepare")
	undecided.HoldNext()
	first := f.others[0].Connect().Go("INSERT INTO items SELECT n, 0, '' FROM generate_series(1000, 1050) AS n")
	undecided.AwaitHeld()
	job.Release()
	f.eventually("the job to reach the gate", func() bool { return strings.Contains(f.job(id, "waiting_for"), "object") })
	f.others[1].Connect().Do(insert, 2000, 0)
	if locked := f.refusals("locked"); locked > 0 {
		t.Errorf("the second insert found the gate locked %d times", locked)
	}
	undecided.Release()
	f.must(<-first)
	f.awaitEnd(id, "failed")
}

// A transaction block that has written a value holds no lock on it in an index that is being built.
func TestWriteDoesNotWaitForAnOpenTransactionWithItsValue(t *testing.T) {
	f := start(t, testcluster.Options{})
	id, job := f.beginHeld(createUnique, "publishing")
	open := f.others[0].Connect()
	open.Do("BEGIN")
	open.Do(insert, 1000, 1000)
	f.others[1].Connect().Do(insert, 2000, 1000)
	open.Do("ROLLBACK")
	job.Release()
	f.awaitEnd(id, "done")
}

// Every insert is a duplicate. Until the backfill ends none is checked. After that each
// gateway has one attempt refused, and then knows that the round is lost.
func TestWritersStopPayingForAnIndexFullOfDuplicates(t *testing.T) {
	f := start(t, testcluster.Options{})
	for point, allowed := range map[string]int{"built": 0, "caught-up": 0, "publishing": len(f.Nodes)} {
		id, job := f.beginHeld(createUnique, point)
		before := f.refusals("duplicate")
		for i, n := range f.Nodes {
			c := n.Connect()
			for row := range 50 {
				c.Do(insert, 1000+100*i+row, 1+row%3)
			}
		}
		if repeated := f.refusals("duplicate") - before; repeated != allowed {
			t.Errorf("at %s, %d attempts had to be repeated, want %d", point, repeated, allowed)
		}
		job.Release()
		f.awaitEnd(id, "failed")
		f.admin.Do("DELETE FROM items WHERE id > $1", loadedRows)
	}
}

// One shard's search for duplicates is held up. The others' findings must take the
// index away meanwhile. The job then ends with the whole list, or when it is cancelled.
func TestFirstDuplicateRollsBackWhileTheSearchGoesOn(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do("INSERT INTO items SELECT 1000 + id, code, '' FROM items")
	for _, cancel := range []bool{false, true} {
		var slow []*testcluster.Point
		for _, n := range f.Nodes {
			slow = append(slow, n.Point("backfill.duplicates"))
			slow[len(slow)-1].Hold()
		}
		id := f.begin(createUnique)
		var reached []*testcluster.Point
		f.eventually("two nodes to search", func() bool {
			reached = slices.DeleteFunc(slices.Clone(slow), func(p *testcluster.Point) bool { return p.Held() == 0 })
			return len(reached) >= 2
		})
		reached[0].Release()
		f.eventually("the rollback", func() bool { return f.job(id, "index_state") == "absent" })
		if cancel {
			f.admin.Do("SELECT ledgerline.cancel_job($1)", id)
			f.awaitEnd(id, "failed")
		}
		for _, p := range slow {
			p.Release()
		}
		f.awaitEnd(id, "failed")
		if listed := f.admin.Int("SELECT count(*) FROM ledgerline.duplicates($1)", id); listed == 0 || (listed < 2*loadedRows) != cancel {
			t.Errorf("cancelled: %v, but %d of the %d rows are listed", cancel, listed, 2*loadedRows)
		}
	}
}

// Each time that the job has found no duplicate, one is made and taken back, so no
// scan ever sees one. The job must end all the same.
func TestPublishingEndsThoughWritesKeepMakingDuplicates(t *testing.T) {
	f := start(t, testcluster.Options{})
	scanned := f.owner.Point("change.publishing")
	next := f.owner.Point("change.closing")
	scanned.Hold()
	id := f.begin(createUnique)
	for rounds := 0; ; rounds++ {
		f.eventually("a clean scan or the end", func() bool { return scanned.Held() > 0 || f.ended(id) })
		if f.ended(id) {
			break
		}
		if rounds > gate.LastRound {
			t.Fatalf("the job is in round %d", rounds)
		}
		f.catchUp()
		f.admin.Do(insert, 1000, 1)
		f.admin.Do("DELETE FROM items WHERE id = 1000")
		next.Hold()
		scanned.Release()
		f.eventually("the gate or the end", func() bool { return next.Held() > 0 || f.ended(id) })
		scanned.Hold()
		next.Release()
	}
	f.awaitEnd(id, "failed")
	if rows := f.admin.Rows("SELECT * FROM ledgerline.duplicates($1)", id); len(rows) != 2 || rows[0] != "1|1" || rows[1] != "1|1000" {
		t.Errorf("the duplicates are %v", rows)
	}
}

// In each round a write meets a prepared write of its value, which then aborts. No two
// committed rows ever share a value, so the index must be published, in the last round at the
// latest.
func TestPublishingSucceedsThoughWritesKeepMeeting(t *testing.T) {
	f := start(t, testcluster.Options{Faults: keepUndecided})
	id, scanned := f.beginHeld(createUnique, "publishing")
	next := f.owner.Point("change.closing")
	for round := range gate.LastRound {
		scanned.AwaitHeld()
		f.catchUp()
		// The shard of row 1, which exists, refuses the first insert. The others prepare it.
		undecided := f.others[0].Point("txn.after-prepare")
		undecided.HoldNext()
		doomed := f.others[0].Connect().Go("INSERT INTO items SELECT 1 + 5000 * (n - 1000), n + 100 * $1::int, '' FROM generate_series(1000, 1050) AS n", round)
		undecided.AwaitHeld()
		f.others[1].Connect().Do("INSERT INTO items SELECT n, n, '' FROM generate_series(1000 + 100 * $1::int, 1050 + 100 * $1::int) AS n", round)
		undecided.Release()
		if code := testcluster.Code(<-doomed); code != pgerr.UniqueViolation {
			t.Fatalf("the insert of an existing key got %q", code)
		}
		next.Hold()
		scanned.Release()
		next.AwaitHeld()
		scanned.Hold()
		next.Release()
	}
	scanned.AwaitHeld()
	scanned.Release()
	f.awaitEnd(id, "done")
	f.wantWhole("by_code")
}

// lastRound takes a unique build, which is held at the end of its first scan, to the end of its last.
func (f *fixture) lastRound(scanned *testcluster.Point) {
	next := f.owner.Point("change.closing")
	for range gate.LastRound {
		scanned.AwaitHeld()
		f.catchUp()
		f.admin.Do(insert, 999, 1)
		f.admin.Do("DELETE FROM items WHERE id = 999")
		next.Hold()
		scanned.Release()
		next.AwaitHeld()
		scanned.Hold()
		next.Release()
	}
	scanned.AwaitHeld()
	f.catchUp()
}

// asIfSealed makes a write wait for another of its value throughout the last round, and so overtake it.
var asIfSealed = []string{"table.no-doubts"}

// overtake commits a row while an insert of its value is prepared, and stays undecided. Then it lets that one commit or abort.
func (f *fixture) overtake(bothCommit bool) {
	first := 1 // which exists
	if bothCommit {
		first = 1000
	}
	undecided := f.others[0].Point("txn.after-prepare")
	undecided.HoldNext()
	slow := f.others[0].Connect().Go("INSERT INTO items SELECT $1::int + 5000 * (n - 1000), n, '' FROM generate_series(1000, 1050) AS n", first)
	undecided.AwaitHeld()
	second := f.others[1].Connect().Go("INSERT INTO items SELECT 1000 + n, n, '' FROM generate_series(1001, 1050) AS n")
	f.eventually("the second insert to end", func() bool { return len(second) > 0 })
	undecided.Release()
	f.must(<-second)
	if err := <-slow; bothCommit || testcluster.Code(err) != pgerr.UniqueViolation {
		f.must(err)
	}
}

func TestInTheLastRoundAWriteOvertakesACommitThatIsStuck(t *testing.T) {
	t.Parallel()
	for want, bothCommit := range map[string]bool{"done": false, "failed": true} {
		t.Run(want, func(t *testing.T) {
			f := start(t, testcluster.Options{Faults: asIfSealed})
			id, scanned := f.beginHeld(createUnique, "publishing")
			f.lastRound(scanned)
			f.overtake(bothCommit)
			scanned.Release()
			f.awaitEnd(id, want)
			if !bothCommit {
				f.wantWhole("by_code")
			} else if cause := f.job(id, "error"); !strings.Contains(cause, "could not create unique index") {
				t.Errorf("the build failed with %q", cause)
			}
			f.eventually("the pins to end", func() bool { return f.total("ledgerline_shard_pins") == 0 })
		})
	}
}

func TestAnAlterTableStartsAgainWhenAWriteHasOvertakenAnother(t *testing.T) {
	f := start(t, testcluster.Options{Faults: asIfSealed})
	scanned := f.owner.Point("change.publishing")
	scanned.Hold()
	altered := f.others[1].Connect().Go("ALTER TABLE items ADD CONSTRAINT by_code UNIQUE (code), ADD UNIQUE (id, code)")
	scanned.AwaitHeld()
	f.catchUp()
	f.overtake(false)
	scanned.Release()
	f.must(<-altered)
	f.wantWhole("by_code")
}

func TestADetachedAlterTableStartsAgain(t *testing.T) {
	f := start(t, testcluster.Options{Faults: asIfSealed})
	id, scanned := f.beginHeld("ALTER TABLE items ADD UNIQUE (code), ADD UNIQUE (id, code)", "publishing")
	f.overtake(false)
	scanned.Release()
	f.awaitEnd(id, "done")
	if cause := f.job(id, "error"); cause != "" {
		t.Error(cause)
	}
	f.wantWhole("items_code_key")
	f.wantWhole("items_id_code_key")
}

// Between the sealing of a gate and its closing, a write waits for a prepared one of its value.
func TestKnownBugWritesOfOneValueWaitAtASealedGate(t *testing.T) {
	f := start(t, testcluster.Options{Faults: keepUndecided})
	id, job := f.beginHeld(addTwoKeys, "locking-gate")
	undecided := f.others[0].Point("txn.after-prepare")
	undecided.HoldNext()
	first := f.others[0].Connect().Go("INSERT INTO items SELECT n, n, '' FROM generate_series(1000, 1050) AS n")
	undecided.AwaitHeld()
	second := f.others[1].Connect().Go(insert, 2000, 1000)
	f.eventually("the second insert to end or give way", func() bool { return len(second) > 0 || f.refusals("busy") > 0 })
	var bug error
	if f.refusals("busy") > 0 {
		bug = errors.New("the second insert gave way to the first")
	}
	undecided.Release()
	f.must(<-first)
	f.must(<-second)
	job.Release()
	f.awaitEnd(id, "failed")
	knownbug.Expect(t, bug)
}
