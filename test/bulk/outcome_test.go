package bulk

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestAnOrdinaryErrorMeansThatNoJobHasDoneAnything(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, other := n.Connect(), n.Connect()
	conn.Do(`CREATE TABLE t (id int PRIMARY KEY, n int DEFAULT 0 UNIQUE); INSERT INTO t SELECT g, g` + series(1, 40) + `;
		CREATE TABLE once (name text PRIMARY KEY, job text); INSERT INTO once VALUES ('done')`)
	const bulk, jobs = "ledgerline.run_in_batches('UPDATE t SET n = n + 100')", "SELECT count(*) FROM ledgerline.jobs"
	before := conn.Text(jobs)
	for _, call := range []string{bulk, "ledgerline.split_shards(3)"} {
		for statement, code := range map[string]pgerr.Code{
			"SELECT %s, 1 / (random() * 0)::int":                                 pgerr.DivisionByZero,
			"SELECT %s; SELECT 1 / 0":                                            pgerr.DivisionByZero,
			"INSERT INTO once VALUES ('done', %s)":                               pgerr.UniqueViolation,
			"SELECT %s, pg_cancel_backend(pg_backend_pid()), pg_sleep(60)":       pgerr.QueryCanceled,
			"DO $$BEGIN PERFORM %s; PERFORM 1 / 0; END$$":                        pgerr.DivisionByZero,
			"BEGIN; SAVEPOINT s; SELECT %s; ROLLBACK TO s; COMMIT; SELECT 1 / 0": pgerr.DivisionByZero,
		} {
			conn.Fails(code, fmt.Sprintf(statement, call))
			expect(t, conn, jobs, before)
		}
	}
	conn.Fails(pgerr.ActiveTransaction, "INSERT INTO once VALUES ('done', ledgerline.wait_job("+bulk+"))")
	expect(t, conn, jobs, before)

	// Once its job has changed rows, a statement says so, whatever ends it.
	const changed = "SELECT count(*) FROM t WHERE n <> id"
	failsPartly := func(err error, cause pgerr.Code) {
		t.Helper()
		rows := conn.Int(changed)
		if testcluster.Code(err) != pgerr.PartlyDone || !strings.Contains(err.Error(), string(cause)) || !strings.Contains(err.Error(), fmt.Sprintf("has changed %d rows", rows)) {
			t.Errorf("with %d rows changed, after %s: %v", rows, cause, err)
		}
		expect(t, conn, "SELECT finished_at IS NOT NULL, rows_changed FROM ledgerline.jobs ORDER BY id DESC LIMIT 1", fmt.Sprint("t|", rows))
		conn.Do("UPDATE t SET n = id WHERE id < 40")
	}
	failsPartly(conn.Try(run, "UPDATE t SET n = least(id, 39) + 100"), pgerr.UniqueViolation)
	conn.Do("UPDATE t SET n = id")
	failsPartly(conn.Try("SELECT ledgerline.wait_job("+bulk+"), 1 / (random() * 0)::int"), pgerr.DivisionByZero)
	conn.Do("UPDATE t SET n = id")
	holder, pid := n.Connect(), other.Int("SELECT pg_backend_pid()")
	holder.Do("BEGIN; SELECT FROM t WHERE id = 40 FOR SHARE")
	ended := other.Go("SELECT ledgerline.wait_job(" + bulk + ")")
	await(t, conn, "SELECT rows_changed FROM ledgerline.jobs WHERE status = 'running'", "39")
	conn.Do("SELECT pg_cancel_backend($1)", pid)
	failsPartly(<-ended, pgerr.QueryCanceled)
	holder.Do("ROLLBACK")

	// A trigger's writes count, although it has kept the job from changing any row.
	conn.Do(rowTrigger("soft", "BEFORE DELETE ON t", "INSERT INTO once VALUES (least(OLD.id, 39)); RETURN NULL"))
	conn.Fails(pgerr.PartlyDone, run, "DELETE FROM t")

	conn.Do("INSERT INTO once VALUES ('new', " + bulk + ")")
	conn.Do("SELECT ledgerline.wait_job(job::bigint) FROM once WHERE name = 'new'")
	conn.Do("SELECT ledgerline.set_pace(id, 'full'), ledgerline.wait_job(id) FROM (SELECT " + bulk + " AS id" + series(1, 2) + ") begun")
	expect(t, conn, "SELECT DISTINCT n - id FROM t", "300")
}

func TestNoHandlerTakesTheEndOfATurnForAnError(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, holder := n.Connect(), n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, at date); CREATE TABLE total AS SELECT 0 AS n; " +
		rowTrigger("tally", "AFTER DELETE ON t", "BEGIN UPDATE total SET n = n + 1; EXCEPTION WHEN OTHERS THEN NULL; END"))
	for _, statement := range []string{"SELECT ledgerline.run_in_batches('DELETE FROM t')", "ALTER TABLE t SET (ttl_column = at, ttl = '1 day')"} {
		conn.Do("UPDATE total SET n = 0; INSERT INTO t SELECT g, '2000-01-01'" + series(1, 3))
		holder.Do("BEGIN; SELECT FROM total FOR UPDATE")
		conn.Do(statement)
		await(t, conn, "SELECT count(*) < 3 OR EXISTS (SELECT FROM ledgerline.jobs WHERE waiting_for LIKE '%locked%') FROM t", "t")
		holder.Do("COMMIT")
		await(t, conn, "SELECT count(*) FROM t", "0")
		expect(t, conn, "SELECT n FROM total", "3")
	}
}

