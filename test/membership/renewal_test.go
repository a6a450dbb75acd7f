package membership

import (
	"testing"

	"ledgerline/internal/tools/testcluster"
)

// Each new version makes every node renew its lease, so with versions following
// each other there are always renewals on their way to a member that leaves.
func TestRestartingEtcdsMembersFailsNoRenewalElsewhere(t *testing.T) {
	t.Parallel()
	const failures = "ledgerline_lease_failed_renewals_total"
	c := testcluster.Start(t, testcluster.Options{Nodes: 5, Faults: onlyTransfers})
	c.Node(1).Connect().Do("CREATE TABLE versions (id int PRIMARY KEY, n int)")
	for _, n := range c.Nodes {
		before := map[*testcluster.Node]float64{}
		for other := after(c, n); other != n; other = after(c, other) {
			before[other] = other.Metric(failures)
		}
		stop := keepDoing(t, after(c, n), "change", func(c *testcluster.Conn) error {
			return tryAll(c, "CREATE INDEX by_n ON versions (n)", "DROP INDEX by_n")
		})
		restart(t, n)
		stop()
		for other, count := range before {
			if failed := other.Metric(failures) - count; failed > 0 {
				t.Errorf("node %d failed %v renewals while node %d restarted", other.ID, failed, n.ID)
			}
		}
	}
}
