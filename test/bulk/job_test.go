package bulk

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func startBatching(t *testing.T, nodes int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 2, Faults: []string{"bulk.small-batches"}, Flags: []string{"--retention", "1h"}})
}

const (
	begin = "SELECT ledgerline.run_in_batches($1)"
	run   = "SELECT ledgerline.wait_job(ledgerline.run_in_batches($1))"
	wait  = "SELECT ledgerline.wait_job($1)"
)

func await(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	testcluster.Eventually(t, query, func() error {
		if rows, err := conn.TryRows(query); err != nil || strings.Join(rows, " ") != want {
			return fmt.Errorf("got %v and %v, want %s", rows, err, want)
		}
		return nil
	})
}

func TestABulkJobDoesWhatItsStatementWould(t *testing.T) {
	t.Parallel()
	conn := startBatching(t, 1).Node(1).Connect()
	conn.Do(`CREATE SCHEMA shop; SET search_path = shop; SET TimeZone = 'Asia/Tokyo'; SET app.tag = 'mine';
		CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL DEFAULT 0, note text); CREATE INDEX ON t (n);
		CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE); CREATE TABLE seen (id int); CREATE TABLE chosen AS SELECT 3 * g AS id` + series(1, 5) + `;
		CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (OLD.id); RETURN NULL; END';
		CREATE TRIGGER see AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION see();
		INSERT INTO t SELECT g` + series(1, 40) + "; INSERT INTO child SELECT id FROM t")
	for _, step := range [][3]string{
		{"UPDATE t SET n = n + 1", "SELECT sum(n), min(n) FROM t", "40|1"},
		{"UPDATE t SET n = n + 1 WHERE n >= 1 AND id % 2 = 0", "SELECT sum(n) FROM t", "60"},
		{"UPDATE t SET n = n + 1 WHERE id IN (2, 39) OR id BETWEEN 10 AND 12", "SELECT sum(n) FROM t", "65"},
		{"UPDATE t SET n = n + 1 WHERE id = 7;", "SELECT sum(n) FROM t", "66"},
		{"UPDATE t SET n = 0 WHERE false", "SELECT sum(n) FROM t", "66"},
		{"UPDATE t SET note = now() || current_setting('app.tag')", "SELECT count(DISTINCT note), bool_and(note LIKE '%+09mine') FROM t", "1|t"},
		{"DELETE FROM t WHERE id IN (SELECT id FROM chosen)", "SELECT (SELECT count(*) FROM child), count(*), sum(id) FROM seen", "35|5|45"},
	} {
		conn.Do(run, step[0])
		expect(t, conn, step[1], step[2])
	}
	expect(t, conn, "SELECT status, rows_done, rows_total, split_part(profile, ',', 1) FROM ledgerline.jobs WHERE statement LIKE 'DELETE%'", "done|40|40|5 rows changed")

	for statement, code := range map[string]pgerr.Code{
		"SELECT 1": pgerr.InvalidParameterValue, "": pgerr.InvalidParameterValue, "DELETE FROM t; DELETE FROM t": pgerr.InvalidParameterValue,
		"DELETE FROM missing": pgerr.UndefinedTable, "DELETE FROM t RETURNING id": pgerr.FeatureNotSupported,
		"UPDATE t SET id = id + 1": pgerr.FeatureNotSupported, "UPDATE t SET n = (SELECT max(n) FROM t)": pgerr.FeatureNotSupported,
		"UPDATE t SET n = 1 FROM chosen WHERE chosen.id = t.id": pgerr.FeatureNotSupported,
	} {
		conn.Fails(code, begin, statement)
	}
	conn.Do("CREATE FUNCTION most() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(n) FROM t); END'")
	conn.Fails(pgerr.FeatureNotSupported, run, "UPDATE t SET n = most() + 1")
	conn.Do("CREATE TEMP TABLE t (id int)")
	conn.Fails(pgerr.FeatureNotSupported, begin, "DELETE FROM t")
	conn.Do("DROP TABLE pg_temp.t")
	conn.Fails(pgerr.DivisionByZero, "SELECT ledgerline.run_in_batches('DELETE FROM t'); SELECT 1 / 0")
	conn.Fails(pgerr.DivisionByZero, "DO $$BEGIN PERFORM ledgerline.run_in_batches('DELETE FROM t'); PERFORM 1 / 0; END$$")
	expect(t, conn, "SELECT count(*) FROM ledgerline.jobs WHERE statement = 'DELETE FROM t'", "0")
	conn.Do("BEGIN")
	undone := conn.Int(begin, "DELETE FROM t")
	conn.Do("ROLLBACK")
	conn.Fails(pgerr.UndefinedObject, wait, undone)
	conn.Do("BEGIN")
	job := conn.Int(begin, "UPDATE t SET n = nullif(-id, -20)")
	conn.Do("COMMIT")
	failure := conn.Fails(pgerr.NotNullViolation, wait, job)
	if want := fmt.Sprintf("has changed %d rows", conn.Int("SELECT count(*) FROM t WHERE n < 0")); !strings.Contains(failure.Hint, want) {
		t.Errorf("the hint %q does not say %q", failure.Hint, want)
	}
}

