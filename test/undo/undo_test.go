package undo

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/testcluster/traffic"
)

func expect(t *testing.T, conn *testcluster.Conn, query, want string) {
	t.Helper()
	if got := strings.Join(conn.Rows(query), " "); got != want {
		t.Errorf("%s: got %.300s, want %.300s", query, got, want)
	}
}

func asOf(snapshot int64) string {
	return fmt.Sprintf("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ledgerline.past_definitions = on; SET TRANSACTION SNAPSHOT '%d'; ", snapshot)
}

func awaitTooOld(t *testing.T, conn *testcluster.Conn, read string) {
	t.Helper()
	testcluster.Eventually(t, "history to expire", func() error {
		defer conn.Do("ROLLBACK")
		if err := conn.Try(read); testcluster.Code(err) != pgerr.SnapshotTooOld {
			return fmt.Errorf("a read of it ends with %v", err)
		}
		return nil
	})
}

// moment returns an expression for a time that is well apart from the statements before and after.
func moment(conn *testcluster.Conn) string {
	return conn.Text("SELECT format('timestamptz %L', now() + '0.5 s') FROM pg_sleep(1)")
}

func TestATableIsReadAsItWasBeforeAnyChange(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Flags: []string{"--retention", "1h"}}).Node(1)
	conn := n.Connect()
	conn.Do(`CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (id serial PRIMARY KEY, n int UNIQUE, m mood, ms mood[]);
		INSERT INTO t (n, m, ms) VALUES (10, 'sad', '{glad}'), (20, 'glad', NULL)`)
	expect(t, conn, "SELECT round((ledgerline.snapshot() - ledgerline.timestamp_at(now() - interval '5 hours')) / 3600e9)", "5")
	first := moment(conn)
	then := map[int64]string{}
	const contents = "SELECT to_json(t)::text FROM t ORDER BY 1"
	for _, change := range []string{
		"DELETE FROM t WHERE id = 1",
		"ALTER TABLE t ADD c text DEFAULT 'added'",
		"ALTER TABLE t ADD r float8 DEFAULT random()",
		"ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'",
		"ALTER TABLE t ALTER n TYPE text USING n || '!'",
		"DROP TYPE mood CASCADE",
		"ALTER TABLE t RENAME n TO renamed",
		"ALTER TABLE t DROP CONSTRAINT t_pkey",
		"TRUNCATE t; INSERT INTO t DEFAULT VALUES",
		"ALTER TABLE t RENAME TO other; CREATE TABLE t AS SELECT 1 AS second",
		"DROP TABLE t; CREATE VIEW t AS SELECT id FROM other",
		"DROP TABLE other CASCADE",
	} {
		then[conn.Int("SELECT ledgerline.snapshot()")] = strings.Join(conn.Rows(contents), " ")
		conn.Do(change)
	}
	n.Stop()
	n.Restart()
	conn = n.Connect()
	for snapshot, want := range then {
		conn.Do(asOf(snapshot))
		expect(t, conn, contents, want)
		conn.Fails(pgerr.ReadOnlyTransaction, "CREATE TABLE u (n int)")
	}
	conn.Do("ROLLBACK")

	expect(t, conn, `SELECT ledgerline.copy_as_of('public.T', `+first+`, '"t; then"')`, "2")
	expect(t, conn, `SELECT *, pg_typeof(ms) FROM "t; then" ORDER BY id`, "1|10|sad|{glad}|text[] 2|20|glad|NULL|text[]")
	conn.Fails(pgerr.UniqueViolation, `INSERT INTO "t; then" VALUES (1)`)
	awaitTooOld(t, conn, asOf(1)) // a new cluster has no safe point at first
	for arguments, code := range map[string]pgerr.Code{
		`'t', ` + first + `, '"t; then"'`:      pgerr.DuplicateTable,
		`'never', ` + first + `, 'u'`:          pgerr.UndefinedTable,
		`'pg_class', ` + first + `, 'u'`:       pgerr.WrongObjectType,
		`'t', now() - interval '2 hours', 'u'`: pgerr.SnapshotTooOld,
		`'t', now() + interval '2 hours', 'u'`: pgerr.InvalidParameterValue,
		`'t', 'infinity', 'u'`:                 pgerr.InvalidParameterValue,
	} {
		conn.Fails(code, "SELECT ledgerline.copy_as_of("+arguments+")")
	}

	conn.Do(`CREATE VIEW swapped AS SELECT n, id, m, ms FROM "t; then"`)
	conn.Fails(pgerr.WrongObjectType, "SELECT ledgerline.copy_as_of('swapped', "+first+", 'u')")

	// A copy that is cancelled leaves nothing.
	batch, pid := n.Point("sql.copy-as-of"), conn.Int("SELECT pg_backend_pid()")
	batch.Hold()
	copied := conn.Go(`SELECT ledgerline.copy_as_of('t', ` + first + `, 'u')`)
	batch.AwaitHeld()
	n.Connect().Do("SELECT pg_cancel_backend($1)", pid)
	batch.Release()
	if err := <-copied; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Errorf("the cancelled copy has ended with %v", err)
	}
	expect(t, conn, "SELECT tablename FROM pg_tables WHERE schemaname = 'public'", "t; then")

	conn.Do("CREATE USER app")
	app := testcluster.Connect(t, strings.Replace(n.DSN, "ledgerline@", "app@", 1))
	app.Fails(pgerr.InsufficientPrivilege, "SELECT ledgerline.copy_as_of('t', now(), 'u')")
	app.Fails(pgerr.InsufficientPrivilege, "SELECT ledgerline.set_retention('1 s')")
	app.Fails(pgerr.InsufficientPrivilege, asOf(app.Int("SELECT ledgerline.timestamp_at("+first+")")))
}

