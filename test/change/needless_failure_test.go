package change

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// expectCode is knownbug.Expect for a bug that shows as an error with a certain code.
func (f *fixture) expectCode(code pgerr.Code, err error) {
	f.Helper()
	if testcluster.Code(err) != code {
		f.must(err)
	}
	knownbug.Expect(f.T, err)
}

func TestKnownBugALoneCallOfARoutineIsNotRunAgainAfterARewrite(t *testing.T) {
	f := startAlone(t)
	const update = "UPDATE t SET a = a + 1 WHERE id = 1"
	f.admin.Do("CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN " + update + "; RETURN 1; END'")
	holder, writer := f.owner.Connect(), f.owner.Connect()
	waitAcrossARewrite := func(statement string) error {
		f.admin.Do("DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (1, 0, 0)")
		holder.Do("BEGIN; " + update)
		written := f.startWaiting(writer, statement)
		f.admin.Do("ALTER TABLE t ALTER b TYPE numeric")
		holder.Do("COMMIT")
		return <-written
	}
	f.must(waitAcrossARewrite(update))
	f.expectCode(pgerr.SerializationFailure, waitAcrossARewrite("SELECT f()"))
}

func TestKnownBugADetachedDropIfExistsFailsBehindAnotherDrop(t *testing.T) {
	f := startAlone(t)
	f.admin.Do("CREATE INDEX by_a ON t (a)")
	queued := f.hold("change.queued")
	first := f.detach(f.owner, "DROP INDEX IF EXISTS by_a")
	queued.AwaitHeld()
	second := f.detach(f.owner, "DROP INDEX IF EXISTS by_a")
	queued.Release()
	const wait = "SELECT ledgerline.wait_job($1)"
	f.expectCode(pgerr.UndefinedObject, cmp.Or(f.admin.Try(wait, first), f.admin.Try(wait, second))) // either job may go first
}

func TestKnownBugATrigramIndexFailsADeletion(t *testing.T) {
	f := startAlone(t, "--memory", "256MB")
	f.admin.Do("CREATE EXTENSION pg_trgm; CREATE TABLE posts (id int PRIMARY KEY, body text)")
	f.admin.Do("INSERT INTO posts SELECT id, (SELECT string_agg(md5(id || '/' || part), '') FROM generate_series(1, 16) part) FROM generate_series(1, 1000) id")
	f.admin.Do("CREATE TABLE plain (LIKE posts INCLUDING ALL)")
	f.admin.Do("INSERT INTO plain SELECT * FROM posts")
	f.admin.Do("DELETE FROM plain")
	f.admin.Do("CREATE INDEX ON posts USING gin (body gin_trgm_ops)")
	f.expectCode(pgerr.ProgramLimitExceeded, f.admin.Try("DELETE FROM posts"))
}

// A held commit keeps the old version in use, as the lease of a node that has just died does.
func TestKnownBugAKeyForAnEmptyTableTakesItOfflineForALease(t *testing.T) {
	f := startAlone(t, "--lease", "10m")
	f.admin.Do("CREATE TABLE filled (id int); INSERT INTO filled VALUES (1); CREATE TABLE empty (id int)")
	writer, migrator := f.owner.Connect(), f.owner.Connect()
	readDuringTheChange := func(table, timeout string) error {
		slow, before := f.owner.Point("table.commit"), version(f.owner)
		slow.HoldNext()
		written := writer.Go("INSERT INTO t SELECT max(id) + 1 FROM t")
		slow.AwaitHeld()
		altered := migrator.Go("ALTER TABLE " + table + " ADD PRIMARY KEY (id)")
		f.awaitVersion(f.owner, before+1)
		reader := f.owner.Connect()
		reader.Do("SET statement_timeout = '" + timeout + "'")
		err := reader.Try("SELECT count(*) FROM " + table)
		slow.Release()
		f.must(errors.Join(<-written, <-altered))
		return err
	}
	f.expectCode(pgerr.QueryCanceled, readDuringTheChange("empty", "1s"))
	f.must(readDuringTheChange("filled", "0"))
}

func TestKnownBugALoneNodesBuildReadsABadTemporaryFileForEver(t *testing.T) {
	f := startAlone(t)
	f.admin.Do("CREATE TABLE posts AS SELECT md5(i::text) || repeat('x', 200) AS body FROM generate_series(1, 10000) i")
	scanned, loads := f.hold("backfill.scanned"), f.owner.Point("backfill.load")
	id := f.detach(f.owner, "CREATE INDEX by_body ON posts (body)")
	scanned.AwaitHeld()
	files, err := filepath.Glob(filepath.Join(f.owner.Dir, "backfill", "blocks-*"))
	if len(files) == 0 {
		t.Fatalf("the scan has left no file: %v", err)
	}
	for _, path := range files {
		blocks, err := os.ReadFile(path)
		f.must(err)
		if len(blocks) > 0 {
			blocks[len(blocks)/2]++
			f.must(os.WriteFile(path, blocks, 0o600))
		}
	}
	scanned.Release()
	const tries = 5
	f.eventually("the job to end, or to repeat its load", func() bool { return loads.Hits() >= tries || f.job(id, "finished_at") != "" })
	var bug error
	if f.job(id, "finished_at") == "" {
		bug = fmt.Errorf("it has begun %d loads after %d scans, and waits for: %s", loads.Hits(), scanned.Hits(), f.job(id, "waiting_for"))
		f.admin.Do("SELECT ledgerline.cancel_job($1)", id)
	}
	knownbug.Expect(t, bug)
}