func TestAHandlerGetsNOWAITOnlyFromAClientsLock(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, holder := n.Connect(), n.Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, at date); CREATE TABLE busy AS SELECT 0 AS n; CREATE TABLE missed (id int); " +
		rowTrigger("try", "BEFORE DELETE ON t", "BEGIN PERFORM FROM busy FOR UPDATE NOWAIT; EXCEPTION WHEN lock_not_available THEN INSERT INTO missed VALUES (OLD.id); END"))
	fill := "INSERT INTO t SELECT g, '2000-01-01'" + series(1, 24)
	conn.Do(fill)
	conn.Do(run, "DELETE FROM t")
	expect(t, conn, "SELECT count(*) FROM missed", "0")

	conn.Do(fill)
	holder.Do("BEGIN; SELECT FROM busy FOR UPDATE")
	conn.Do("ALTER TABLE t SET (ttl_column = at, ttl = '1 day')")
	await(t, conn, "SELECT count(*) FROM t", "0")
	expect(t, conn, "SELECT count(*) FROM missed", "24")
}

func TestARowThatNeedsTooMuchMemoryFailsItsJob(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Faults: []string{"bulk.impatient"}, Flags: []string{"--memory", "256MB"}})
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 20000000), (3, 1)")
	const statement = "UPDATE t SET n = (SELECT count(*) FROM unnest(array_fill(1, ARRAY[n])))"
	conn.Fails(pgerr.OutOfMemory, statement)
	if failure := conn.Fails(pgerr.PartlyDone, run, statement); !strings.Contains(failure.Message, string(pgerr.OutOfMemory)) {
		t.Errorf("the error does not name its cause: %v", failure)
	}
}

func TestEveryTableExpiresAndNoRowKeepsAnother(t *testing.T) {
	t.Parallel()
	n := startBatching(t, 1).Node(1)
	conn, holder := n.Connect(), n.Connect()
	const tables, ttl = 12, "(ttl_column = at, ttl = '1 day', ttl_interval = '1 second')"
	var create, expire, fill, left []string
	for i := range tables {
		create = append(create, fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, at date, parent int REFERENCES t%[1]d ON DELETE SET NULL)", i))
		expire = append(expire, fmt.Sprintf("ALTER TABLE t%d SET %s", i, ttl))
		fill = append(fill, fmt.Sprintf("INSERT INTO t%d SELECT g, '2000-01-01', nullif(g - 1, 0)%s", i, series(1, 9)))
		left = append(left, fmt.Sprintf("SELECT %d, id FROM t%[1]d", i))
	}
	// A bulk job would be refused for the statement trigger, and for the key with the row trigger.
	conn.Do(strings.Join(append(create, fill...), "; ") + "; " + rowTrigger("each", "BEFORE DELETE ON t1", "v := (SELECT count(*) FROM t1)") + `;
		CREATE TRIGGER once AFTER DELETE ON t2 EXECUTE FUNCTION each(); CREATE TABLE child (id int REFERENCES t3); INSERT INTO child VALUES (5);
		UPDATE t0 SET parent = NULL WHERE id = 1 OR id = 2`)
	holder.Do("BEGIN; SELECT FROM t0 WHERE id = 1 FOR KEY SHARE; SELECT FROM t0 WHERE id = 9 FOR SHARE") // the last keeps row 8 too, through its key
	conn.Do(strings.Join(expire, "; "))
	await(t, conn, strings.Join(left, " UNION ALL ")+" ORDER BY 1, 2", "0|1 0|8 0|9 3|5")
	await(t, conn, "SELECT count(*) > 0 FROM ledgerline.jobs WHERE status = 'failed' AND error LIKE 'none of the 1 expired rows%foreign key%'", "t")
}

func TestALeaderWhoseStoreHasStalledHandsItsShardsOn(t *testing.T) {
	t.Parallel()
	c := startBatching(t, 3)
	c.Node(1).Connect().Do("CREATE TABLE t (id int PRIMARY KEY)")
	stalled := c.Node(int(c.Node(1).Connect().Int("SELECT max(leader) FROM ledgerline.shards")))
	conn, point := c.Node(stalled.ID%3+1).Connect(), stalled.Point("store.committing")
	point.Hold()
	defer point.Release()
	written := c.Node(stalled.ID%3 + 1).Connect().Go("INSERT INTO t SELECT g" + series(1, 40))
	point.AwaitHeld()
	await(t, conn, fmt.Sprint("SELECT bool_and(leader <> ", stalled.ID, ") FROM ledgerline.shards"), "t")
	if err := <-written; err != nil {
		t.Fatal(err)
	}
	expect(t, conn, "SELECT count(*) FROM t", "40")
}
