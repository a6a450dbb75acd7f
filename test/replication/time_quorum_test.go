package replication

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

// A spread is seven nodes and seven shards, with the operator's etcd and a table of 30 rows.
type spread struct {
	*testcluster.Cluster
	t        *testing.T
	members  []int   // of the time quorum
	replicas [][]int // of each shard
}

func startSpread(t *testing.T) spread {
	tier.Long(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Nodes: 7, Shards: 7, Flags: []string{"--etcd", "http://" + controltest.Start(t).Address}})
	first := c.Node(1).Connect()
	first.Do("CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(0, 29) i")
	testcluster.Eventually(t, "the replicas to be spread", func() error {
		return first.QueryRow(t.Context(), "SELECT 1 FROM ledgerline.nodes HAVING max(replicas) - min(replicas) <= 1 AND max(moving) = 0").Scan(new(int))
	})
	s := spread{Cluster: c, t: t, replicas: make([][]int, 7)}
	for id := range s.replicas {
		if err := first.QueryRow(t.Context(), "SELECT replicas FROM ledgerline.shards WHERE id = $1", id).Scan(&s.replicas[id]); err != nil {
			t.Fatal(err)
		}
	}
	testcluster.Eventually(t, "five members", func() error {
		s.members = timeMembers(c)
		if len(s.members) != 5 {
			return errors.New("not yet")
		}
		return nil
	})
	return s
}

func (s spread) withoutTimekeeper(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(id int) bool { return s.Node(id).Metric("ledgerline_clock_timekeeper") == 1 })
}

// keepOnly kills the other nodes, and returns a connection to the first that it keeps.
func (s spread) keepOnly(kept []int) *testcluster.Conn {
	conn := s.Node(kept[0]).Connect()
	for id := 1; id <= len(s.Nodes); id++ {
		if !slices.Contains(kept, id) {
			s.Node(id).Kill()
		}
	}
	return conn
}

func (s spread) awaitUpdate(conn *testcluster.Conn) {
	conn.Do("SET statement_timeout = '1s'")
	row := 0
	testcluster.Eventually(s.t, "an update of a row in the shard that is left", func() error {
		row = (row + 1) % 30
		return conn.Try("UPDATE t SET v = 1 WHERE id = $1", row)
	})
}

// Three members of the time quorum are left, which must elect a timekeeper. Two of them have a shard.
func TestAShardServesWhenMostNodesAndTheTimekeeperAreGone(t *testing.T) {
	s := startSpread(t)
	members := s.withoutTimekeeper(s.members)
	for _, replicas := range s.replicas {
		if kept := slices.DeleteFunc(replicas, func(id int) bool { return !slices.Contains(members, id) }); len(kept) >= 2 {
			third := slices.IndexFunc(members, func(id int) bool { return !slices.Contains(kept[:2], id) })
			s.awaitUpdate(s.keepOnly(append(kept[:2], members[third])))
			return
		}
	}
	t.Fatalf("no shard has two of the nodes %v", members)
}

// Two nodes of seven cannot tell whether the others are dead or frozen. They serve their shard again once the
// operator has said which, or has started enough members.
func TestAShardWithoutTheTimeQuorumWaitsForItsMembersOrTheirRemoval(t *testing.T) {
	for name, bringBack := range map[string]func(spread, *testcluster.Conn, int){
		"return": func(s spread, _ *testcluster.Conn, id int) { s.Node(id).Start() },
		"removal": func(s spread, conn *testcluster.Conn, id int) {
			testcluster.Eventually(s.t, "a removal", func() error { return conn.Try("SELECT ledgerline.remove_node($1)", id) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSpread(t)
			kept := s.withoutTimekeeper(s.replicas[0])[:2]
			conn := s.keepOnly(kept)
			conn.Fails(pgerr.CannotConnectNow, "UPDATE t SET v = 1 WHERE id = 0")
			gone := slices.DeleteFunc(slices.Clone(s.members), func(id int) bool { return slices.Contains(kept, id) })
			for _, id := range gone[2:] {
				bringBack(s, conn, id)
			}
			s.awaitUpdate(conn)
		})
	}
}

// The two nodes that die take a shard with them, and one of them is a member of the time quorum. Each statement on
// another shard then gets less time than a clock sample lasts, so none can have waited for anything of theirs to expire.
func TestADeadShardDelaysNoStatementOnAnother(t *testing.T) {
	s := startSpread(t)
	dead := s.replicas[0][:2]
	if !slices.ContainsFunc(dead, func(id int) bool { return slices.Contains(s.members, id) }) {
		dead = s.replicas[0][1:]
	}
	gateway := slices.IndexFunc(s.Nodes, func(n *testcluster.Node) bool { return !slices.Contains(dead, n.ID) }) + 1
	conn := s.Node(gateway).Connect()
	var rows []int
	for row := range 30 {
		replicas := s.replicas[conn.Int("SELECT ledgerline.shard_of('t', $1::int)", row)]
		if !slices.Contains(replicas, dead[0]) && !slices.Contains(replicas, dead[1]) {
			rows = append(rows, row)
		}
	}
	if len(rows) == 0 {
		t.Fatalf("every row is on one of the nodes %v", dead)
	}
	conn.Do("SET statement_timeout = '3s'")
	for _, id := range dead {
		s.Node(id).Kill()
	}
	for began, updates := time.Now(), 0; time.Since(began) < 10*time.Second; {
		updates++
		for _, row := range rows {
			conn.Do("UPDATE t SET v = v + 1 WHERE id = $1", row)
			if v := conn.Int("SELECT v FROM t WHERE id = $1", row); int(v) != updates {
				t.Fatalf("row %d has %d after %d updates", row, v, updates)
			}
		}
	}
}
