package backup

import (
	"os/exec"
	"strings"
	"testing"

	"ledgerline/internal/tools/backup"
	"ledgerline/internal/tools/testcluster"
)

func TestAChainOfFormatOneIsRestoredAndExtended(t *testing.T) {
	t.Parallel()
	const release = "e213b35d" // the last to write that format
	c := testcluster.Start(t, testcluster.Options{Release: release, Nodes: 1, Shards: 1, Flags: []string{"--retention", "1h"}})
	node, chain := c.Node(1), options(c, t.TempDir())
	old := func(args ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), testcluster.Release(t, release), args...).CombinedOutput()
		return string(output), err
	}
	conn := node.Connect()
	conn.Do("CREATE TABLE t (n bigint); CREATE SEQUENCE s; CREATE ROLE gone; CREATE ROLE stays; GRANT SELECT ON t TO stays")
	must(old("backup", "--dsn", chain.DSNs[0], "--to", chain.Dir, "--incremental"))
	conn.Do("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 5)")
	conn.Do("DROP ROLE gone; REVOKE SELECT ON t FROM stays; CREATE UNIQUE INDEX by_n ON t (n)")
	moment := conn.Text("SELECT ledgerline.snapshot()")
	conn.Do("SELECT setval('s', 1)")
	must(old("backup", "--dsn", chain.DSNs[0], "--to", chain.Dir, "--incremental"))

	node.Stop()
	node.Upgrade()
	node.Restart()
	c.AwaitNewest()
	chain.Incremental = true
	for range 2 {
		must(backup.Backup(t.Context(), chain))
		if covers := must(backup.Verify(t.Context(), chain.Dir)).Covers; len(covers) != 2 {
			t.Errorf("the chain covers %q, and should have one more full backup", covers)
		}
	}
	if output, err := old("backup", "verify", "--from", chain.Dir); err == nil || !strings.Contains(output, "/manifest.json has the format 2") {
		t.Errorf("the earlier release gave %v: %s", err, output)
	}
	conn = node.Connect()
	conn.Do("DROP TABLE t; DROP SEQUENCE s; DROP ROLE stays")
	chain.At = moment
	restoreWhole(t, chain)
	expect(t, conn, "SELECT count(*), nextval('s'), to_regclass('by_n'), to_regrole('gone'), has_table_privilege('stays', 't', 'SELECT') FROM t", "5|6|by_n|NULL|f")
	expect(t, conn, "SELECT has_sequence_privilege('stays', 's', 'USAGE')", "t")
}
