package unique

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// The first of two builds has only the last round, as has any in a block.
const addTwoKeys = "ALTER TABLE items ADD CONSTRAINT by_code UNIQUE (code), ADD CONSTRAINT second UNIQUE (id, code)"

// meet commits rows while an insert of their values is prepared, and wants them not to wait. decide lets that insert commit or abort.
func (f *fixture) meet(bothCommit bool) (decide func()) {
	f.Helper()
	first := 1 // which exists
	if bothCommit {
		first = 1000
	}
	undecided := f.others[0].Point("txn.after-prepare")
	undecided.HoldNext()
	slow := f.others[0].Connect().Go("INSERT INTO items SELECT $1::int + 5000 * (n - 1000), n, '' FROM generate_series(1000, 1400) AS n", first)
	undecided.AwaitHeld()
	busy := f.refusals("busy")
	second := f.others[1].Connect().Go("INSERT INTO items SELECT 1000 + n, n, '' FROM generate_series(1001, 1400) AS n")
	f.eventually("the second insert to end", func() bool { return len(second) > 0 })
	f.must(<-second)
	if f.refusals("busy") > busy {
		f.Error("the second insert gave way to the first")
	}
	return func() {
		f.Helper()
		undecided.Release()
		if err := <-slow; bothCommit || testcluster.Code(err) != pgerr.UniqueViolation {
			f.must(err)
		}
	}
}

func (f *fixture) deleteNewRows() { f.admin.Do("DELETE FROM items WHERE id > $1", loadedRows) }

// The job is about to close the gate while the first write is still undecided.
func TestWritesOfOneValueDoNotWaitInTheLastRound(t *testing.T) {
	f := start(t, testcluster.Options{Faults: keepUndecided})
	for _, c := range []struct{ build, want, undo string }{
		{addTwoKeys, "failed", ""},
		{addTwoKeys, "done", "ALTER TABLE items DROP CONSTRAINT by_code, DROP CONSTRAINT second"},
		{"ALTER TABLE items ADD UNIQUE (code), ADD FOREIGN KEY (id) REFERENCES items", "failed", ""},
		{createUnique, "failed", ""},
		{createUnique, "done", ""},
	} {
		id, scanned := f.beginHeld(c.build, "publishing")
		if c.build == createUnique {
			f.lastRound(scanned)
		}
		awaiting := f.owner.Point("change.awaiting-doubted")
		before := awaiting.Hits()
		decide := f.meet(c.want == "failed")
		scanned.Release()
		if c.build == createUnique && !t.Failed() { // the others need new versions first, which wait for the commit's lease
			f.eventually("the job to wait for the first insert", func() bool { return awaiting.Hits() > before })
		}
		decide()
		f.awaitEnd(id, c.want)
		if c.want == "done" {
			f.wantWhole("by_code")
		} else if cause := f.job(id, "error"); !strings.Contains(cause, "could not create unique index") {
			t.Errorf("%s failed with %q", c.build, cause)
		}
		f.admin.Do(c.undo)
		f.deleteNewRows()
	}
}

func TestWritesOfOneValueDoNotWaitForABlocksIndex(t *testing.T) {
	f := start(t, testcluster.Options{Faults: keepUndecided})
	block := f.owner.Connect()
	duplicate := func() {
		block.Do("BEGIN; " + createUnique)
		f.catchUp()
		f.meet(true)()
	}
	for _, next := range []string{"COMMIT", "UPDATE items SET note = 'x' WHERE id < 5"} {
		duplicate()
		block.Fails(pgerr.UniqueViolation, next)
		block.Do("ROLLBACK")
		f.deleteNewRows()
	}

	// The duplicates are gone in time, but one snapshot has them.
	duplicate()
	reader := f.others[1].Connect()
	reader.Do("SET enable_seqscan = off")
	reader.Do("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM items")
	f.deleteNewRows()
	block.Do("COMMIT")
	f.wantWhole("by_code")
	if rows := reader.Rows("SELECT id FROM items WHERE code = 1001"); len(rows) != 2 {
		t.Errorf("the snapshot has the rows %v, want two", rows)
	}
	if plan := strings.Join(reader.Rows("EXPLAIN SELECT id FROM items WHERE code = 1001"), "\n"); strings.Contains(plan, "by_code") {
		t.Errorf("the snapshot reads a unique index that has a duplicate: %s", plan)
	}
}

// The two rows would be one in the table's new copy, and the deletion of either would remove it.
func TestTrapADuplicateThatIsRemovedAgainLosesNoRowUnderANewPrimaryKey(t *testing.T) {
	f := start(t, testcluster.Options{Faults: keepUndecided})
	block := f.owner.Connect()
	block.Do("BEGIN; ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (code)")
	f.catchUp()
	f.overtake(true)
	f.admin.Do("DELETE FROM items WHERE id BETWEEN 2001 AND 2050")
	if err := block.Try("COMMIT"); testcluster.Code(err) != pgerr.SerializationFailure && testcluster.Code(err) != pgerr.UniqueViolation {
		t.Errorf("the commit ended with %v", err)
	}
	if rows := f.admin.Int("SELECT count(*) FROM items"); rows != loadedRows+51 {
		t.Errorf("%d rows are left", rows)
	}
}
