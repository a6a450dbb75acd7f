package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// Blocks take keys, and then some steps follow. Those that have had a rival must fail, and the one that has had none must commit.
func TestABlockFindsARivalInAnIndexThatIsGone(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{
		"replace rivals reindex",
		"replace rivals drop",
		"replace rivals retention",
		"replace rivals replace split retention",
		"replace rivals rewrite",
		"rewrite rivals read rewrite",
		"rewrite rivals replace",
		"reindex failover rivals reindex",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			cluster, gateway := startForSteps(t, steps)
			conn := gateway.Connect()
			conn.Do(`create table t (id int primary key, u int); create unique index by_u on t (u);
				create table work (id int); insert into t values (0, 0), (100, 100)`)
			rivals := [][]string{
				{"insert into t values (-#, #)", "delete from t where id = -#"},
				{"insert into t values (-#, #); delete from t where id = -#"},
				{"insert into t values (-#, -#)", "delete from t where id = 0; delete from t where id = -#"}, // no rival
			}
			const bystander = 2
			if strings.HasPrefix(steps, "rewrite") {
				rivals = append(rivals, []string{"insert into t values (#); delete from t where id = #"})
			}
			holders := make([]*testcluster.Conn, len(rivals))
			failures := make([]error, len(rivals))
			numbered := func(sql string, i int) string { return strings.ReplaceAll(sql, "#", fmt.Sprint(i+1)) }
			inHolders := func(sql string) {
				for i := range holders {
					if failures[i] == nil {
						failures[i] = holders[i].Try(sql)
						if failures[i] != nil {
							holders[i].Do("rollback")
						}
					}
				}
			}
			for i := range holders {
				holders[i] = gateway.Connect()
				holders[i].Do(numbered("begin; insert into work values (#); insert into t values (#, #)", i))
			}
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "rivals":
					for i, rival := range rivals {
						for _, sql := range rival {
							conn.Do(numbered(sql, i))
						}
					}
				case "replace":
					conn.Do("create unique index next on t (u)")
					conn.Do("drop index by_u")
					conn.Do("alter index next rename to by_u")
				case "reindex":
					conn.Do("reindex index by_u")
				case "drop":
					conn.Do("drop index by_u")
				case "rewrite":
					conn.Do("alter table t alter u type int using u + 0")
				case "split":
					conn.Do("select ledgerline.wait_job(ledgerline.split_shards(3))")
				case "failover":
					restartLeader(t, cluster, conn)
				case "retention":
					offerToCollect(t, gateway, conn)
				case "read":
					inHolders("select from work")
				}
			}
			inHolders("commit")
			for i, err := range failures {
				if i == bystander && err != nil || i != bystander && testcluster.Code(err) != pgerr.SerializationFailure {
					t.Errorf("beside %q, the block got %v", rivals[i], err)
				}
			}
			if strings.Contains(steps, "retention") { // the blocks no longer hold it back
				outlastRetention(t, conn)
			}
		})
	}
}

func startForSteps(t *testing.T, steps string) (*testcluster.Cluster, *testcluster.Node) {
	nodes := 1
	switch {
	case strings.Contains(steps, "retention"):
		cluster := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 1, Flags: []string{"--lease", "10s", "--retention", "1s"}})
		return cluster, cluster.Node(1)
	case strings.Contains(steps, "failover"):
		nodes = 4
	}
	cluster, gateway, _ := startWithGateway(t, nodes)
	return cluster, gateway
}

// offerToCollect returns once the only node has collected the present tombstones, unless something holds them back.
func offerToCollect(t *testing.T, node *testcluster.Node, conn *testcluster.Conn) {
	now := conn.Text("select clock_timestamp()")
	awaitTrue(t, "the retention to pass", func() bool {
		return conn.Text("select clock_timestamp() > timestamptz '"+now+"' + interval '5 seconds'") == "t" // and a renewal of the lease
	})
	published := node.Point("txn.gc-published")
	published.AwaitHits(published.Hits() + 2)
	conn.Do("vacuum full")
}

func TestABlockFindsARivalInTheSuccessorOfAnIndexThatIsNewerThanItself(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder := node.Connect()
	conn.Do("create table t (id int primary key, u int); insert into t values (0, 0)")
	holder.Do("begin; insert into t values (1, 1)")
	conn.Do("create unique index i on t (u)")
	holder.Do("insert into t values (7, 7)")
	conn.Do("create unique index on t (u); drop index i")
	conn.Do("insert into t values (8, 7); delete from t where u = 7")
	holder.Fails(pgerr.SerializationFailure, "commit")
}

func TestABlockFindsARivalInATableThatItTruncates(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder := node.Connect()
	conn.Do("create table t (id int primary key, pad int)")
	for rival, want := range map[string]pgerr.Code{"7": pgerr.SerializationFailure, "8": ""} {
		conn.Do("insert into t values (0) on conflict do nothing")
		holder.Do("begin; insert into t values (7)")
		conn.Do("alter table t alter pad type int using pad + 0")
		conn.Do("insert into t values (" + rival + "); delete from t where id > 0")
		holder.Do("table t; truncate t")
		if err := holder.Try("commit"); testcluster.Code(err) != want {
			t.Errorf("after another had the key %s, the commit gave %v", rival, err)
		}
	}
}

func TestASavepointRescuesABlockOnlyIfItUndoesTheContestedKey(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder := node.Connect()
	conn.Do("create table t (id int primary key, u int); create unique index i on t (u); insert into t values (0, 0)")
	holder.Do("begin; insert into t values (1, 1); savepoint before; insert into t values (7, 7); savepoint after")
	conn.Do("create unique index on t (u); drop index i")
	conn.Do("insert into t values (8, 7); delete from t where u = 7")
	conn.Do("reindex table t")
	for _, savepoint := range []string{"after", "before"} {
		holder.Fails(pgerr.SerializationFailure, "table t")
		holder.Do("rollback to " + savepoint)
	}
	holder.Do("insert into t values (7, 7); commit")
}

// The new leader cannot tell that the tombstone which it may have collected was of another key. See journal 3022.
func TestKnownBugAFailoverFailsAnInsertThatIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Flags: []string{"--lease", "10s", "--retention", "1s"}})
	gateway := cluster.Node(int(cluster.Nodes[0].Connect().Int("select id from ledgerline.nodes order by replicas limit 1")))
	holder, conn := gateway.Connect(), gateway.Connect()
	conn.Do("create table work (id int primary key); insert into work values (0)")
	holder.Do("begin; insert into work values (7)")
	restartLeader(t, cluster, conn)
	conn.Do("delete from work where id = 0")
	outlastRetention(t, conn)
	collected := cluster.Node(int(conn.Int("select min(leader) from ledgerline.shards"))).Point("shard.collected")
	collected.AwaitHits(collected.Hits() + 2)
	err := holder.Try("commit")
	if err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}
