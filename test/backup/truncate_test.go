package backup

import (
	"encoding/json"
	"fmt"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestARestoreHasNoPartOfABlockThatTruncates(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental = true
	conn.Do("CREATE TABLE inbox (n int PRIMARY KEY); CREATE TABLE archive (n int PRIMARY KEY); INSERT INTO inbox VALUES (1)")
	full := must(backup.Backup(t.Context(), chain))
	conn.Do("BEGIN; INSERT INTO archive VALUES (1); TRUNCATE inbox; COMMIT")
	must(backup.Backup(t.Context(), chain))
	var periods [][2]int64
	must(0, json.Unmarshal([]byte(conn.Text(fmt.Sprintf("SELECT ledgerline.partial_commits_since(%d)", full.Snapshot))), &periods))
	if len(periods) == 0 {
		t.Fatal("the block's commit is not listed")
	}
	before, after := periods[0][0], periods[len(periods)-1][1]
	conn.Do("DROP TABLE inbox, archive")

	chain.At = fmt.Sprint(after - 1)
	refused(t, "was committing")(backup.Restore(t.Context(), chain))
	for moment, want := range map[int64]string{before: "1 0", after: "0 1"} {
		chain.At = fmt.Sprint(moment)
		must(backup.Restore(t.Context(), chain))
		if got := conn.Text("SELECT (SELECT count(*) FROM inbox) || ' ' || (SELECT count(*) FROM archive)"); got != want {
			t.Errorf("at %d of %v the tables have %s rows, want %s", moment, periods, got, want)
		}
		conn.Do("DROP TABLE inbox, archive")
	}
}

func TestAMomentBeforeARestartHasTheOldSequence(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn := c.Node(1).Connect()
	for _, restart := range []string{"TRUNCATE tickets RESTART IDENTITY", "ALTER SEQUENCE tickets_id_seq RESTART"} {
		conn.Do("CREATE TABLE tickets (id serial PRIMARY KEY, n int)")
		chain := options(c, t.TempDir())
		chain.Incremental = true
		must(backup.Backup(t.Context(), chain))
		conn.Do("INSERT INTO tickets (n) VALUES (1), (2), (3)")
		moment := conn.Text("SELECT ledgerline.snapshot()")
		conn.Do(restart)
		must(backup.Backup(t.Context(), chain))
		conn.Do("DROP TABLE tickets")
		chain.At = moment
		must(backup.Restore(t.Context(), chain))
		if next, used := conn.Int("SELECT nextval('tickets_id_seq')"), conn.Int("SELECT max(id) FROM tickets"); next <= used {
			t.Errorf("before %q the sequence gives %d, and a row has %d", restart, next, used)
		}
		conn.Do("DROP TABLE tickets")
	}
}

func TestARestoreHasNoBlocksRowsWithoutItsDDL(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	conn, chain := c.Node(1).Connect(), options(c, t.TempDir())
	chain.Incremental = true
	conn.Do("CREATE TABLE t (n int PRIMARY KEY, v int); CREATE TABLE done (n int PRIMARY KEY); CREATE USER intern; GRANT SELECT ON t TO intern")
	must(backup.Backup(t.Context(), chain))
	var commits []string
	for n, ddl := range []string{"REVOKE SELECT ON t FROM intern", "CREATE UNIQUE INDEX ON t (v)", "CREATE VIEW v AS TABLE t", "ALTER TABLE t ALTER v SET DEFAULT 1"} {
		conn.Do(fmt.Sprintf("BEGIN; %s; INSERT INTO done VALUES (%d); COMMIT", ddl, n))
		commits = append(commits, conn.Text("SELECT ledgerline.last_commit()"))
	}
	must(backup.Backup(t.Context(), chain))
	conn.Do("DROP TABLE t, done CASCADE")
	for _, chain.At = range commits {
		refused(t, "was committing")(backup.Restore(t.Context(), chain))
	}
}
