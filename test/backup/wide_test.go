package backup

import (
	"errors"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

func TestKnownBugARowThatANewColumnHasTakenPastTheLimitIsNotRestored(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	conn := c.Node(1).Connect()
	conn.Do("CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', 8388000)), (2, '')")
	conn.Do("ALTER TABLE t ADD licence text DEFAULT repeat('y', 1000)")
	must(backup.Backup(t.Context(), options(c, dir)))
	conn.Do("DROP TABLE t")
	_, err := backup.Restore(t.Context(), options(c, dir))
	knownbug.Expect(t, err)
	refused(t, `that begins "1\txxx`)(backup.Summary{}, err)
	expect(t, conn, "SELECT id FROM t", "2")
}

func TestKnownBugASmallNodeCannotPrintAWideArray(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--memory", "512MB"}}).Node(1).Connect()
	conn.Do("CREATE TABLE t (times timestamptz[])")
	conn.Do("INSERT INTO t VALUES (ARRAY(SELECT timestamptz '2020-01-01 00:00:00.123456+00' FROM generate_series(1, 800000)))")
	conn.Fails(pgerr.OutOfMemory, "COPY t TO STDOUT")
	knownbug.Expect(t, errors.New("a backup's COPY gets 53200"))
}
