package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

const statements = "SELECT statement FROM ledgerline.definitions"

// A backup takes its definitions on any node, and its rows on any other.
func TestDefinitionsFitTheRowsWhileANodeIsBehind(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1})
	behind := c.Node(3)
	ahead, stale := c.Node(1).Connect(), behind.Connect()
	ahead.Do("CREATE TABLE t (n int CONSTRAINT positive CHECK (n > 0))")
	behind.SetFault("lease.never-adopt", true)
	altered := c.Node(1).Connect().Go("ALTER TABLE t DROP CONSTRAINT positive, ADD added int DEFAULT 7")
	testcluster.Eventually(t, "a row that violates the check", func() error { return ahead.Try("INSERT INTO t VALUES (0)") })

	// The node that is behind may refuse for want of a lease, but must not answer under its old version.
	stale.Do("SET statement_timeout = '1s'; BEGIN ISOLATION LEVEL REPEATABLE READ")
	if rows, _ := stale.TryRows(statements); strings.Contains(fmt.Sprint(rows), "positive") {
		t.Errorf("the definitions have a check that a row of their snapshot violates: %q", rows)
	}
	stale.Do("ROLLBACK")
	testcluster.Eventually(t, "definitions with the new column", func() error {
		return ahead.Try("SELECT 1 / count(*) FROM ledgerline.definitions WHERE statement LIKE '%added%'")
	})
	if rows, _ := stale.TryRows("SELECT * FROM t"); slices.Contains(rows, "0") {
		t.Error("a node gives rows without a column that the definitions have")
	}
	behind.SetFault("lease.never-adopt", false)
	must(0, <-altered)
}

func TestABackupDuringAReindexHasOneIndex(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}).Node(1)
	conn, readable := node.Connect(), node.Point("change.up.readable")
	conn.Do("CREATE TABLE t (n int UNIQUE); INSERT INTO t VALUES (1)")
	want := conn.Rows(statements)
	readable.Hold()
	rebuilt := node.Connect().Go("REINDEX INDEX t_n_key")
	readable.AwaitHeld()
	if got := conn.Rows(statements); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	readable.Release()
	must(0, <-rebuilt)
}

// The job of a statement outlives its connection, and keeps the next try off its table.
func TestARestoreWaitsForTheKeyThatAnEarlierTryIsAdding(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir, validated := c.Node(1).Connect(), t.TempDir(), c.Node(1).Point("change.keys-scanned")
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, parent int REFERENCES t); INSERT INTO t VALUES (1, 1)")
	want := conn.Rows(statements)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	restore := func(ctx context.Context) error { _, err := backup.Restore(ctx, options(c, dir)); return err }
	isWaiting := func() bool {
		return conn.Int("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'SELECT ledgerline.wait_job%'") > 0
	}

	validated.Hold()
	must(0, interrupted(t, restore, func() bool { return validated.Held() > 0 }, func(func()) {
		conn.Do("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'ALTER TABLE%'")
		testcluster.Eventually(t, "the next try to wait", func() error {
			if !isWaiting() {
				return errors.New("no session waits for a job")
			}
			return nil
		})
		validated.Release()
	}))
	if got := conn.Rows(statements); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// Dropping every table leaves types, sequences and views behind.
func TestARestoreTakesNoOtherObjectForItsOwn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE TYPE size AS ENUM ('small', 'large'); CREATE SEQUENCE tickets INCREMENT 2; CREATE VIEW rate AS SELECT 1; CREATE TABLE t (s size)")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t; DROP TYPE size; DROP SEQUENCE tickets; DROP VIEW rate")
	for object, definition := range map[string]string{"TYPE size": "AS ENUM ('large', 'small')", "SEQUENCE tickets": "", "VIEW rate": "AS SELECT 2"} {
		conn.Do("CREATE " + object + " " + definition)
		refused(t, "is not empty")(backup.Restore(t.Context(), options(c, dir)))
		conn.Do("DROP " + object + " CASCADE")
	}
	conn.Do("CREATE SEQUENCE unrelated")
	must(backup.Restore(t.Context(), options(c, dir)))
}

func TestColumnsKeepTheirMeaningThroughARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do(`CREATE TYPE "interval" AS ENUM ('month', 'year'); CREATE TYPE text AS ENUM ('z', 'a'); CREATE TYPE serial AS ENUM ('x');
		CREATE TABLE t (i public.interval DEFAULT 'year' CHECK (i > 'month'), t public.text, ts public.text[], s public.serial, code varchar(3) DEFAULT md5(now()::text));
		INSERT INTO t (t, ts, s, code) VALUES ('a', '{z}', 'x', '')`)
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t; DROP TYPE public.interval, public.text, public.serial")
	must(backup.Restore(t.Context(), options(c, dir)))
	if got := conn.Text("SELECT i, t > 'z', t > ts[1], s FROM t"); got != "year|t|t|x" {
		t.Errorf("got %s", got)
	}
	conn.Fails(pgerr.StringDataRightTruncation, "INSERT INTO t DEFAULT VALUES")
}

// Without certificates, a name stands for the administrator only until there is a role of that name.
func TestASuperuserRestoresItsOwnRole(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, asPostgres := c.Node(1).Connect(), options(c, t.TempDir())
	asPostgres.DSNs = []string{"postgres://postgres@" + c.Node(1).Address() + "/ledgerline?sslmode=disable"}
	conn.Do("CREATE USER postgres SUPERUSER; CREATE USER shop")
	want := conn.Rows(statements)
	must(backup.Backup(t.Context(), asPostgres))
	conn.Do("DROP USER postgres, shop")
	must(backup.Restore(t.Context(), asPostgres))
	if got := conn.Rows(statements); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestARestoreReplacesNoFunction(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1})
	conn, dir := c.Node(1).Connect(), t.TempDir()
	conn.Do("CREATE FUNCTION rate() RETURNS int RETURN 1")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("CREATE OR REPLACE FUNCTION rate() RETURNS int RETURN 2")
	refused(t, "is not empty")(backup.Restore(t.Context(), options(c, dir)))
	expect(t, conn, "SELECT rate()", "2")
}
