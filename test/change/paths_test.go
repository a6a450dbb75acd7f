package change

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

// writePaths has one statement for each way in which a row can be written. The
// row is the highest of its table, if that has any.
var writePaths = []struct{ before, write, want string }{
	{"", "INSERT INTO %s VALUES (1, 20)", "20"},
	{"(1, 10)", "INSERT INTO %s SELECT k + 1, 20 FROM %[1]s", "10 20"},
	{"(1, 10)", "UPDATE %s SET v = 20 WHERE k = 1", "20"}, // run at the shard while v has no index
	{"(1, 10)", "UPDATE %s SET v = 20 WHERE v = 10", "20"},
	{"(1, 10)", "UPDATE %s SET k = 2, v = 20 WHERE k = 1", "20"},
	{"(1, 10)", "DELETE FROM %s WHERE k = 1", ""},
	{"(1, 10)", "INSERT INTO %s VALUES (1, 20) ON CONFLICT (k) DO UPDATE SET v = excluded.v", "20"},
	{"(1, 10)", "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE %s SET v = 20; INSERT INTO %[1]s VALUES (2, 30); COMMIT", "20 30"},
}

// A write of each kind is held at a step of its commit while its table gets an
// index. Its node stays alive, so the build either waits for the write, or ends
// first and has it derived again. Either way the index must have it.
func TestEveryWritePathHeldAcrossABuild(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	for _, point := range []string{"table.statement", "txn.before-prepare"} {
		held := f.victim.Point(point)
		var tables []string
		var writes []<-chan error
		for i, path := range writePaths {
			table := fmt.Sprintf("%s_%d", point[:strings.Index(point, ".")], i)
			f.admin.Do(fmt.Sprintf("CREATE TABLE %s (k int PRIMARY KEY, v int)", table))
			tables = append(tables, table)
			if path.before != "" {
				f.admin.Do(fmt.Sprintf("INSERT INTO %s VALUES %s", table, path.before))
			}
		}
		held.Hold()
		for i, path := range writePaths {
			writes = append(writes, f.victim.Connect().Go(fmt.Sprintf(path.write, tables[i])))
		}
		f.eventually("every write to be held", func() bool { return held.Held() == len(writes) })
		var jobs []int64
		for _, table := range tables {
			jobs = append(jobs, f.detach(f.bystander, fmt.Sprintf("CREATE UNIQUE INDEX %s_v ON %[1]s (v)", table)))
		}
		for _, job := range jobs { // a held commit keeps its lease, but that runs out
			f.awaitEnd(job, "done")
		}
		held.Release()
		for i, table := range tables {
			f.must(<-writes[i])
			f.wantIndexed(table, writePaths[i].want)
		}
	}
}

// wantIndexed checks the values of v in a table, and its index on them.
func (f *fixture) wantIndexed(table, want string) {
	f.Helper()
	query := fmt.Sprintf("SELECT v FROM %s WHERE v >= 0 ORDER BY v", table)
	f.want(table, strings.Join(f.admin.Rows(query), " "), want)
	traffic.CheckIndex(f, f.admin, table+"_v", query)
}

// A COPY is planned, and has sent some of its rows, before a unique index is
// made. The rest come afterwards.
func TestCopyUnderWayMeetsANewIndex(t *testing.T) {
	f := start(t, testcluster.Options{})
	for table, test := range map[string]struct {
		batchRows  int
		rest, want string
		code       pgerr.Code
	}{
		"whole":             {0, "3\t30\n", "10 20 30", ""},
		"batched":           {1, "3\t30\n", "10 20 30", ""},
		"whole_duplicate":   {0, "3\t10\n", "", pgerr.UniqueViolation},
		"batched_duplicate": {1, "3\t10\n", "10 20", pgerr.UniqueViolation},
	} {
		f.admin.Do(fmt.Sprintf("CREATE TABLE %s (k int PRIMARY KEY, v int)", table))
		c := f.victim.Connect()
		c.Do(fmt.Sprint("SET ledgerline.copy_batch_rows = ", test.batchRows))
		statements := f.victim.Point("table.statement")
		started := statements.Hits() + 1 + 2*test.batchRows

		data, client := io.Pipe()
		copied := make(chan error, 1)
		go func() {
			_, err := c.PgConn().CopyFrom(t.Context(), data, fmt.Sprintf("COPY %s FROM STDIN", table))
			copied <- err
		}()
		fmt.Fprint(client, "1\t10\n2\t20\n")
		statements.AwaitHits(started)
		f.admin.Do(fmt.Sprintf("CREATE UNIQUE INDEX %s_v ON %[1]s (v)", table))
		fmt.Fprint(client, test.rest)
		client.Close()
		f.want(table, testcluster.Code(<-copied), test.code)
		f.wantIndexed(table, test.want)
	}
}

