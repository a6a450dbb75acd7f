package format

import (
	"io"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

// That release typed every row as text, and so stored calls that could not be written today.
func TestTheRowsInAnEarlierReleasesTextsKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Release: "e213b35d"})
	n := c.Node(1)
	n.Connect().Do(`CREATE TABLE a (x int, y int); CREATE TABLE b (y bigint, x int); INSERT INTO b VALUES (1, 2);
		CREATE TABLE texts (s text); INSERT INTO texts VALUES ('(3,4)'); CREATE TABLE watched (n int); INSERT INTO watched VALUES (0);
		CREATE FUNCTION x_of(r a) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN r.x; END';
		CREATE FUNCTION a_b() RETURNS b LANGUAGE sql AS 'TABLE b';
		CREATE FUNCTION passes(r b) RETURNS int RETURN x_of(r);
		CREATE FUNCTION defaulted(r a DEFAULT a_b()) RETURNS int RETURN r.x;
		CREATE VIEW v AS SELECT x_of(a_b()) AS other, x_of(s) AS text, x_of(ROW('5'::text, 6::bigint)) AS spelled, passes(a_b()), defaulted() FROM texts;
		CREATE FUNCTION counts() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n := NEW.n + 1; RETURN NEW; END';
		CREATE TRIGGER g BEFORE UPDATE ON watched FOR EACH ROW WHEN (ROW(OLD.*) IS DISTINCT FROM ROW(NEW.*)) EXECUTE FUNCTION counts()`)
	const want = "1|3|5|1|1"
	expect(t, n.Connect(), "TABLE v", want)
	n.Upgrade()
	n.Restart()
	c.AwaitNewest()
	conn := n.Connect()
	expect(t, conn, "TABLE v", want)
	conn.Fails(pgerr.UndefinedFunction, "SELECT x_of(a_b())")
	conn.Fails(pgerr.FeatureNotSupported, "ALTER TABLE b DROP y, ADD z int")
	conn.Do("ALTER TABLE watched ADD note text")
	expect(t, conn, "UPDATE watched SET note = 'new' RETURNING n", "1")

	options := backup.Options{DSNs: c.DSNs(), Dir: t.TempDir(), RetryTimeout: time.Minute, ResumeFor: time.Minute, Progress: io.Discard}
	must(backup.Backup(t.Context(), options))
	conn.Do("DROP TABLE a, b, texts, watched CASCADE; DROP FUNCTION counts")
	must(backup.Restore(t.Context(), options))
	expect(t, conn, "TABLE v", want)
}
