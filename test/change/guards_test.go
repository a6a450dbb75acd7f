package change

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// withAndWithout runs one scenario twice. With the guard nothing may go wrong. Without it,
// something must. The scenario calls unguard at the point from which the guard is to be off,
// in the run without it.
func withAndWithout(t *testing.T, guard string, with, without testcluster.Options, goesWrong func(f *fixture, unguard func()) bool) {
	t.Parallel()
	t.Run("with", func(t *testing.T) {
		if goesWrong(start(t, with), func() {}) {
			t.Error("the guard did not hold")
		}
	})
	t.Run("without", func(t *testing.T) {
		f := start(t, without)
		unguard := func() {
			for _, n := range f.Nodes {
				n.SetFault(guard, true)
			}
		}
		if !goesWrong(f, unguard) {
			t.Error("nothing went wrong, so this scenario does not test the guard")
		}
	})
}

// A node stays on an old version while an index is dropped, and reads through
// it a row that was written afterwards.
func TestGrantGuard(t *testing.T) {
	with := testcluster.Options{Flags: withShortLease}
	without := testcluster.Options{Flags: []string{"--lease", "10m"}} // so that it cannot lapse by chance
	withAndWithout(t, "lease.no-grant-guard", with, without, func(f *fixture, unguard func()) bool {
		reader := f.markRows(f.victim)
		unguard()
		f.victim.SetFault("lease.never-adopt", true)
		f.admin.Do("DROP INDEX by_buyer")
		f.eventually("the writer to lose the index", func() bool {
			return f.admin.Int("SELECT count(*) FROM ledgerline.indexes WHERE name = 'by_buyer'") == 0
		})
		f.admin.Do("INSERT INTO orders VALUES ($1, $1, $1, 'after the drop')", free+markedRows)
		rows, err := count(f.T, reader, countMarked)()
		if testcluster.Code(err) == pgerr.CannotConnectNow {
			return false
		}
		f.must(err)
		return rows != markedRows+1
	})
}

// An insert is delayed until its lease has run out and its table has been truncated,
// and then arrives. No shard has been fenced, so only the deadline keeps it from
// committing after the truncation, into the rows that nobody reads any more.
func TestDeadlineGuard(t *testing.T) {
	options := testcluster.Options{Flags: withShortLease}
	withAndWithout(t, "shard.no-deadline", options, options, func(f *fixture, unguard func()) bool {
		unguard()
		writer, commit := f.victim.Connect(), f.victim.Point("table.commit")
		commit.Hold()
		written := writer.Go(insert, free, free)
		commit.AwaitHeld()
		f.admin.Do("TRUNCATE orders")
		commit.Release()
		if err := <-written; testcluster.Code(err) == pgerr.SerializationFailure {
			return false
		} else if err != nil {
			f.Fatal(err)
		}
		return f.admin.Int("SELECT count(*) FROM orders") != 1
	})
}

// A write that knows nothing of an index arrives after the index is built.
//
// The deadline would stop it too, so that is off in both runs. The fence stands
// alone only when a gateway has given up on a request that is still on its way,
// and released its lease; the model in package change shows that case.
func TestFenceGuard(t *testing.T) {
	options := testcluster.Options{Flags: withShortLease, Faults: []string{"shard.no-deadline"}}
	withAndWithout(t, "shard.no-fence", options, options, func(f *fixture, unguard func()) bool {
		unguard()
		commit := f.victim.Point("table.commit")
		commit.Hold()
		written := f.victim.Connect().Go(insert, free, free)
		commit.AwaitHeld()
		f.admin.Do(createBuyer)
		commit.Release()
		f.must(<-written)
		return f.admin.Int("SELECT missing FROM ledgerline.check_index('by_buyer')") > 0
	})
}
