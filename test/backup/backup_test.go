package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func options(c *testcluster.Cluster, dir string) backup.Options {
	return backup.Options{DSNs: c.DSNs(), Dir: dir, RetryTimeout: testcluster.WaitTimeout, Progress: io.Discard, ResumeFor: time.Hour}
}

func refused(t *testing.T, phrase string) func(backup.Summary, error) {
	return func(_ backup.Summary, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), phrase) {
			t.Errorf("got %v, want an error with %q", err, phrase)
		}
	}
}

const everything = `
	CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gin;
	CREATE TABLE kinds (
		id serial PRIMARY KEY, small smallint DEFAULT -1, flag boolean NOT NULL DEFAULT true, r real, d double precision, n numeric(12,3) DEFAULT 1.5 * 2,
		s text DEFAULT 'it''s', v varchar(9) DEFAULT 'x', c char(4), b bytea, u uuid, day date DEFAULT current_date, at time(3),
		local timestamp(2) DEFAULT localtimestamp, zoned timestamptz DEFAULT now(), span interval DEFAULT '1 day', list int[] DEFAULT '{1,NULL}', words text[],
		CHECK (small <> 7 AND (s IS NULL OR s NOT LIKE 'bad%')), CONSTRAINT "Named" CHECK (n BETWEEN -5 AND 1e6 OR small IN (1, 2)), UNIQUE (v, u) INCLUDE (c));
	CREATE TABLE "Odd ""name""" ("select" bigint GENERATED ALWAYS AS IDENTITY (START WITH -10 INCREMENT BY -3), "a b" text,
		CONSTRAINT odd_key PRIMARY KEY ("a b", "select") WITH (route_by = '"a b", "select"'));
	CREATE TABLE keyless (word text, kind int); CREATE TABLE empty (id int); CREATE TABLE bare (word text);
	INSERT INTO kinds (r, d, s, v, c, b, u, at, span, words) VALUES
		('NaN', '-Infinity', E'tab\t, newline\n, return\r, backslash\\', 'ü', 'a', '\x00ff', '11111111-2222-3333-4444-555555555555', '23:59:59.999', '-1 mon 3 days 04:05:06.7', '{"a,b",NULL,""}'),
		(0.1, 0.1::float8 + 0.2, '\.', NULL, NULL, '', NULL, NULL, NULL, '{}'), (NULL, '-0', repeat('long', 400000), '', '', NULL, NULL, NULL, NULL, NULL);
	INSERT INTO "Odd ""name""" ("a b") SELECT n::text FROM generate_series(1, 100) AS n;
	INSERT INTO keyless SELECT 'same', n / 19990 FROM generate_series(1, 20000) AS n;
	INSERT INTO bare VALUES (''), (''), (NULL);
	CREATE INDEX by_expression ON kinds (lower(v) DESC NULLS LAST, (small + 1)) INCLUDE (r) WHERE flag AND n > 0;
	CREATE INDEX by_case ON kinds (id, (CASE WHEN flag THEN v END), (ARRAY[small]), (1), coalesce(small, 0));
	CREATE UNIQUE INDEX hidden ON kinds (u, id) WITH (route_by = 'u, id'); ALTER INDEX hidden SET (visible = false);
	CREATE INDEX beside_its_row ON kinds (day) WITH (route_by = 'id');
	CREATE MATERIALIZED VIEW tally (what) AS SELECT word, count(*) FROM keyless GROUP BY 1; CREATE UNIQUE INDEX ON tally (what); CREATE MATERIALIZED VIEW unfilled AS TABLE tally WITH NO DATA;
	COMMENT ON MATERIALIZED VIEW tally IS 'words';
	ALTER TABLE kinds ADD UNIQUE NULLS NOT DISTINCT (small, id) WITH (route_by = 'id') INITIALLY DEFERRED; CREATE UNIQUE INDEX ON kinds (day, id) NULLS NOT DISTINCT WITH (route_by = 'id');
	ALTER TABLE kinds ADD FOREIGN KEY (id) REFERENCES kinds ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;
	ALTER TABLE keyless ADD FOREIGN KEY (kind) REFERENCES kinds NOT VALID; ALTER TABLE empty ADD u uuid, ADD FOREIGN KEY (id, u) REFERENCES kinds (id, u) MATCH FULL ON DELETE SET NULL (u);
	CREATE TABLE ranged (id int PRIMARY KEY WITH (route_by = 'range(id, 10)'), at timestamp UNIQUE WITH (route_by = 'range(at, 1.5 s)'), n int);
	INSERT INTO ranged SELECT n * n, timestamp '2024-01-01' + n * interval '1 s', n FROM generate_series(1, 300) AS n;
	CREATE INDEX by_range ON ranged ((n + 1) DESC) WITH (route_by = 'range((n + 1))'); CREATE INDEX beside_ranged ON ranged (n) WITH (route_by = 'id');
	CREATE TYPE "Mood" AS ENUM ('sad', 'it''s ok'); ALTER TYPE "Mood" ADD VALUE 'low' BEFORE 'sad'; ALTER TYPE "Mood" RENAME VALUE 'sad' TO 'blue';
	CREATE SEQUENCE tickets AS int START 5 INCREMENT 2 MAXVALUE 99 CYCLE; CREATE SEQUENCE unused; ALTER SEQUENCE unused RESTART 40;
	CREATE TABLE newer (id bigserial PRIMARY KEY, ticket int DEFAULT nextval('tickets'), m "Mood" DEFAULT 'blue', ms "Mood"[], doc jsonb, raw json, ip inet);
	ALTER SEQUENCE tickets OWNED BY newer.ticket; ALTER SEQUENCE newer_id_seq RENAME TO "Numbers";
	INSERT INTO newer (ms, doc, raw, ip) VALUES ('{low,"it''s ok"}', '{"a": "\t\\"}', E'{\n"a" : 1.0}', '::1/64');
	CREATE INDEX by_key ON newer ((doc ->> 'a') text_pattern_ops) WHERE m > 'low';
	ALTER TABLE newer ADD words tsvector DEFAULT 'a:1B b', ADD wanted tsquery DEFAULT 'a:* <2> !b';
	CREATE INDEX inverted ON newer USING gin (m, ms, doc jsonb_path_ops, (doc ->> 'a') gin_trgm_ops, (setweight(to_tsvector('english', raw), 'A') || words));
	CREATE VIEW outermost AS SELECT 1::int8 AS number; CREATE VIEW moods (number) AS SELECT * FROM newer WHERE m <> 'low'::"Mood";
	CREATE OR REPLACE VIEW outermost AS SELECT number FROM moods; ALTER TABLE newer RENAME ip TO address; ALTER TABLE newer ADD later int;
	ALTER TABLE kinds DROP at, ADD later text DEFAULT 'since', ADD CHECK (small > 0 OR id > 3) NOT VALID;
	CREATE USER app PASSWORD 'secret'; CREATE ROLE "No Login" SUPERUSER; GRANT SELECT, INSERT ON kinds, keyless TO app; GRANT SELECT ON bare TO PUBLIC;
	COMMENT ON TABLE kinds IS 'it''s all'; COMMENT ON COLUMN kinds.r IS 'real'; COMMENT ON INDEX by_case IS 'odd'; COMMENT ON CONSTRAINT "Named" ON kinds IS 'n';
	COMMENT ON SEQUENCE kinds_id_seq IS 'serial'; ALTER TABLE bare OWNER TO app; GRANT SELECT ON outermost TO app`

