package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/tools/admin"
	"ledgerline/internal/tools/testcluster"
)

// Node 1 has a sound link only to node 2, so that no change of leaders can hide the cuts. That to node 4
// is cut only for the connections that node 4 opens.
func TestCutLinksStopNoStatementAndNoBuild(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 4})
	gateway, builder := c.Node(1).Connect(), c.Node(2).Connect()
	gateway.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, i FROM generate_series(1, 200) i")
	cut := func(on bool) {
		c.Node(1).SetFault("cut-link/3", on)
		c.Node(3).SetFault("cut-link/1", on)
		c.Node(4).SetFault("cut-link/1", on)
	}
	awaitProblems := func(what string, want func(problems []string) bool) {
		testcluster.Eventually(t, what, func() error {
			var problems []string
			for _, problem := range admin.Diagnose(t.Context(), []string{c.Node(2).DSN}).Problems {
				problems = append(problems, problem.What)
			}
			if !want(problems) {
				return fmt.Errorf("it says %q", problems)
			}
			return nil
		})
	}

	cut(true)
	users := []*testcluster.Conn{gateway, c.Node(3).Connect(), c.Node(4).Connect()}
	awaitProblems("status to name the links", func(problems []string) bool {
		for _, conn := range users { // a node finds a cut only when it uses the link
			_ = conn.Try("SELECT count(*) FROM pg_stat_activity") // which asks every node, and may miss one meanwhile
		}
		names := func(from, to int) bool {
			return slices.ContainsFunc(problems, func(problem string) bool {
				return strings.HasPrefix(problem, fmt.Sprint("node ", from)) && strings.Contains(problem, fmt.Sprint("has no link to node ", to))
			})
		}
		return len(problems) == 3 && names(1, 3) && names(3, 1) && names(4, 1)
	})
	built := c.Points("change.built")
	built.Hold()
	build := builder.Go("CREATE INDEX by_n ON t (n)")
	built.AwaitHeld()
	for _, node := range c.Nodes { // these go to the side logs, whose entries every leader sends to every other
		node.Connect().Do("UPDATE t SET n = n + 1000")
	}
	built.Release()
	if err := <-build; err != nil {
		t.Fatal(err)
	}
	if got := gateway.Rows("SELECT * FROM ledgerline.check_index('by_n')"); !slices.Equal(got, []string{"200|0|0"}) {
		t.Errorf("the check of the index gives %q", got)
	}

	cut(false)
	awaitProblems("status to be content", func(problems []string) bool { return len(problems) == 0 })
	if got := gateway.Int("SELECT count(*) FROM t WHERE n = id + 4000"); got != 200 {
		t.Errorf("%d rows have had every update", got)
	}
}
