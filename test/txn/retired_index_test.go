package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Blocks take keys, and then some steps follow. Those that have had a rival must fail, and the one that has had none must commit.
func TestABlockFindsARivalInAnIndexThatIsGone(t *testing.T) {
	t.Parallel()
	for _, steps := range []string{
		"replace rivals reindex",
		"replace rivals replace",
		"replace rivals drop",
		"replace rivals retention",
		"replace rivals replace split retention",
		"replace rivals rewrite",
		"rewrite rivals read rewrite",
		"rewrite rivals replace",
		"rewrite rivals read truncate",
		"failover rivals replace",
		"reindex failover rivals reindex",
	} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			nodes := 1
			if strings.Contains(steps, "failover") {
				nodes = 4
			}
			cluster, gateway, conn := startWithGateway(t, nodes)
			conn.Do(`create table t (id int primary key, u int); create unique index by_u on t (u);
				create table work (id int); insert into t values (0, 0), (100, 100)`)
			rivals := [][]string{
				{"insert into t values (-#, #)", "delete from t where u = #"},
				{"insert into t values (-#, #); delete from t where u = #"},
				{"insert into t values (-#, -#)", "delete from t where u in (0, -#)"}, // no rival
			}
			const bystander = 2
			if strings.HasPrefix(steps, "rewrite") {
				rivals = append(rivals, []string{"insert into t values (#); delete from t where id = #"})
			}
			holders := make([]*testcluster.Conn, len(rivals))
			failures := make([]error, len(rivals))
			numbered := func(sql string, i int) string { return strings.ReplaceAll(sql, "#", fmt.Sprint(i+1)) }
			inHolders := func(sql string, which ...int) {
				for _, i := range which {
					if i < len(holders) && failures[i] == nil {
						if failures[i] = holders[i].Try(sql); failures[i] != nil {
							holders[i].Do("rollback")
						}
					}
				}
			}
			for i := range holders {
				holders[i] = gateway.Connect()
				holders[i].Do(numbered("begin; insert into work values (#); insert into t values (#, #)", i))
			}
			end := "commit"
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
					inHolders("select from work", 0, 1, 3, bystander)
				case "truncate":
					end = "truncate t; commit"
				}
			}
			inHolders(end, 0, 1, 3, bystander)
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

// offerToCollect returns once the only node has collected the present tombstones, unless something holds them back.
func offerToCollect(t *testing.T, node *testcluster.Node, conn *testcluster.Conn) {
	now := conn.Text("select clock_timestamp()")
	conn.Do("select ledgerline.set_retention('1 second')")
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
