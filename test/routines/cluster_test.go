package routines

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/tools/testcluster"
)

func TestNothingThatAnOldNodeCannotReadIsMadeBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Faults: []string{"version.five"}})
	node := c.Node(1)
	statements := []string{
		"CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'",
		"CREATE TABLE t (v int); CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()",
		"CREATE TYPE pair AS (a int, b int)",
		"CREATE TABLE a (v bit(3))",
		"CREATE TABLE b (v varbit[])",
		"CREATE TABLE c AS SELECT B'1' AS v",
		"CREATE VIEW d AS SELECT B'1' AS v",
		"CREATE TABLE e (v int CHECK (v::bit(3)::int = v))",
		"CREATE TABLE f (v uuid DEFAULT uuid_generate_v4())",
		"CREATE TABLE g (v text CHECK (hashtext(v) <> 0))",
	}
	conn := node.Connect()
	for _, statement := range statements {
		if err := conn.Try(statement); err == nil || !strings.Contains(err.Error(), "has been upgraded") {
			t.Errorf("%s: got %v", statement, err)
		}
	}
	env, err := exec.LookPath("env")
	if err != nil {
		t.Fatal(err)
	}
	node.Argv = slices.Concat([]string{env, fault.Variable + "="}, node.Argv)
	node.Restart()
	c.AwaitNewest()
	conn = node.Connect()
	for _, statement := range statements {
		conn.Do(statement)
	}
}

func TestATriggersWritesShareTheFateOfTheirRowWhenANodeDies(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	admin := c.Node(1).Connect()
	admin.Do(counted + "; " + addTrigger + "; " + addTally)
	var ids, commits atomic.Int64
	var stopped atomic.Bool
	var writers sync.WaitGroup
	stop := func() {
		stopped.Store(true)
		writers.Wait()
	}
	defer stop()
	for i := range 6 {
		conn := c.Nodes[i%3].Connect()
		writers.Go(func() {
			for !stopped.Load() && !conn.IsClosed() {
				if conn.Try("INSERT INTO t VALUES ($1, 1), ($1 + 1, 1)", ids.Add(2)) == nil {
					commits.Add(1)
				}
			}
		})
	}
	progress := func() {
		enough := commits.Load() + 30
		testcluster.Eventually(t, "more commits", func() error {
			if commits.Load() < enough {
				return errors.New("too few")
			}
			return nil
		})
	}
	for _, node := range c.Nodes[1:] {
		progress()
		node.Kill()
		progress()
		node.Restart()
	}
	stop()
	gives(t, admin, `SELECT count(*) - (SELECT n FROM total), count(*) - count(DISTINCT t.id), count(*) - count(log.id)
		FROM (SELECT id FROM t WHERE n = 1) t FULL JOIN log USING (id)`, "0|0|0")
	if rows := admin.Int("SELECT count(*) FROM log"); rows < 2*commits.Load() {
		t.Errorf("%d commits have left %d rows", commits.Load(), rows)
	}
}