func TestABulkJobWaitsForALockedRowAloneAndCanBeSteered(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, holder := n.Connect(), n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0); INSERT INTO t SELECT g" + series(1, 60))
	holder.Do("BEGIN; UPDATE t SET n = 100 WHERE id = 30")
	job := conn.Int(begin, "UPDATE t SET n = n + 1")
	await(t, conn, "SELECT waiting_for LIKE '%locked one of its rows' FROM ledgerline.jobs WHERE status = 'running'", "t")
	expect(t, conn, "SELECT count(*) FROM (SELECT FROM t WHERE id <> 30 FOR UPDATE NOWAIT) free", "59")
	expect(t, conn, "SELECT sum(n) FROM t WHERE id < 30", "29")
	conn.Do("UPDATE t SET id = 1000 + id WHERE id < 10") // the job must not meet these again
	holder.Fails(pgerr.DeadlockDetected, "UPDATE t SET n = 100 WHERE id = 30; SELECT ledgerline.wait_job("+fmt.Sprint(job)+")")
	holder.Do("ROLLBACK")
	conn.Do(wait, job)
	expect(t, conn, "SELECT n, count(*) FROM t GROUP BY n", "1|60")

	point := n.Point("bulk.committing")
	point.Hold()
	job = conn.Int(begin, "UPDATE t SET n = n + 1")
	point.AwaitHeld()
	conn.Do("SELECT ledgerline.set_pace($1, 'full'), ledgerline.pause_job($1)", job)
	expect(t, conn, fmt.Sprint("SELECT status, pace FROM ledgerline.jobs WHERE id = ", job), "paused|full")
	conn.Do("SELECT ledgerline.cancel_job($1)", job)
	point.Release()
	failure := conn.Fails(pgerr.QueryCanceled, wait, job)
	if want := fmt.Sprintf("has changed %d rows", conn.Int("SELECT count(*) FROM t WHERE n = 2")); !strings.Contains(failure.Hint, want) {
		t.Errorf("the hint %q does not say %q", failure.Hint, want)
	}
}

