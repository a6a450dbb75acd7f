package format

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestCastsOfAddressesChangeOnlyOnceTheirIndexesAreRebuilt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Release: formatFive, Shards: 2})
	c.Node(1).Connect().Do(`CREATE TABLE t (id int PRIMARY KEY, a inet, net text CONSTRAINT narrow CHECK (masklen(net::cidr) >= 8));
		CREATE UNIQUE INDEX by_text ON t ((a::text)); CREATE INDEX by_host ON t (host(a));
		CREATE INDEX by_list ON t ((ARRAY[a, NULL]::text)); CREATE INDEX by_net ON t ((net::cidr))`)
	c.Node(1).Connect().Do("INSERT INTO t VALUES (0, '::1.2.3.4', '224')")
	rows := 0
	everywhere := func(address, network string) {
		for _, n := range c.Nodes {
			conn := n.Connect()
			rows++
			await(t, conn, fmt.Sprintf("INSERT INTO t VALUES (%d, '::9.9.9.%[1]d') ON CONFLICT DO NOTHING", rows), "")
			conn.Do("SET enable_seqscan = off")
			expectLookup(t, conn, "by_text", "SELECT id FROM t WHERE a::text = '"+address+"/128'", "0")
			expectLookup(t, conn, "by_host", "SELECT id FROM t WHERE host(a) = '"+address+"'", "0")
			expectLookup(t, conn, "by_list", "SELECT id FROM t WHERE ARRAY[a, NULL]::text = '{"+address+",NULL}'", "0")
			expectLookup(t, conn, "by_net", "SELECT id FROM t WHERE net::cidr = '"+network+"'", "0")
			conn.Fails(pgerr.UniqueViolation, "INSERT INTO t VALUES (-1, '::1.2.3.4')")
		}
	}
	release := upgradeAndHold(c, "change.revising")
	everywhere("::102:304", "224.0.0.0/8")
	release()
	for _, n := range c.Nodes {
		conn := n.Connect()
		await(t, conn, "SELECT convalidated FROM pg_constraint WHERE conname = 'narrow'", "f")
		await(t, conn, invalidIndexes, "")
	}
	everywhere("::1.2.3.4", "224.0.0.0/4")
	expectSound(t, c.Node(1).Connect(), "by_text", "by_host", "by_list", "by_net")
}
