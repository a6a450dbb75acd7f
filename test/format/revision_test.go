package format

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// For 'aab' this is 'aa' in version 3, and empty since version 4. For 'b' it is empty in both.
const group = "substring(s from '(a*)+b')"

func startPrevious(t *testing.T, nodes int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Nodes: nodes, Faults: []string{"version.previous"}})
}

// leavePrevious restarts a node of startPrevious as the present binary.
func leavePrevious(n *testcluster.Node) {
	<-n.Signal(syscall.SIGTERM)
	n.Argv = slices.Concat([]string{must(exec.LookPath("env")), fault.Variable + "="}, n.Argv)
	n.Restart()
}

func awaitNewest(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	for _, n := range c.Nodes {
		testcluster.Eventually(t, "the version to rise", func() error {
			if got := version(n); got != int64(wire.Newest) {
				return fmt.Errorf("node %d has %d", n.ID, got)
			}
			return nil
		})
	}
}

func TestAnIndexOnAPatternAgreesWithItsTableThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	c := startPrevious(t, 3)
	// insist repeats a statement that may meet a restarted node's leftovers, and does no harm twice.
	insist := func(n *testcluster.Node, statement string) {
		t.Helper()
		conn := n.Connect()
		testcluster.Eventually(t, statement, func() error { return conn.Try(statement) })
	}
	rows := 0
	// expect adds a row through each node, and checks on each that all rows have a value, and whether an index finds them.
	expect := func(when, value string, indexed bool) {
		t.Helper()
		for _, n := range c.Nodes {
			rows++
			insist(n, fmt.Sprintf("INSERT INTO t VALUES (%d, 'aab') ON CONFLICT DO NOTHING", rows))
		}
		for _, n := range c.Nodes {
			conn := n.Connect()
			conn.Do("SET enable_seqscan = off")
			for query, wantsIndex := range map[string]bool{
				"SELECT count(*) FROM t WHERE " + group + " = '" + value + "'":                    indexed,
				"SELECT count(*) FROM t WHERE substring(s || '' from '(a*)+b') = '" + value + "'": false,
				"SELECT count(*) FROM t WHERE substring(s from '(.)$') = 'b'":                     true,
			} {
				if got := conn.Int(query); got != int64(rows) {
					t.Errorf("%s, on node %d, %s gives %d, want %d", when, n.ID, query, got, rows)
				}
				if plan := fmt.Sprint(conn.Rows("EXPLAIN " + query)); strings.Contains(plan, "Index Cond") != wantsIndex {
					t.Errorf("%s, on node %d, %s has the plan %s", when, n.ID, query, plan)
				}
			}
		}
	}
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, s text)")
	conn.Do("CREATE INDEX by_group ON t (" + group + ")")
	conn.Do("CREATE INDEX by_last ON t (substring(s from '(.)$'))")
	expect("before the upgrade", "aa", true)

	leavePrevious(c.Node(1))
	leavePrevious(c.Node(2))
	insist(c.Node(1), "CREATE INDEX IF NOT EXISTS by_group_too ON t ("+group+")")
	expect("during the upgrade", "aa", true)

	leavePrevious(c.Node(3))
	awaitNewest(t, c)
	expect("after the upgrade", "", false)
	conn = c.Node(1).Connect()
	for _, index := range []string{"by_group", "by_group_too"} {
		if got := conn.Int("SELECT sum(missing + extra)::int FROM ledgerline.check_index('" + index + "')"); got != 0 {
			t.Errorf("%s has %d wrong entries", index, got)
		}
	}
	conn.Do("REINDEX INDEX by_group")
	expect("after REINDEX", "", true)
}

func TestFunctionsThatReturnRowsChangeWithTheVersionToo(t *testing.T) {
	t.Parallel()
	c := startPrevious(t, 1)
	const query = `SELECT m, (SELECT count(*) FROM regexp_split_to_table('baab', 'a{02}')) FROM regexp_matches('aab', '(a*)+b') m`
	if got := c.Node(1).Connect().Text(query); got != "{aa}|1" {
		t.Errorf("version 3 gives %s", got)
	}
	leavePrevious(c.Node(1))
	awaitNewest(t, c)
	if got := c.Node(1).Connect().Text(query); got != `{""}|2` {
		t.Errorf("version 4 gives %s", got)
	}
}

// The index goes on refusing what it refused before. It has 'aab' under another value than 'b' would get.
func TestAnOlderUniqueIndexAdmitsNoDuplicateOfACorrectedValue(t *testing.T) {
	t.Parallel()
	c := startPrevious(t, 1)
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (s text)")
	conn.Do("CREATE UNIQUE INDEX by_group ON t (" + group + ")")
	conn.Do("INSERT INTO t VALUES ('aab')")
	leavePrevious(c.Node(1))
	awaitNewest(t, c)

	conn = c.Node(1).Connect()
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES ('aab')")
	conn.Do("INSERT INTO t VALUES ('aab') ON CONFLICT (" + group + ") DO NOTHING")
	conn.Fails(pgerr.NotInPrerequisiteState, "INSERT INTO t VALUES ('b')")
	conn.Do("REINDEX INDEX by_group")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES ('b')")
}