func TestEverythingComesBackOnAClusterOfAnotherSize(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 5})
	from, dir := source.Node(1).Connect(), t.TempDir()
	from.Do(everything)
	from.Do("CREATE INDEX skewed ON keyless (word)") // by itself, so that it is routed by a sample
	describe := func(conn *testcluster.Conn) (all []string) {
		for _, query := range []string{
			"SELECT * FROM kinds", `SELECT * FROM "Odd ""name"""`, "SELECT word, kind, count(*) FROM keyless GROUP BY 1, 2", "SELECT * FROM bare",
			"SELECT * FROM tally", "SELECT conname, condeferred, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'u'", "SELECT matviewname, ispopulated FROM pg_matviews",
			"SELECT * FROM newer, moods, outermost", "SELECT * FROM tickets, unused", "SELECT seqrelid::regclass, seqtypid, seqstart, seqmax, seqcycle FROM pg_sequence",
			"SELECT CASE kind WHEN 'view' THEN name ELSE statement END FROM ledgerline.definitions",
			"SELECT tablename, tableowner FROM pg_tables", "SELECT description FROM pg_description", "SELECT name, state, visible FROM ledgerline.indexes",
			"SELECT * FROM pg_indexes WHERE tablename <> 'keyless'", "SELECT * FROM information_schema.table_privileges",
			"SELECT rolname, rolsuper, rolcanlogin, rolpassword FROM pg_authid WHERE rolname <> 'ledgerline'",
		} {
			all = append(all, slices.Sorted(slices.Values(conn.Rows(query)))...)
		}
		return all
	}
	want := describe(from)
	if summary := must(backup.Backup(t.Context(), options(source, dir))); summary.Rows != 20407 || summary.Tables != 7 {
		t.Errorf("got %+v", summary)
	}
	refused(t, "holds a finished backup")(backup.Backup(t.Context(), options(source, dir)))
	refused(t, "is not empty")(backup.Restore(t.Context(), options(source, dir)))
	source.Node(1).Kill()

	target := testcluster.Start(t, testcluster.Options{Shards: 3, Secure: true})
	to := target.Node(2).Connect()
	badBackupsAreRefused(t, target, dir)
	must(backup.Restore(t.Context(), options(target, dir)))
	got := describe(to)
	for i := range max(len(want), len(got)) {
		if i >= len(want) || i >= len(got) || got[i] != want[i] {
			t.Fatalf("the clusters differ:\n%.300q\n%.300q", got[i:min(i+2, len(got))], want[i:min(i+2, len(want))])
		}
	}
	to.Fails(pgerr.CheckViolation, "INSERT INTO kinds (s) VALUES ('bad one')")
	to.Fails(pgerr.ForeignKeyViolation, "INSERT INTO keyless VALUES ('orphan', 0)")
	if next := to.Int(`INSERT INTO "Odd ""name""" ("a b") VALUES ('new') RETURNING "select"`); next > -310 || (next+10)%3 != 0 {
		t.Errorf("the identity goes on with %d", next)
	}
	app := testcluster.Connect(t, supervisor.SecureDSN(target.Node(3).Address(), target.Certs(), "app", "secret"))
	if row := app.Text("INSERT INTO kinds DEFAULT VALUES RETURNING id > 3, small, n, s, list, zoned IS NULL"); row != "t|-1|3.000|it's|{1,NULL}|f" {
		t.Errorf("the defaults give %s", row)
	}
	app.Fails(pgerr.InsufficientPrivilege, "DELETE FROM kinds")
}

func TestAMaterializedViewThatFailsDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW bad AS SELECT 1 / n FROM t; CREATE MATERIALIZED VIEW good AS TABLE t; INSERT INTO t VALUES (0)")
	conn.Do("CREATE USER app")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t CASCADE")
	conn.Do("DROP USER app")
	refused(t, "bad: ERROR: division by zero")(backup.Restore(t.Context(), options(c, dir)))
	if got := conn.Text("SELECT n, rolname, tablename FROM good, pg_roles, pg_tables WHERE rolname = 'app'"); got != "0|app|t" {
		t.Errorf("got %s", got)
	}
}

// badBackupsAreRefused damages each file of a backup in turn.
func badBackupsAreRefused(t *testing.T, target *testcluster.Cluster, dir string) {
	conn := target.Node(1).Connect()
	jobs := conn.Int("SELECT count(*) FROM ledgerline.jobs")
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*"))) {
		intact := must(os.ReadFile(path))
		flipped := slices.Clone(intact)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:len(intact)-1], nil} {
			must(0, os.WriteFile(path, damaged, 0o600))
			if damaged == nil {
				must(0, os.Remove(path))
			}
			refused(t, filepath.Base(path))(backup.Restore(t.Context(), options(target, dir)))
		}
		must(0, os.WriteFile(path, intact, 0o600))
	}
	if conn.Int("SELECT count(*) FROM ledgerline.jobs") != jobs {
		t.Error("a refused restore has changed the schema")
	}
}

// A COPY at the backup's snapshot gives the columns that the table has now.
func TestABackupFailsIfColumnsChange(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2})
	conn, scan := source.Node(1).Connect(), source.Node(1).Point("table.scan")
	conn.Do("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, 2)")
	scan.Hold()
	err := interrupted(t, func(ctx context.Context) error {
		_, err := backup.Backup(ctx, options(source, t.TempDir()))
		return err
	}, func() bool { return scan.Held() > 0 }, func(func()) {
		conn.Do("ALTER TABLE t DROP a, ADD a int")
		scan.Release()
	})
	refused(t, "its columns have changed")(backup.Summary{}, err)
	if strings.Contains(fmt.Sprint(err), "run the same command again") {
		t.Errorf("the refusal was taken for a passing error: %v", err)
	}
}