// The paused node has a batch in hand. When it wakes, others have done that batch and ended the job.
func TestABulkJobChangesEachRowOnceThroughASplitAPauseAndACrash(t *testing.T) {
	t.Parallel()
	c := startBatching(t, 3)
	conn, points := c.Node(1).Connect(), c.Points("bulk.committing")
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0); CREATE INDEX by_n ON t (n); INSERT INTO t SELECT g" + series(1, 200))
	holder := func() (held *testcluster.Node) {
		points.AwaitHeld()
		for _, n := range c.Nodes {
			if n.Point("bulk.committing").Held() > 0 {
				held = n
			}
		}
		return held
	}
	releaseOthers := func(victim *testcluster.Node) {
		for _, n := range c.Nodes {
			if n != victim {
				n.Point("bulk.committing").Release()
			}
		}
	}
	points.Hold()
	job := conn.Int(begin, "UPDATE t SET n = n + 1")
	victim := holder()
	conn.Do(wait, conn.Int("SELECT ledgerline.split_shards(3)"))
	victim.Pause()
	releaseOthers(victim)
	c.Node(victim.ID%3+1).Connect().Do(wait, job)
	victim.Resume()
	victim.Point("bulk.committing").Release()
	victim.AwaitServing()
	conn = victim.Connect()
	expect(t, conn, "SELECT n, count(*) FROM (SELECT n FROM t FOR UPDATE) locked GROUP BY n", "1|200")

	points.Hold()
	job = conn.Int(begin, "UPDATE t SET n = n + 1")
	victim = holder()
	killed := victim.Point("txn.after-prepare") // its batch has committed, and nobody has been told
	killed.Hold()
	victim.Point("bulk.committing").Release()
	killed.AwaitHeld()
	victim.Kill()
	releaseOthers(victim)
	conn = c.Node(victim.ID%3 + 1).Connect()
	conn.Do(wait, job)
	expect(t, conn, "SELECT n, count(*) FROM t GROUP BY n", "2|200")
	expect(t, conn, "SELECT * FROM ledgerline.check_index('by_n')", "200|0|0")
	expect(t, conn, fmt.Sprint("SELECT split_part(profile, ',', 1) FROM ledgerline.jobs WHERE id = ", job), "200 rows changed")
}

func TestExpiredRowsAreDeleted(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn := n.Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, created timestamptz); CREATE TABLE child (id int REFERENCES t);
		INSERT INTO t SELECT g, now() - g * interval '1 day' + interval '1 hour'` + series(1, 30) + "; INSERT INTO t VALUES (0, NULL); INSERT INTO child VALUES (25)")
	for options, code := range map[string]pgerr.Code{
		"ttl = '1 day'": pgerr.InvalidParameterValue, "ttl_column = created, ttl = 90": pgerr.InvalidParameterValue, "ttl_column = created, ttl = '90'": pgerr.InvalidParameterValue,
		"ttl_column = created, ttl = '-1 day'": pgerr.InvalidParameterValue, "ttl_column = id, ttl = '1 day'": pgerr.DatatypeMismatch, "ttl_column = gone, ttl = '1 day'": pgerr.UndefinedColumn,
	} {
		conn.Fails(code, "ALTER TABLE t SET ("+options+")")
	}
	const expiries = "FROM ledgerline.jobs WHERE statement LIKE 'DELETE%'"
	renewer := n.Connect()
	renewer.Do("BEGIN; UPDATE t SET created = now() WHERE id = 28")
	conn.Do("ALTER TABLE t SET (ttl_column = 'created', ttl = '20 days')")
	await(t, conn, "SELECT waiting_for LIKE '%locked%' "+expiries, "t")
	renewer.Do("COMMIT")
	await(t, conn, "SELECT status, profile LIKE '8 rows changed, 1 could not be deleted%' "+expiries, "done|t")
	expect(t, conn, "SELECT id FROM t WHERE id > 19 OR id = 0 ORDER BY id", "0 20 25 28")
	expect(t, conn, "SELECT reloptions FROM pg_class WHERE relname = 't'", `{ttl_column=created,"ttl=20 days"}`)
	conn.Fails(pgerr.DependentObjectsStillExist, "ALTER TABLE t DROP created")

	point := n.Point("bulk.committing")
	point.Hold()
	conn.Do("ALTER TABLE t SET (ttl = '0 days', ttl_interval = '1 second')")
	point.AwaitHeld()
	conn.Do("ALTER TABLE t RESET (ttl)")
	point.Release()
	await(t, conn, "SELECT status "+expiries+" ORDER BY id", "done cancelled")
	expect(t, conn, "SELECT count(*) FROM t", "23")

	conn.Do(`SET TimeZone = 'America/Los_Angeles'; CREATE TABLE wall (at timestamp) WITH (ttl_column = at, ttl = '1 hour');
		INSERT INTO wall VALUES (localtimestamp), ('2000-01-01')`)
	await(t, conn, "SELECT count(*), min(at) > '2001-01-01' FROM wall", "1|t")
}