func TestAnIndexOnDatePartAgreesWithItsTableThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Faults: []string{"version.four"}})
	rows := 0
	// expect adds a row through each node, and checks on each that all rows have an epoch, and whether an index finds them.
	expect := func(when, epoch string, indexed bool) {
		t.Helper()
		for _, n := range c.Nodes {
			rows++
			conn, insert := n.Connect(), fmt.Sprintf("INSERT INTO t VALUES (%d, '1 year 5 mons 20.37 secs') ON CONFLICT DO NOTHING", rows)
			testcluster.Eventually(t, insert, func() error { return conn.Try(insert) })
		}
		for _, n := range c.Nodes {
			conn := n.Connect()
			conn.Do("SET enable_seqscan = off")
			for condition, wantsIndex := range map[string]bool{"date_part('epoch', d) = " + epoch: indexed, "date_part('month', d) = 5": true} {
				query := "SELECT count(*) FROM t WHERE " + condition
				if got := conn.Int(query); got != int64(rows) {
					t.Errorf("%s, on node %d, %s gives %d, want %d", when, n.ID, query, got, rows)
				}
				if plan := fmt.Sprint(conn.Rows("EXPLAIN " + query)); strings.Contains(plan, "Index Cond") != wantsIndex {
					t.Errorf("%s, on node %d, %s has the plan %s", when, n.ID, query, plan)
				}
			}
		}
		if got := c.Node(1).Connect().Int("SELECT sum(missing + extra)::int FROM ledgerline.check_index('by_epoch')"); got != 0 {
			t.Errorf("%s, the index has %d wrong entries", when, got)
		}
	}
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, d interval)")
	conn.Do("CREATE INDEX by_epoch ON t (date_part('epoch', d))")
	conn.Do("CREATE INDEX by_month ON t (date_part('month', d))")
	expect("before the upgrade", "44517620.37", true)

	leavePrevious(c.Node(1))
	conn = c.Node(1).Connect()
	testcluster.Eventually(t, "a REINDEX", func() error { return conn.Try("REINDEX INDEX by_epoch") })
	expect("during the upgrade", "44517620.37", true)

	leavePrevious(c.Node(2))
	leavePrevious(c.Node(3))
	awaitNewest(t, c)
	expect("after the upgrade", "44517620.370000005", false)
	c.Node(1).Connect().Do("REINDEX INDEX by_epoch")
	expect("after REINDEX", "44517620.370000005", true)
}

func TestOlderConstraintsRefuseOnlyWhatTheCorrectedValuesPutInDoubt(t *testing.T) {
	t.Parallel()
	c := startPrevious(t, 1)
	conn := c.Node(1).Connect()
	for _, table := range []string{"clean", "misplaced"} {
		conn.Do("CREATE TABLE " + table + " (id int PRIMARY KEY, s text, n int)")
		conn.Do("CREATE UNIQUE INDEX ON " + table + " (" + group + ", length(s))")
	}
	conn.Do("INSERT INTO clean VALUES (1, 'b'); INSERT INTO misplaced VALUES (1, 'aab')")
	conn.Do("CREATE TABLE partial (s text, d interval)")
	conn.Do("CREATE UNIQUE INDEX ON partial (date_part('epoch', d)) WHERE " + group + " = ''")
	conn.Do("CREATE TABLE checked (id int PRIMARY KEY, s text CHECK (s = 'b' OR " + group + " <> '' AND s = 'aab' OR " + group + " = '' AND s = 'ab'))")
	leavePrevious(c.Node(1))
	awaitNewest(t, c)

	conn = c.Node(1).Connect()
	conn.Do("INSERT INTO clean VALUES (2, 'xb'), (3, 'none')")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO clean VALUES (4, 'yb')")
	conn.Do("INSERT INTO clean VALUES (4, 'yb') ON CONFLICT DO NOTHING")
	conn.Do("UPDATE misplaced SET n = 1; INSERT INTO misplaced VALUES (2, 'none')")
	conn.Do("INSERT INTO partial VALUES ('b', '1 day'), ('none', '1 year 5 mons 20.37 secs')")
	for _, statement := range []string{
		"INSERT INTO clean VALUES (4, 'ab')",
		"UPDATE clean SET s = 'ab' WHERE id = 1",
		"INSERT INTO misplaced VALUES (3, 'xxb')",
		"INSERT INTO misplaced VALUES (3, 'aab'), (4, 'xxb') ON CONFLICT DO NOTHING",
		"INSERT INTO partial VALUES ('ab', '1 day')",
		"INSERT INTO partial VALUES ('b', '1 year 5 mons 20.37 secs')",
	} {
		conn.Fails(pgerr.NotInPrerequisiteState, statement)
	}
	conn.Do("DELETE FROM misplaced WHERE id = 1")
	conn.Do("INSERT INTO misplaced VALUES (3, 'xxb')")

	conn.Do("INSERT INTO checked VALUES (1, 'b'), (2, 'ab')")
	conn.Fails(pgerr.CheckViolation, "INSERT INTO checked VALUES (3, 'aab')")
	conn.Fails(pgerr.CheckViolation, "UPDATE checked SET s = 'aab' WHERE id = 1")
}

