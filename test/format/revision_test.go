package format

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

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

// The index goes on refusing what it refused before. But the rows that it has can be duplicates by the new
// values already, so only a REINDEX can hold the table to those.
func TestKnownBugAnOlderUniqueIndexKeepsAPatternsFormerValues(t *testing.T) {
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
	var bug error
	if conn.Try("INSERT INTO t VALUES ('b')") == nil {
		bug = errors.New("two rows have an empty group")
		conn.Fails(pgerr.UniqueViolation, "REINDEX INDEX by_group")
		conn.Do("DELETE FROM t WHERE s = 'b'")
	}
	conn.Do("REINDEX INDEX by_group")
	conn.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES ('b')")
	knownbug.Expect(t, bug)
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