// A COPY may begin after a change, and end after that has been undone. The check that follows it must still fail.
func TestAChangeThatIsUndoneLeavesAnotherLayout(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1).Connect()
	conn.Do("CREATE TYPE status AS ENUM ('open', 'paid'); CREATE TABLE t (s status); INSERT INTO t VALUES ('open')")
	for _, change := range []struct{ do, undo string }{
		{"ALTER TYPE status RENAME VALUE 'open' TO 'pending'", "ALTER TYPE status RENAME VALUE 'pending' TO 'open'"},
		{"ALTER TABLE t ADD n int", "ALTER TABLE t DROP n"},
	} {
		before := conn.Text("SELECT ledgerline.layout('t')")
		conn.Do(change.do)
		conn.Do(change.undo)
		if conn.Text("SELECT ledgerline.layout('t')") == before {
			t.Errorf("the layout does not show %s, once that is undone", change.do)
		}
	}
}

// It also prints an enum's values with the labels that they have now.
func TestABackupFailsIfLabelsChange(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2})
	conn, scan := source.Node(1).Connect(), source.Node(1).Point("table.scan")
	backupBeside := func(change string) error {
		scan.Hold()
		return interrupted(t, func(ctx context.Context) error {
			_, err := backup.Backup(ctx, options(source, t.TempDir()))
			return err
		}, func() bool { return scan.Held() > 0 }, func(func()) {
			conn.Do(change)
			scan.Release()
		})
	}
	for _, column := range []string{"status", "status[]"} {
		conn.Do("DROP TABLE IF EXISTS t; DROP TYPE IF EXISTS status")
		conn.Do("CREATE TYPE status AS ENUM ('open', 'paid'); CREATE TABLE t (s " + column + "); INSERT INTO t VALUES (NULL)")
		if err := backupBeside("ALTER TYPE status ADD VALUE 'late'"); err != nil {
			t.Errorf("a new value has failed the backup: %v", err)
		}
		refused(t, "its columns have changed")(backup.Summary{}, backupBeside("ALTER TYPE status RENAME VALUE 'open' TO 'pending'"))
	}
}

func TestADefaultThatDrawsFromAnIdentityIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE TABLE a (id int GENERATED ALWAYS AS IDENTITY, other int); CREATE TABLE b (LIKE a INCLUDING IDENTITY)")
	conn.Do("ALTER TABLE a ALTER other SET DEFAULT nextval('b_id_seq'); ALTER TABLE b ALTER other SET DEFAULT -nextval('a_id_seq')")
	conn.Do("INSERT INTO a DEFAULT VALUES; INSERT INTO b DEFAULT VALUES")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE a, b CASCADE")
	must(backup.Restore(t.Context(), options(c, dir)))
	conn.Do("INSERT INTO a DEFAULT VALUES; INSERT INTO b DEFAULT VALUES")
	if got := conn.Text("SELECT count(DISTINCT n), count(*) FROM (SELECT id AS n FROM a UNION ALL SELECT -other FROM b) AS drawn"); got != "4|4" {
		t.Errorf("of the values drawn, the distinct ones and all are %s", got)
	}
}

func TestACheckThatDependsOnTheSessionIsRestored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE TABLE t (at timestamptz, day date CONSTRAINT fixed CHECK (day IS NOT NULL), CONSTRAINT zoned CHECK (at::date = day))")
	conn.Do("SET TimeZone = 'Asia/Tokyo'; INSERT INTO t VALUES ('2020-01-02 01:00', '2020-01-02')")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	must(backup.Restore(t.Context(), options(c, dir)))
	conn.Fails(pgerr.CheckViolation, "INSERT INTO t VALUES ('2020-01-02 01:00', '2020-01-01')")
	conn.Do("ALTER TABLE t VALIDATE CONSTRAINT zoned")
	if got := conn.Text("SELECT count(*), (SELECT count(*) FROM pg_constraint WHERE contype = 'c' AND convalidated) FROM t"); got != "1|2" {
		t.Errorf("the rows and the valid checks are %s", got)
	}
}

const accounts = 120_000

// transfer moves money between accounts, and records each move, until ctx ends.
func transfer(ctx context.Context, c *testcluster.Cluster) {
	for ctx.Err() == nil {
		limited, cancel := context.WithTimeout(ctx, 2*time.Second)
		if conn, err := c.Nodes[rand.N(len(c.Nodes))].Dial(limited); err == nil {
			for err == nil {
				from, to := 1+rand.N(accounts), 1+rand.N(accounts)
				_, err = conn.Exec(limited, fmt.Sprintf(`UPDATE accounts SET debits = debits + 1 WHERE id = %d;
					UPDATE accounts SET credits = credits + 1 WHERE id = %d; INSERT INTO moves VALUES (%[1]d)`, from, to))
				time.Sleep(5 * time.Millisecond)
			}
			conn.Close(limited)
		}
		cancel()
	}
}