// No two of these rows are equal, by the former values or by the corrected ones.
func TestKnownBugAnOlderUniqueIndexRefusesFitRowsUntilReindex(t *testing.T) {
	t.Parallel()
	c := startPrevious(t, 1)
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE by_epoch (d interval); CREATE TABLE by_group (s text)")
	conn.Do("CREATE UNIQUE INDEX ON by_epoch (date_part('epoch', d))")
	conn.Do("CREATE UNIQUE INDEX ON by_group (" + group + ", length(s))")
	conn.Do("INSERT INTO by_group VALUES ('aab')")
	leavePrevious(c.Node(1))
	awaitNewest(t, c)

	conn = c.Node(1).Connect()
	for table, value := range map[string]string{
		"by_epoch": "1 year 5 mons 20.37 secs", // its own value has changed
		"by_group": "b",                        // that of a stored row has
	} {
		insert := "INSERT INTO " + table + " VALUES ('" + value + "')"
		bug := conn.Try(insert)
		if bug != nil && testcluster.Code(bug) != pgerr.NotInPrerequisiteState {
			t.Fatalf("%s: %v, which is not the known error", insert, bug)
		}
		knownbug.Expect(t, bug)
		conn.Do("REINDEX TABLE " + table)
		conn.Do(insert)
	}
}

func TestABlockCannotMisplaceARowAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Faults: []string{"version.four"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (d interval)")
	conn.Do("CREATE UNIQUE INDEX by_epoch ON t (date_part('epoch', d))")
	leavePrevious(c.Node(1))
	leavePrevious(c.Node(2))
	conn = c.Node(1).Connect()
	testcluster.Eventually(t, "a write", func() error { return conn.Try("ROLLBACK; BEGIN; INSERT INTO t VALUES ('1 year 5 mons 20.37 secs')") })
	leavePrevious(c.Node(3))
	awaitNewest(t, c)
	conn.Fails(pgerr.SerializationFailure, "COMMIT")
}

// Each write is cancelled after one round of the scan, as by a statement_timeout, and a table takes several.
func TestASearchForMisplacedRowsOutlastsItsStatements(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: []string{"version.four"}})
	n, outcomes := c.Node(1), map[string]pgerr.Code{"clean": "", "misplaced": pgerr.NotInPrerequisiteState}
	conn := n.Connect()
	for table := range outcomes {
		conn.Do("CREATE TABLE " + table + " (id int PRIMARY KEY, d interval)")
		conn.Do("INSERT INTO " + table + " SELECT n FROM generate_series(1, 34000) n")
		conn.Do("CREATE UNIQUE INDEX ON " + table + " (date_part('epoch', d))")
	}
	conn.Do("INSERT INTO misplaced VALUES (34001, '1 year 5 mons 20.37 secs')")
	leavePrevious(n)
	awaitNewest(t, c)

	conn = n.Connect()
	round := n.Point("table.scan")
	write := func(table string) error {
		round.HoldNext()
		done := conn.Go("INSERT INTO " + table + " VALUES (0, '1 hour')")
		round.AwaitHeld()
		round.Release()
		round.HoldNext()
		for round.Held() == 0 {
			select {
			case err := <-done:
				return err
			case <-time.After(time.Millisecond):
			}
		}
		if err := conn.PgConn().CancelRequest(t.Context()); err != nil {
			t.Fatal(err)
		}
		round.Release()
		return <-done
	}
	for table, want := range outcomes {
		err := write(table)
		for tries := 0; tries < 20 && testcluster.Code(err) == pgerr.QueryCanceled; tries++ {
			err = write(table)
		}
		if testcluster.Code(err) != want || want == "" && err != nil {
			t.Errorf("writes to %s end with %v", table, err)
		}
	}
}