// A TRUNCATE fails the commit of a COPY's first batch. The batch is written again,
// although the client cannot send its rows twice.
func TestBatchedCopyRetriesABatchWhoseCommitFails(t *testing.T) {
	f := start(t, testcluster.Options{Flags: withShortLease})
	f.admin.Do("CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX t_v ON t (v)")
	c := f.victim.Connect()
	c.Do("SET ledgerline.copy_batch_rows = 2")
	held := f.victim.Point("txn.before-prepare")
	held.Hold()
	copied := make(chan error, 1)
	go func() {
		tag, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t10\n2\t20\n3\t30\n4\t40\n5\t50\n"), "COPY t FROM STDIN")
		if err == nil && tag.RowsAffected() != 5 {
			err = fmt.Errorf("the tag is %q", tag)
		}
		copied <- err
	}()
	f.eventually("the commit to be held", func() bool { return held.Held() == 1 })
	f.bystander.Connect().Do("ALTER TABLE t ADD fee int; ALTER TABLE t ALTER fee SET DEFAULT 1") // which the held rows lack
	held.Release()
	f.must(<-copied)
	f.wantIndexed("t", "10 20 30 40 50")
	f.wantRows("SELECT sum(fee) FROM t", "5")
}

// Statements are prepared, and run, before an index exists. Their plans are run
// again in every state of it, on the way up and down.
func TestPreparedStatementsFollowEveryState(t *testing.T) {
	f := start(t, testcluster.Options{})
	f.admin.Do("CREATE TABLE t (k int PRIMARY KEY, v int)")
	c := f.victim.Connect()
	c.Do(`SET enable_seqscan = off;
		PREPARE add (int) AS INSERT INTO t VALUES ($1, 0);
		PREPARE change (int) AS UPDATE t SET v = k WHERE k = $1;
		PREPARE remove (int) AS DELETE FROM t WHERE k = $1;
		PREPARE find (int) AS SELECT count(*) FROM t WHERE v = $1`)
	k := 0
	use := func(when string) {
		k += 2
		for _, statement := range []string{fmt.Sprint("add(", k), fmt.Sprint("add(", k+1), fmt.Sprint("change(", k), fmt.Sprint("remove(", k-1)} {
			c.Do("EXECUTE " + statement + ")")
		}
		f.want("new rows "+when, c.Int(fmt.Sprintf("EXECUTE find(%d)", k)), int64(1))
		f.want("old rows "+when, c.Int("EXECUTE find(0)"), int64(1))
	}
	through := func(statement string, points []string) {
		var held []*testcluster.Point
		for _, point := range points {
			held = append(held, f.hold("change."+point))
		}
		id := f.detach(f.bystander, statement)
		for i, point := range held {
			point.AwaitHeld()
			f.awaitVersion(f.victim, version(f.owner))
			use("at " + points[i])
			point.Release()
		}
		f.awaitEnd(id, "done")
		use("after " + statement)
	}
	use("at first")
	through("CREATE INDEX t_v ON t (v)", []string{"up.absent", "pinned", "built", "up.delete-only", "up.write-only", "fenced", "caught-up", "up.backfilled"})
	traffic.CheckIndex(t, f.admin, "t_v", "SELECT v, k FROM t WHERE v >= 0")
	through("DROP INDEX t_v", dropPoints)
}

// Every row is locked, and some are changed but not committed, for the whole of a build.
func TestBuildIgnoresLocks(t *testing.T) {
	f := start(t, testcluster.Options{Faults: withoutElections})
	c := f.victim.Connect()
	c.Do("BEGIN; SELECT id FROM orders FOR UPDATE; UPDATE orders SET buyer = buyer + 1 WHERE id % 3 = 0")
	f.admin.Do(createBuyer)
	f.want("with the locks held", f.admin.Text("SELECT * FROM ledgerline.check_index('by_buyer')"), fmt.Sprint(loadedRows, "|0|0"))
	c.Do("COMMIT")
	traffic.CheckIndex(t, f.admin, "by_buyer", traffic.ByBuyer)
}