func TestADroppedTableComesBackUntilTheDiskIsShort(t *testing.T) {
	t.Parallel()
	const rows = 10_000
	c := testcluster.Start(t, testcluster.Options{Flags: []string{"--retention", "1s", "--lease", "4s"}})
	conn := c.Node(1).Connect()
	for _, bad := range []string{"0", "-1 hour", "8 days", "100000 years"} {
		conn.Fails(pgerr.InvalidParameterValue, "SELECT ledgerline.set_retention('"+bad+"')")
	}
	conn.Do("SELECT ledgerline.set_retention('1 hour')")
	traffic.Load(conn, rows)
	conn.Do("CREATE TABLE lost AS TABLE orders")
	want := strings.Join(conn.Rows("TABLE orders ORDER BY id"), " ")
	before := moment(conn)
	conn.Do("DROP TABLE lost")
	load := traffic.Start(t, traffic.Options{Rows: rows, Nodes: c.Nodes[1:], Faults: true})
	load.AwaitWrites(100)
	c.Node(1).Restart()

	conn = c.Node(2).Connect()
	conn.Do("SELECT pg_sleep(2)") // for the founders' retention to pass
	for _, table := range []string{"orders", "lost"} {
		expect(t, conn, fmt.Sprintf("SELECT ledgerline.copy_as_of('%s', %s, '%[1]s_then')", table, before), fmt.Sprint(rows))
		expect(t, conn, "TABLE "+table+"_then ORDER BY id", want)
	}
	load.Stop(conn)
	expect(t, conn, "SELECT retention, oldest < "+before+", short_of_space FROM ledgerline.history", "01:00:00|t|f")

	c.Node(3).SetFault("node.short-of-space", true)
	snapshot := conn.Int("SELECT ledgerline.timestamp_at(" + before + ")")
	awaitTooOld(t, conn, asOf(snapshot)+"SELECT count(*) FROM lost")
	expect(t, conn, "SELECT retention, oldest < "+before+", short_of_space FROM ledgerline.history", "01:00:00|f|t")
}

func TestNoPastSnapshotHasTheMiddleOfABlockThatTruncates(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}}).Node(1).Connect()
	for i, last := range []string{"TRUNCATE", "DROP TABLE"} {
		table := fmt.Sprint("t", i)
		conn.Do("CREATE TABLE " + table + " AS SELECT 1 AS n")
		began := conn.Int("SELECT ledgerline.snapshot()")
		conn.Do(fmt.Sprintf("BEGIN; UPDATE %s SET n = 2; %s %[1]s; COMMIT", table, last))
		const period = "SELECT (ledgerline.partial_commits_since($1)::json -> -1 ->> $2::int)::bigint"
		before, after := conn.Int(period, began, 0), conn.Int(period, began, 1)
		conn.Fails(pgerr.NotInPrerequisiteState, asOf(after)+"TABLE "+table)
		conn.Do(asOf(before))
		expect(t, conn, "TABLE "+table, "1")
		conn.Do("ROLLBACK")
	}
}

func TestNoPastSnapshotHasMovedRowsInBothTables(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}}).Node(1).Connect()
	for i, last := range []string{"TRUNCATE", "DROP TABLE"} {
		conn.Do(fmt.Sprintf("CREATE TABLE t%d AS SELECT 1 AS n; CREATE TABLE archive%[1]d (n int)", i))
		began := conn.Int("SELECT ledgerline.snapshot()")
		conn.Do(fmt.Sprintf("BEGIN; INSERT INTO archive%d TABLE t%[1]d; %s t%[1]d; COMMIT", i, last))
		const period = "SELECT (ledgerline.partial_commits_since($1)::json -> -1 ->> $2::int)::bigint"
		before, after := conn.Int(period, began, 0), conn.Int(period, began, 1)
		both := fmt.Sprintf("SELECT count(*) FROM (TABLE t%d UNION ALL TABLE archive%[1]d) a", i)
		conn.Fails(pgerr.NotInPrerequisiteState, asOf(after)+both)
		conn.Do(asOf(before))
		expect(t, conn, both, "1")
		conn.Do("ROLLBACK")
		conn.Do(asOf(after + 1))
		expect(t, conn, fmt.Sprint("TABLE archive", i), "1")
		conn.Do("ROLLBACK")
	}
}

func TestAPastSnapshotThatIsTakenDuringACommitHasNoMiddleOfIt(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h", "--lease", "5m"}}).Node(1)
	conn, committed := n.Connect(), n.Point("change.committed")
	conn.Do("CREATE TABLE t AS SELECT 1 AS n")
	committed.HoldNext()
	block := n.Connect().Go("BEGIN; UPDATE t SET n = 2; TRUNCATE t; COMMIT")
	committed.AwaitHeld()
	awaits := n.Point("sql.past-awaits-ddl")
	read := conn.Go(asOf(conn.Int("SELECT ledgerline.snapshot()")) + "TABLE t")
	awaits.AwaitHits(1)
	committed.Release()
	if err := <-block; err != nil {
		t.Fatal(err)
	}
	if err := <-read; !strings.Contains(fmt.Sprint(err), "was committing at that moment") {
		t.Errorf("the reader got %v", err)
	}
}