// expectNoneMisplaced takes the outcome of a misplaced row's commit, which came after another write had searched t.
func expectNoneMisplaced(t *testing.T, conn *testcluster.Conn, outcome error) {
	t.Helper()
	if got := conn.Int("SELECT count(*) FROM t WHERE d > '1 year'"); got != 0 || outcome == nil {
		t.Errorf("the commit ends with %v, and leaves %d misplaced rows", outcome, got)
	}
	conn.Do("INSERT INTO t VALUES ('2 days')")
}

func TestACommitCannotMisplaceARowAsTheVersionRises(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Faults: []string{"version.four"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (d interval)")
	conn.Do("CREATE UNIQUE INDEX by_epoch ON t (date_part('epoch', d))")
	leavePrevious(c.Node(1))
	leavePrevious(c.Node(2))
	conn = c.Node(1).Connect()
	testcluster.Eventually(t, "a write", func() error { return conn.Try("ROLLBACK; BEGIN; INSERT INTO t VALUES ('1 year 5 mons 20.37 secs')") })
	sending := c.Node(1).Point("table.commit")
	sending.HoldNext()
	committed := conn.Go("COMMIT")
	sending.AwaitHeld()
	leavePrevious(c.Node(3))
	awaitNewest(t, c)
	other := c.Node(2).Connect()
	testcluster.Eventually(t, "a search", func() error { return other.Try("INSERT INTO t VALUES ('1 day') ON CONFLICT DO NOTHING") })
	sending.Release()
	expectNoneMisplaced(t, other, <-committed)
}

// The index is not there yet to refuse the block's row, and its build began with the former function.
func TestABlockCannotMisplaceARowInAnIndexThatIsBuiltAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 3, Faults: []string{"version.four"}})
	c.Node(1).Connect().Do("CREATE TABLE t (d interval)")
	leavePrevious(c.Node(1))
	leavePrevious(c.Node(2))
	<-c.Node(3).Signal(syscall.SIGTERM)
	queued := []*testcluster.Point{c.Node(1).Point("change.queued"), c.Node(2).Point("change.queued")}
	for _, point := range queued {
		point.Hold()
	}
	other := c.Node(2).Connect()
	other.Do("SET ledgerline.detach = on")
	testcluster.Eventually(t, "a job", func() error {
		if jobs, err := other.TryRows("SELECT id FROM ledgerline.jobs WHERE statement LIKE '%by_epoch%'"); err != nil || len(jobs) > 0 {
			return err
		}
		return other.Try("CREATE UNIQUE INDEX by_epoch ON t (date_part('epoch', d))")
	})
	testcluster.Eventually(t, "its start", func() error {
		if queued[0].Held()+queued[1].Held() == 0 {
			return errors.New("no node has it")
		}
		return nil
	})
	c.Node(3).Argv = slices.Concat([]string{must(exec.LookPath("env")), fault.Variable + "="}, c.Node(3).Argv)
	c.Node(3).Restart()
	awaitNewest(t, c)

	conn := c.Node(1).Connect()
	outcome := conn.Try("BEGIN; INSERT INTO t VALUES ('1 year 5 mons 20.37 secs')")
	for _, point := range queued {
		point.Release()
	}
	testcluster.Eventually(t, "the build", func() error {
		return other.Try("SELECT ledgerline.wait_job(id) FROM ledgerline.jobs WHERE statement LIKE '%by_epoch%'")
	})
	testcluster.Eventually(t, "a search", func() error { return other.Try("INSERT INTO t VALUES ('1 day') ON CONFLICT DO NOTHING") })
	if outcome == nil {
		outcome = conn.Try("COMMIT")
	}
	expectNoneMisplaced(t, other, outcome)
}

// No statement judges its rows for an index on its way down, which a node has searched before.
func TestTheDropOfASearchedIndexFailsNoWrite(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Faults: []string{"version.four"}})
	n, drops := c.Node(1), map[string]string{"a": "DROP INDEX a_epoch", "b": "REINDEX INDEX b_epoch"}
	conn := n.Connect()
	for table := range drops {
		conn.Do("CREATE TABLE " + table + " (d interval)")
		conn.Do("CREATE UNIQUE INDEX " + table + "_epoch ON " + table + " (date_part('epoch', d))")
	}
	leavePrevious(n)
	awaitNewest(t, c)

	conn, dropper := n.Connect(), n.Connect()
	for table, drop := range drops {
		conn.Do("INSERT INTO " + table + " VALUES ('1 day')")
		down := n.Point("change.down.write-only")
		down.Hold()
		dropped := dropper.Go(drop)
		down.AwaitHeld()
		for _, write := range []string{"INSERT INTO %s VALUES ('2 days')", "BEGIN; DELETE FROM %s; COMMIT"} {
			if err := conn.Try(fmt.Sprintf(write, table)); err != nil {
				t.Errorf("during %s, %s ends with %v", drop, write, err)
			}
		}
		down.Release()
		if err := <-dropped; err != nil {
			t.Fatal(err)
		}
	}
}
