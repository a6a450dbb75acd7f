package security

import (
	"testing"

	"ledgerline/internal/tools/supervisor"
	"ledgerline/internal/tools/testcluster"
)

// pg_dump stops at a relation whose owner it cannot find in pg_roles.
func TestADumpFindsTheOwnersOfWhatItsUserCanRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Secure: true, Nodes: 1, Shards: 1})
	c.Node(1).Connect().Do("CREATE USER reader PASSWORD 'secret'; CREATE TABLE t (n int); GRANT SELECT ON t TO reader")
	reader := testcluster.Connect(t, supervisor.SecureDSN(c.Node(1).Address(), c.Certs(), "reader", "secret"))
	if reader.Int("SELECT count(r.oid) FROM pg_class c LEFT JOIN pg_roles r ON r.oid = relowner WHERE relname = 't' GROUP BY relname") == 0 {
		t.Error("the table's owner is not in pg_roles")
	}
}
