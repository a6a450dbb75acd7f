//go:build clients

package clients

import (
	"os"
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// following runs a function while an import follows its source.
func (s server) following(command []string, meanwhile func()) {
	s.t.Helper()
	follower := s.command(testcluster.Binary(s.t), append(command, "--follow")...)
	follower.Stderr = s.t.Output()
	must(s.t, follower.Start())
	s.t.Cleanup(func() { _ = follower.Wait() })
	meanwhile()
	must(s.t, follower.Process.Signal(os.Interrupt))
	must(s.t, follower.Wait())
}

func TestAnImportEndsOnlyWithTheSchemaOfItsSource(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	s, postgres := server{t: t, dsn: cluster.DSNs()[0]}, startPostgres(t, "--wal_level=logical")
	ours, theirs := s.connect(), postgres.connect()
	theirs.Do(`CREATE TYPE mood AS ENUM ('low'); CREATE TABLE t (id serial PRIMARY KEY, n int, m mood, up int REFERENCES t); CREATE UNIQUE INDEX gone ON t (m);
		CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE MATERIALIZED VIEW ratio AS SELECT 1 / count(*) FROM t WITH NO DATA;
		CREATE TABLE bare (); ALTER TABLE bare REPLICA IDENTITY FULL; INSERT INTO t (n) VALUES (1); REFRESH MATERIALIZED VIEW ratio`)
	command := []string{"import", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump", "--dsn", s.dsn}
	s.following(command, func() {
		awaitSame(t, theirs, ours, "TABLE t")
		theirs.Do("INSERT INTO t (n) VALUES (2)")
		awaitSame(t, theirs, ours, "TABLE t")
	})
	changes := map[string]string{
		"CREATE UNIQUE INDEX by_n ON t (n)": "INDEX by_n", "DROP INDEX gone": "INDEX gone", "ALTER TABLE t ADD CHECK (n > 0)": "t_n_check",
		"ALTER TABLE t ALTER n SET DEFAULT 77": "DEFAULT 77", "ALTER TYPE mood ADD VALUE 'high'": "'high'", "ALTER SEQUENCE t_id_seq INCREMENT 5": "INCREMENT BY 5",
		"CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'": "SELECT 2", "CREATE VIEW v AS SELECT t.n FROM t": "VIEW public.v",
	}
	for change := range changes {
		theirs.Do(change)
	}
	output, err := s.command(testcluster.Binary(t), command...).CombinedOutput()
	for change, phrase := range changes {
		if err == nil || !strings.Contains(string(output), phrase) {
			t.Errorf("the import does not notice %s: %v\n%s", change, err, output)
		}
		ours.Do(change)
	}
	ours.Do("CREATE INDEX ON t (up)")
	s.run(testcluster.Binary(t), command...)
	wantSame(t, "what is left", ours.Text("SELECT count(*), (SELECT count(*) FROM pg_constraint WHERE contype = 'f') FROM pg_database"), "1|1")
}

func TestAnImportNoticesDDLOnTheCopyAlone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	s, postgres := server{t: t, dsn: cluster.DSNs()[0]}, startPostgres(t, "--wal_level=logical")
	ours, theirs := s.connect(), postgres.connect()
	const guards = "CREATE UNIQUE INDEX by_n ON t (n); ALTER TABLE t ADD CHECK (n > 0), ALTER n SET DEFAULT 77"
	theirs.Do("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1); " + guards)
	command := []string{"import", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump", "--dsn", s.dsn}
	s.following(command, func() {
		awaitSame(t, theirs, ours, "TABLE t")
		theirs.Do("INSERT INTO t VALUES (2, 2)")
		awaitSame(t, theirs, ours, "TABLE t")
	})
	ours.Do("DROP INDEX by_n; ALTER TABLE t DROP CONSTRAINT t_n_check, ALTER n DROP DEFAULT")
	output, err := s.command(testcluster.Binary(t), command...).CombinedOutput()
	for _, phrase := range []string{"INDEX by_n", "t_n_check", "DEFAULT 77"} {
		if err == nil || !strings.Contains(string(output), phrase) {
			t.Errorf("the import does not miss %s: %v\n%s", phrase, err, output)
		}
	}
	ours.Do(guards + "; CREATE TABLE own ()")
	s.run(testcluster.Binary(t), command...)
}

func TestAnImportComparesAllColumnsByTheirValues(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	s, postgres := server{t: t, dsn: cluster.DSNs()[0]}, startPostgres(t, "--wal_level=logical")
	ours, theirs := s.connect(), postgres.connect()
	theirs.Do(`CREATE TABLE shops (id int PRIMARY KEY, name text, slug text GENERATED ALWAYS AS (lower(name)) STORED); INSERT INTO shops VALUES (1, 'École');
		CREATE TABLE keyless (n int, r real, d float8, rs real[]); ALTER TABLE keyless REPLICA IDENTITY FULL; SELECT setseed(0.5);
		INSERT INTO keyless SELECT 0, x, x * 2 ^ 30, ARRAY[-x, NULL, 'NaN'] FROM (SELECT (random() * 10 ^ (g % 14 - 4))::real AS x FROM generate_series(1, 1000) g) floats`)
	command := []string{"import", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump", "--dsn", s.dsn}
	s.refuses(`the generated column "slug"`, append(command, "--follow")...)
	theirs.Do("UPDATE shops SET name = 'Ecole'")
	const total = "SELECT count(*), sum(n) FROM keyless"
	s.following(command, func() {
		awaitSame(t, theirs, ours, total, "TABLE shops")
		theirs.Do("UPDATE keyless SET n = 1")
		awaitSame(t, theirs, ours, total)
	})
	const printed = "SELECT string_agg(r::text, ' ' ORDER BY r) FROM keyless"
	if ours.Text(printed) == theirs.Text(printed) {
		t.Error("both sides print all the floats alike")
	}
	theirs.Do("SELECT lo_create(7)")
	s.refuses("the source has large objects", command...)
	theirs.Do("SELECT lo_unlink(7)")
	s.run(testcluster.Binary(t), command...)
}

func TestACheckOfAnImportReadsTheBodiesOfRoutines(t *testing.T) {
	t.Parallel()
	s, postgres := server{t: t}, startPostgres(t)
	source, command := postgres.connect(), []string{"import", "--check", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump"}
	source.Do(`CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM t';
		CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE n int := 1; r t; BEGIN SELECT id INTO n FROM t WHERE id = n; PERFORM counted();
			FOR r IN SELECT * FROM t LOOP n := r.id; END LOOP; IF n > 0 THEN INSERT INTO t VALUES (NEW.id) RETURNING id INTO n; END IF; RETURN NEW; END'`)
	s.run(testcluster.Binary(t), command...)
	source.Do(`CREATE OR REPLACE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql AS
		'BEGIN MERGE INTO t USING (SELECT NEW.id) n ON n.id = t.id WHEN NOT MATCHED THEN INSERT VALUES (n.id); RETURN NEW; END'`)
	s.refuses("MERGE", command...)
}

func TestAnImportTakesNoOtherObjectForItsOwnAndRunsNoUsersCode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	s, postgres := server{t: t, dsn: cluster.DSNs()[0]}, startPostgres(t)
	ours, theirs := s.connect(), postgres.connect()
	theirs.Do(`CREATE TYPE status AS ENUM ('new', 'paid'); CREATE TABLE t AS SELECT 'new'::status; CREATE SCHEMA traps;
		CREATE FUNCTION traps.fail(int8, text) RETURNS text LANGUAGE sql AS 'SELECT (1 / 0)::text';
		CREATE OPERATOR traps.|| (leftarg = int8, rightarg = text, function = traps.fail); ALTER DATABASE ledgerline SET search_path = public, traps`)
	command := []string{"import", "--from", postgres.dsn, "--pg-dump", postgresBin + "pg_dump", "--dsn", s.dsn}
	ours.Do("CREATE TYPE status AS ENUM ('paid', 'new')")
	for range 2 {
		s.refuses(`"status" already exists`, command...)
	}
	theirs.Do("DROP SCHEMA traps CASCADE")
	ours.Do("UPDATE ledgerline_import SET value = replace(value, 'refused: ', '')") // as if the run had been killed before the answer came
	s.refuses("'paid',\n    'new'", command...)
}
