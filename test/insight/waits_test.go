package insight

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

type explained struct {
	Plan      planNode
	Waits     map[string]float64
	Planning  float64 `json:"Planning Time"`
	Execution float64 `json:"Execution Time"`
}

type planNode struct {
	Type     string  `json:"Node Type"`
	Relation string  `json:"Relation Name"`
	Time     float64 `json:"Actual Total Time"`
	Rows     int     `json:"Actual Rows"`
	Plans    []planNode
}

func (n planNode) count() int {
	count := 1
	for _, input := range n.Plans {
		count += input.count()
	}
	return count
}

func parseExplained(t *testing.T, rows []string, err error) explained {
	t.Helper()
	var all []explained
	if err != nil || len(rows) != 1 || json.Unmarshal([]byte(rows[0]), &all) != nil || len(all) != 1 {
		t.Fatalf("got %q, %v", rows, err)
	}
	return all[0]
}

func TestWhereAStatementsTimeGoes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Faults: []string{"replica.long-election-timeout"}})
	admin := c.Node(1).Connect()
	admin.Do("CREATE TABLE t (id int PRIMARY KEY, n int, s text); INSERT INTO t SELECT i, i, 'x' FROM generate_series(1, 3000) i")
	admin.Do("CREATE USER ann; GRANT ALL ON t TO ann")
	leader := c.Node(int(admin.Int("SELECT leader FROM ledgerline.shards")))
	gateway := c.Node(leader.ID%3 + 1)
	admin = leader.Connect() // or its polls would crowd the gateway's history
	ann := gateway.ConnectAs("ann", "ledgerline")

	// Each statement is kept waiting for at least this long. No check has an upper limit but the statement's own time.
	const heldMs = 150
	holdAt := func(points testcluster.Points) (await, release func()) {
		points.Hold()
		return func() { points.AwaitHeld() }, points.Release
	}
	blockWith := func(statement, awaited string) (await, release func()) {
		holder := leader.Connect()
		holder.Do("BEGIN; " + statement)
		return func() {
			gives(t, admin, "SELECT wait_event FROM pg_stat_activity WHERE wait_event_type = 'Lock'", awaited)
		}, func() { holder.Do("COMMIT") }
	}
	for i, w := range []struct {
		cause, statement string
		hold             func() (await, release func())
	}{
		{"locks", "UPDATE t SET s = 'y' WHERE id = 1", func() (_, _ func()) { return blockWith("SELECT FROM t WHERE id = 1 FOR UPDATE", "tuple") }},
		{"locks", "SELECT s FROM t WHERE id = 2", func() (_, _ func()) { return blockWith("LOCK TABLE t", "relation") }},
		{"locks", "SELECT pg_advisory_xact_lock(3)", func() (_, _ func()) { return blockWith("SELECT pg_advisory_xact_lock(3)", "advisory") }},
		{"commit", "INSERT INTO t VALUES (0, 0, '')", func() (_, _ func()) { return holdAt(c.Points("shard.before-prepare")) }},
		{"shards", "SELECT max(s) FROM t", func() (_, _ func()) { return holdAt(c.Points("pushdown.reduced")) }},
	} {
		await, release := w.hold()
		var rows []string
		done := make(chan error)
		go func() {
			var err error
			rows, err = ann.TryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + w.statement)
			done <- err
		}()
		await()
		time.Sleep(heldMs * time.Millisecond)
		release()
		err := <-done
		e, sum := parseExplained(t, rows, err), 0.0
		for _, ms := range e.Waits {
			sum += ms
		}
		// A read may run beside the round of the time quorum, which then takes the blame.
		if e.Waits[w.cause]+e.Waits["quorum"] < heldMs || e.Waits[w.cause] == 0 || sum > e.Planning+e.Execution+0.01 || i == 0 && e.Plan.Time < heldMs {
			t.Errorf("%s has waited for %s, and gives %s", w.statement, w.cause, rows[0])
		}
		gives(t, admin, fmt.Sprintf(`SELECT node, %[1]s_ms > 0, %[1]s_ms + quorum_ms BETWEEN %[2]d AND total_ms + 0.01, stands_for FROM ledgerline.wait_history
			WHERE userid = 'ann'::regrole ORDER BY ended DESC LIMIT 1`, w.cause, heldMs), fmt.Sprint(gateway.ID, "|t|t|1"))
	}

	t.Run("a user sees only its own", func(t *testing.T) {
		for _, view := range []string{"ledgerline.wait_history", "ledgerline.statements"} {
			gives(t, admin, "SELECT count(DISTINCT userid) FROM "+view, "2")
			gives(t, ann, "SELECT DISTINCT userid = 'ann'::regrole FROM "+view, "t")
		}
	})

	t.Run("the time quorum", func(t *testing.T) {
		gateway.SetFault("clock.very-wide", true) // so the commit wait is long
		defer gateway.SetFault("clock.very-wide", false)
		rows, err := ann.TryRows("EXPLAIN (ANALYZE, FORMAT JSON) DELETE FROM t WHERE id = 0")
		if e := parseExplained(t, rows, err); e.Waits["quorum"] == 0 || e.Plan.Type != "ModifyTable" || e.Plan.Relation != "t" {
			t.Error(rows[0])
		}
	})

	t.Run("JSON has the nodes of the text", func(t *testing.T) {
		for _, query := range []string{
			"SELECT 1",
			`SELECT (SELECT max(n) FROM t WHERE s = E'"\n\\<') FROM t WHERE id < 3`,
			"WITH w AS MATERIALIZED (SELECT * FROM t) SELECT a.s, count(*) FROM w a JOIN t b ON a.n = b.id OR a.id = b.n GROUP BY 1 ORDER BY 2",
			"SELECT n FROM t WHERE id = 1 UNION SELECT generate_series(1, 2) LIMIT 2",
			"SELECT * FROM t WHERE id = 5 FOR UPDATE",
		} {
			for _, options := range []string{"COSTS", "ANALYZE"} {
				text := strings.Join(ann.Rows("EXPLAIN ("+options+") "+query), "\n")
				rows, err := ann.TryRows("EXPLAIN (FORMAT JSON, " + options + ") " + query)
				if e := parseExplained(t, rows, err); e.Plan.count() != strings.Count(text, "(cost=") {
					t.Errorf("%s\n%s", text, rows[0])
				}
			}
		}
		text := strings.Join(ann.Rows("EXPLAIN ANALYZE SELECT n FROM t WHERE id = 5"), "\n")
		if !regexp.MustCompile(`(?s)\(actual time=[\d.]+ rows=1 loops=1\).*\nWaits: quorum=.* ms\nPlanning Time: .*\nExecution Time: `).MatchString(text) {
			t.Error(text)
		}
		gives(t, ann, "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT 1", "Result (actual rows=1 loops=1)")
		admin.Do(`CREATE FUNCTION rows_of(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE plan json;
			BEGIN EXECUTE 'EXPLAIN (ANALYZE, FORMAT JSON) ' || query INTO plan; RETURN plan->0->'Plan'->>'Actual Rows'; END $$`)
		gives(t, ann, "SELECT rows_of('SELECT * FROM t WHERE id BETWEEN 1 AND 7')", "7")
	})

	t.Run("a scan is named, and its index shows", func(t *testing.T) {
		const query = "SELECT s FROM t WHERE n = $1"
		testcluster.Eventually(t, "the finding", func() error {
			for range 20 {
				ann.Rows(query, 7)
			}
			if found := admin.Rows("SELECT what FROM ledgerline.findings WHERE kind = 'scanned table'"); len(found) != 1 || !strings.HasSuffix(found[0], query) {
				return fmt.Errorf("it has %q", found)
			}
			return nil
		})
		admin.Do("CREATE INDEX by_n ON t (n)")
		ann.Rows(query, 7)
		gives(t, admin, `SELECT indexes, former_indexes IS NULL, latest_p50_ms > 0, former_p50_ms > 0, p50_ms <= p95_ms AND p95_ms <= p99_ms AND p99_ms <= max_ms
			FROM ledgerline.statements WHERE query = '`+query+"'", "by_n|t|t|t|t")
	})
}

// A cut link is the one fault that is beyond doubt on a machine of any speed. The others take a comparison, and are tested in package vitals.
func TestNodesSaysWhichIsSlow(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	conn := c.Node(1).Connect()
	const slow = "SELECT id, slow FROM ledgerline.nodes WHERE slow IS NOT NULL"
	gives(t, conn, slow)
	c.Node(1).SetFault("cut-link/3", true)
	gives(t, conn, slow, "1|node 1 has no link to node 3, and goes through another node.")
	gives(t, conn, "SELECT n.id FROM ledgerline.nodes n WHERE to_jsonb(n)->>'slow' <> ''", "1")
	gives(t, conn, "SELECT a.id FROM ledgerline.nodes a JOIN ledgerline.nodes b ON a.id = b.id + 1 AND b.slow <> ''", "2")
	c.Node(1).SetFault("cut-link/3", false)
	gives(t, conn, slow)
}
