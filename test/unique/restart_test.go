package unique

import (
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// overtakeWith commits a statement that gives row 1 the code 1001, while an insert of that code is prepared. The insert then aborts.
func (f *fixture) overtakeWith(statement string) {
	undecided := f.others[0].Point("txn.after-prepare")
	undecided.HoldNext()
	slow := f.others[0].Connect().Go("INSERT INTO items SELECT 100 + 5000 * (n - 1000), n, '' FROM generate_series(1000, 1050) AS n")
	undecided.AwaitHeld()
	second := f.others[1].Connect().Go(statement)
	f.eventually("the second write to end", func() bool { return len(second) > 0 })
	undecided.Release()
	f.must(<-second)
	if err := <-slow; testcluster.Code(err) != pgerr.UniqueViolation {
		f.Fatalf("the insert of an existing key got %v", err)
	}
}

// A write that leaves out its entries also leaves the old ones of its rows. Those are no duplicates.
func TestAStaleEntryDoesNotFailABuild(t *testing.T) {
	f := start(t, testcluster.Options{})
	id, scanned := f.beginHeld(createUnique, "publishing")
	f.lastRound(scanned)
	watch := f.owner.Point("change.watching-gate")
	watch.Hold()
	watch.AwaitHeld()
	f.overtakeWith("UPDATE items SET code = 1000 + id WHERE id <= 50")
	f.admin.Do(insert, 2000, 1)
	scanned.Release()
	f.awaitEnd(id, "done")
	watch.Release()
	f.wantWhole("by_code")
}

// The rows' parents are missing only in the index that a write has left its entries out of.
func TestAMissingEntryDoesNotFailAForeignKey(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do("ALTER TABLE items ADD parent int")
	scanning := f.owner.Point("change.scanning-keys")
	scanning.Hold()
	altered := f.others[1].Connect().Go("ALTER TABLE items ADD CONSTRAINT by_code UNIQUE (code), ADD FOREIGN KEY (parent) REFERENCES items (code)")
	scanning.AwaitHeld()
	f.catchUp()
	f.overtake(false)
	f.admin.Do("UPDATE items SET parent = 1001 WHERE id = 60")
	scanning.Release()
	f.must(<-altered)
	f.wantWhole("by_code")
}

func TestACancelledAlterTableDoesNotStartAgain(t *testing.T) {
	f := start(t, testcluster.Options{})
	scanned := f.owner.Point("change.publishing")
	scanned.Hold()
	altered := f.others[1].Connect().Go("ALTER TABLE items ADD UNIQUE (code), ADD UNIQUE (id, code)")
	scanned.AwaitHeld()
	f.catchUp()
	id := f.admin.Int("SELECT max(id) FROM ledgerline.jobs")
	f.overtake(false)
	if f.total("ledgerline_table_objections_total") > 0 { // or else the shards have recovered the first insert's outcome
		f.eventually("the job to notice", func() bool { return f.job(id, "error") != "" })
	}
	f.admin.Do("SELECT ledgerline.cancel_job($1)", id)
	scanned.Release()
	if err := <-altered; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Errorf("the cancelled statement got %v", err)
	}
}

// A write leaves out its entries when the statement has nearly ended. The second try must build and validate everything again.
func TestADetachedAlterTableDoesAllItsWorkAgain(t *testing.T) {
	t.Parallel()
	const (
		withKey     = "ADD CONSTRAINT by_code UNIQUE (code), ADD FOREIGN KEY (parent) REFERENCES items (code)"
		withRewrite = "ALTER note TYPE int USING length(note), ADD serial serial, ADD CONSTRAINT by_code UNIQUE (code), ADD UNIQUE (id, code)"
	)
	for name, c := range map[string]struct {
		commands, point string
		parent          int
		want            string
	}{
		"a foreign key": {withKey, "scanning-keys", 1001, "done"},
		"an orphan":     {withKey, "keys-scanned", 9999, "failed"},
		"a rewrite":     {withRewrite, "publishing", 1001, "done"},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, testcluster.Options{})
			f.admin.Do("ALTER TABLE items ADD parent int")
			id, held := f.beginHeld("ALTER TABLE items "+c.commands, c.point)
			for c.point == "publishing" && f.job(id, "index_name") != "by_code" {
				closing := f.owner.Point("change.closing")
				closing.Hold()
				held.Release()
				closing.AwaitHeld()
				held.Hold()
				closing.Release()
				held.AwaitHeld()
			}
			f.catchUp()
			f.overtake(false)
			f.admin.Do("UPDATE items SET parent = $1 WHERE id = 60", c.parent)
			held.Release()
			f.awaitEnd(id, c.want)
			if rows := f.admin.Int("SELECT count(*) FROM items"); rows != loadedRows+50 {
				t.Errorf("there are %d rows", rows)
			}
			if c.want == "failed" {
				if cause := f.job(id, "error"); !strings.Contains(cause, "foreign key") {
					t.Errorf("the job failed with %q", cause)
				}
				return
			}
			f.wantWhole("by_code")
			f.admin.Fails(pgerr.UniqueViolation, "INSERT INTO items (id, code) VALUES (3000, 1001)")
			if c.commands == withKey {
				f.admin.Fails(pgerr.ForeignKeyViolation, "DELETE FROM items WHERE code = 1001")
			} else if numbered := f.admin.Int("SELECT count(DISTINCT serial) FROM items"); numbered != loadedRows+50 {
				t.Errorf("%d rows have a number of their own", numbered)
			}
			f.eventually("the pins to end", func() bool { return f.total("ledgerline_shard_pins") == 0 })
		})
	}
}

// The owner's look at the gates of the first try is held up until the second is under way.
func TestALateReportFromAnOldGateDoesNotFailAnAlterTable(t *testing.T) {
	f := start(t, testcluster.Options{})
	id, scanned := f.beginHeld("ALTER TABLE items ADD CONSTRAINT by_code UNIQUE (code), ADD UNIQUE (id, code)", "publishing")
	watch, rollingBack := f.owner.Point("change.watching-gate"), f.owner.Point("change.down.backfilled")
	watch.Hold()
	watch.AwaitHeld()
	f.overtake(false)
	if f.total("ledgerline_table_objections_total") > 0 { // or else the shards have recovered the first insert's outcome
		rollingBack.Hold()
		scanned.Release()
		rollingBack.AwaitHeld()
		scanned.Hold()
		rollingBack.Release()
		scanned.AwaitHeld()
	}
	looks := watch.Hits()
	watch.Release()
	f.eventually("the report", func() bool { return watch.Hits() > looks || f.job(id, "error") != "" })
	if cause := f.job(id, "error"); cause != "" {
		t.Errorf("the second try failed with %q", cause)
	}
	scanned.Release()
	f.awaitEnd(id, "done")
	f.wantWhole("by_code")
}
