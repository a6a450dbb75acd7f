//go:build clients

package clients

import (
	"net/url"
	"strings"
	"testing"
)

// TestPgbench has pgbench load its tables and add their keys, and runs its three scripts.
func TestPgbench(t *testing.T) {
	t.Parallel()
	_, s := startLedgerline(t, 3)
	s.run(postgresBin+"pgbench", "--initialize", "--foreign-keys")
	conn := s.connect()
	if plan := conn.Rows("EXPLAIN SELECT * FROM pgbench_accounts WHERE aid = 7")[0]; !strings.Contains(plan, "pgbench_accounts_pkey") {
		t.Errorf("the accounts are not stored by their key: %s", plan)
	}
	// The last leaves the accounts out of balance with the branches, which are compared before it.
	for _, run := range [][2]string{{"tpcb-like", "simple"}, {"select-only", "extended"}, {"simple-update", "prepared"}} {
		report := s.run(postgresBin+"pgbench", "--builtin", run[0], "--protocol", run[1], "--client", "4", "--transactions", "50")
		if !strings.Contains(report, "processed: 200/200") || !strings.Contains(report, "failed transactions: 0 ") {
			t.Errorf("%s:\n%s", run[0], report)
		}
		const balanced = `SELECT count(DISTINCT total) FROM (SELECT sum(abalance) AS total FROM pgbench_accounts UNION ALL SELECT sum(bbalance) FROM pgbench_branches
			UNION ALL SELECT sum(tbalance) FROM pgbench_tellers UNION ALL SELECT sum(delta) FROM pgbench_history) sums`
		if run[0] == "tpcb-like" && conn.Int(balanced) != 1 {
			t.Error("the accounts, tellers, branches and history have different sums")
		}
	}
	s.run(postgresBin+"pgbench", "--initialize", "--init-steps", "d")
}

// TestSysbench runs each of its OLTP scripts.
func TestSysbench(t *testing.T) {
	t.Parallel()
	_, s := startLedgerline(t, 3)
	address, err := url.Parse(s.dsn)
	must(t, err)
	sysbench := func(script, command string) string {
		return s.run("sysbench", script, "--db-driver=pgsql", "--pgsql-host="+address.Hostname(), "--pgsql-port="+address.Port(),
			"--pgsql-user=ledgerline", "--pgsql-db=ledgerline", "--tables=2", "--table-size=2000", "--threads=2", "--events=50", "--time=0", command)
	}
	sysbench("oltp_read_write", "prepare")
	if got := s.connect().Text("SELECT min(id), max(id), count(*) FROM sbtest2"); got != "1|2000|2000" {
		t.Errorf("the scripts assume that the ids are 1 to 2000, and they are %s", got)
	}
	for _, script := range []string{
		"oltp_read_only", "oltp_point_select", "select_random_points", "select_random_ranges",
		"oltp_read_write", "oltp_write_only", "oltp_update_index", "oltp_update_non_index", "oltp_insert", "oltp_delete",
	} {
		if report := strings.Join(strings.Fields(sysbench(script, "run")), " "); !strings.Contains(report, "total number of events: 50 ") {
			t.Errorf("%s: %s", script, report)
		}
	}
	sysbench("oltp_read_write", "cleanup")
}