// interrupted runs a backup or a restore in the background. It calls fault once a condition holds,
// and returns the run's error.
func interrupted(t *testing.T, run func(context.Context) error, when func() bool, fault func(stop func())) error {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- run(ctx) }()
	for !when() {
		select {
		case err := <-ended:
			t.Fatalf("it ended before the fault: %v", err)
		case <-time.After(time.Millisecond):
		}
	}
	fault(stop)
	return <-ended
}

func TestBackupAndRestoreOutliveFaults(t *testing.T) {
	t.Parallel()
	source := testcluster.Start(t, testcluster.Options{Shards: 16, Flags: []string{"--retention", "1s", "--lease", "2s"}})
	from, dir := source.Node(1).Connect(), t.TempDir()
	from.Do("CREATE TABLE accounts (id int PRIMARY KEY, debits int, credits int); CREATE TABLE moves (account int); CREATE INDEX ON accounts (debits, id)")
	for first := 1; first < accounts; first += 20_000 {
		from.Do("INSERT INTO accounts SELECT n, 0, 0 FROM generate_series($1::int, $1 + 19999) AS n", first)
	}
	traffic, stopTraffic := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopTraffic()
	for range 3 {
		clients.Go(func() { transfer(traffic, source) })
	}
	moves := func() int64 { return from.Int("SELECT count(*) FROM moves") }
	for moves() < 50 {
	}
	acknowledged := moves()

	// The first run is killed. Garbage collection then has time to pass its snapshot.
	slow := options(source, dir)
	slow.Streams = 1
	runBackup := func(ctx context.Context) error { _, err := backup.Backup(ctx, slow); return err }
	hasFiles := func(n int) func() bool {
		return func() bool { return len(must(filepath.Glob(filepath.Join(dir, "*.zst")))) >= n }
	}
	unretained := from.Int("SELECT ledgerline.snapshot()")
	if err := interrupted(t, runBackup, hasFiles(2), func(stop func()) { stop() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	refused(t, "is unfinished")(backup.Verify(t.Context(), dir))
	first := must(os.Stat(filepath.Join(dir, "0-0.zst")))
	testcluster.Eventually(t, "the safe point to reach the backup's snapshot", func() error {
		defer from.Do("ROLLBACK")
		if err := from.Try(fmt.Sprintf("BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%d'; SELECT * FROM accounts WHERE id = 1", unretained)); testcluster.Code(err) != pgerr.SnapshotTooOld {
			return fmt.Errorf("an earlier snapshot gives %v", err)
		}
		return nil
	})
	time.Sleep(time.Second)
	must(0, interrupted(t, runBackup, hasFiles(5), func(func()) { source.Node(2).Pause() }))
	if !os.SameFile(first, must(os.Stat(filepath.Join(dir, "0-0.zst")))) {
		t.Error("the second run has copied a finished part again")
	}
	stopTraffic()
	for _, n := range source.Nodes {
		n.Kill()
	}

	// The restore is killed too, and then loses a node.
	target := testcluster.Start(t, testcluster.Options{Shards: 5, Flags: []string{"--lease", "2s"}})
	to := target.Node(1).Connect()
	runRestore := func(ctx context.Context) error {
		slow := options(target, dir)
		slow.Streams = 2
		_, err := backup.Restore(ctx, slow)
		return err
	}
	hasRows := func(n int) func() bool {
		return func() bool {
			rows, _ := to.TryRows("SELECT count(*) >= $1 FROM accounts", n)
			return slices.Contains(rows, "t")
		}
	}
	if err := interrupted(t, runRestore, hasRows(1), func(stop func()) { stop() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	// As if it had been killed between a COPY and the record of it.
	to.Do("DELETE FROM " + to.Text("SELECT tablename FROM pg_tables WHERE tablename LIKE 'ledgerline_restore%'") + " WHERE part < 16")
	must(0, interrupted(t, runRestore, hasRows(accounts/3), func(func()) { target.Node(3).Kill() }))

	restored := to.Int("SELECT count(*) FROM moves")
	if got, want := to.Text("SELECT count(*), sum(debits), sum(credits) FROM accounts"), fmt.Sprintf("%d|%d|%[2]d", accounts, restored); got != want || restored < acknowledged {
		t.Errorf("the accounts have %s, with %d moves; %d were acknowledged before the backup", got, restored, acknowledged)
	}
	if got := to.Text("SELECT * FROM ledgerline.check_index('accounts_debits_id_idx')"); got != fmt.Sprint(accounts, "|0|0") || to.Int("SELECT count(*) FROM pg_tables") != 2 {
		t.Errorf("the index has %s, and the tables are %v", got, to.Rows("SELECT tablename FROM pg_tables"))
	}
}
