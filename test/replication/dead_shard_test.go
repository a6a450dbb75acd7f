package replication

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A statement that waited for the shard would reach its timeout, and get 57014.
func TestADeadShardIsRefusedAtOnceUntilItIsBack(t *testing.T) {
	s := startSpread(t)
	dead := s.withoutTimekeeper(s.replicas[0])[:2]
	conn := s.Nodes[slices.IndexFunc(s.Nodes, func(n *testcluster.Node) bool { return !slices.Contains(dead, n.ID) })].Connect()
	row := conn.Int("SELECT min(i) FROM generate_series(30, 999) i WHERE ledgerline.shard_of('t', i) = 0")
	conn.Do("INSERT INTO t VALUES ($1, 0)", row)
	conn.Do("SET statement_timeout = '3s'")
	for _, id := range dead {
		s.Node(id).Kill()
	}
	const read = "SELECT v FROM t WHERE id = $1"
	testcluster.Eventually(t, "a refusal", func() error {
		if err := conn.Try(read, row); err == nil || !strings.Contains(err.Error(), "shard 0 has no leader") {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
	for _, sql := range []string{read, read + " FOR UPDATE", "UPDATE t SET v = 1 WHERE id = $1", "DELETE FROM t WHERE id = $1", "INSERT INTO t VALUES ($1, 1)"} {
		conn.Fails(pgerr.CannotConnectNow, sql, row)
	}

	for _, id := range dead {
		s.Node(id).Start()
	}
	testcluster.Eventually(t, "an answer", func() error { return conn.Try(read, row) })
	if v := conn.Int(read, row); v != 0 {
		t.Errorf("a statement that was refused has written %d", v)
	}
}
