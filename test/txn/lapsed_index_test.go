package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// A node that has no lease skips versions, and so never learns of the index in which the rival had the value.
func TestABlockDoesNotMissAnIndexThatCameAndWentInALapse(t *testing.T) {
	t.Parallel()
	const (
		rewrite = "alter table @ alter u type int using u + 0|"
		reindex = "reindex index @_u|"
		replace = "create unique index @_next on @ (u)|drop index @_u|"
		rival   = "insert into @ values (8, 7)|delete from @ where u = 7|"
		retry   = pgerr.SerializationFailure
	)
	type across struct {
		row, steps string
		want       pgerr.Code
	}
	for name, cases := range map[string][]across{
		"locks kept": {
			{"7, 7", rewrite + rival + reindex, retry},
			{"7, 7", replace + rival + rewrite, retry},
			{"7, null", rewrite + reindex, ""},
			{"7, 7", "create unique index on @ (pad)|create index on @ (u)", ""},
		},
		"locks lost": {
			{"7, 7", reindex + rival + reindex, retry},
			{"7, null", reindex + reindex, ""},
			{"7, 7", "create unique index on @ (pad)", ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var faults []string
			if name == "locks kept" { // also through a stall of the leader or the gateway
				faults = []string{"replica.long-election-timeout", "shard.keep-locks"}
			}
			cluster, gateway, _ := startWithGateway(t, 4, faults...)
			conn := cluster.Node(int(gateway.ID)%4 + 1).Connect()
			in := func(sql string, i int) string { return strings.ReplaceAll(sql, "@", fmt.Sprint("t", i)) }
			holders := make([]*testcluster.Conn, len(cases))
			for i, c := range cases {
				holders[i] = gateway.Connect()
				holders[i].Do(in("create table @ (id int primary key, u int, pad int); create unique index @_u on @ (u); insert into @ values (0, 0)", i))
				holders[i].Do(in("begin; insert into @ values ("+c.row+")", i))
			}
			gateway.SetFault("lease.never-adopt", true)
			if name == "locks lost" {
				gateway.Pause()
			}
			for i, c := range cases {
				for step := range strings.SplitSeq(c.steps, "|") {
					conn.Do(in(step, i))
				}
			}
			gateway.Resume()
			gateway.SetFault("lease.never-adopt", false)
			gateway.AwaitServing()
			for i, c := range cases {
				if err := holders[i].Try("commit"); testcluster.Code(err) != c.want {
					t.Errorf("a block with the row (%s) got %v after %q, want the code %q", c.row, err, c.steps, c.want)
				}
			}
		})
	}
}

// The rival commits under the last version in which the old index counts, after the block has looked there.
func TestABlockFindsARivalThatIsAVersionBehind(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 4, Flags: []string{"--lease", "5m"}})
	ahead, behind := cluster.Node(1), cluster.Node(2)
	holder, conn, rival := ahead.Connect(), ahead.Connect(), behind.Connect()
	version := func(n *testcluster.Node) float64 { return n.Metric("ledgerline_lease_version") }
	const ranged = " on t (u) with (route_by = 'range(u, 1)')" // so that no two indexes share their locks
	conn.Do("create table work (id int)")
	for change, writeOnly := range map[string]string{
		"reindex index j": "change.down.write-only",
		"drop index j; create unique index k" + ranged: "change.commit.retiring",
	} {
		conn.Do("drop table if exists t; create table t (id int primary key, u int); create unique index i on t (u); insert into t values (0, 0)")
		holder.Do("begin; insert into t values (7, 7)")
		conn.Do("create unique index j" + ranged)
		conn.Do("drop index i")
		step := cluster.Points(writeOnly)
		step.Hold()
		changed := conn.Go(change)
		step.AwaitHeld()
		for _, n := range []*testcluster.Node{ahead, behind} {
			watcher := n.Connect()
			awaitTrue(t, "the index to be write-only", func() bool {
				return watcher.Int("select count(*) from ledgerline.indexes where state = 'write-only'") == 1
			})
		}
		awaitTrue(t, "one version", func() bool { return version(ahead) == version(behind) })
		behind.SetFault("lease.never-adopt", true)
		step.Release()
		awaitTrue(t, "the next version", func() bool { return version(ahead) > version(behind) })
		holder.Do("table work")
		rival.Do("insert into t values (8, 7); delete from t where u = 7")
		holder.Fails(pgerr.SerializationFailure, "commit")
		behind.SetFault("lease.never-adopt", false)
		if err := <-changed; err != nil {
			t.Fatal(err)
		}
	}
}

// After a REINDEX the commit would find the rival through the new index, but that is then replaced too.
func TestABlockThatHasLostItsLockDoesNotForgetItsFirstIndex(t *testing.T) {
	t.Parallel()
	cluster, gateway, conn := startWithGateway(t, 4)
	holder, bystander := gateway.Connect(), gateway.Connect()
	conn.Do("create table t (id int primary key, u int); create unique index i on t (u); create table work (id int); insert into t values (0, 0)")
	holder.Do("begin; insert into t values (7, 7)")
	bystander.Do("begin; insert into t values (9, 9)")
	restartLeader(t, cluster, conn)
	conn.Do("insert into t values (8, 7)")
	conn.Do("delete from t where u = 7")
	conn.Do("reindex index i")
	holder.Do("table work")
	bystander.Do("table work")
	conn.Do("create unique index j on t (u)")
	conn.Do("drop index i")
	holder.Fails(pgerr.SerializationFailure, "commit")
	bystander.Do("commit")
}

// In a lapse the node does not hold garbage collection back, and afterwards it may not know at once what has been collected.
func TestABlockDoesNotTrustAnOldSafePoint(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1, Flags: []string{"--lease", "10s", "--retention", "1s"}})
	gateway := cluster.Node(int(cluster.Nodes[0].Connect().Int("select id from ledgerline.nodes order by replicas limit 1")))
	conn := cluster.Node(int(gateway.ID)%4 + 1).Connect()
	holders := map[string]*testcluster.Conn{"kept": gateway.Connect(), "rebuilt": gateway.Connect()}
	for table, holder := range holders {
		in := strings.NewReplacer("@", table).Replace
		holder.Do(in("create table @ (id int primary key, u int); create unique index @_old on @ (u); insert into @ values (0, 0)"))
		holder.Do(in("begin; insert into @ values (7, 7)"))
		for _, sql := range []string{"create unique index @_u on @ (u)", "drop index @_old", "insert into @ values (8, 7)", "delete from @ where u = 7"} {
			conn.Do(in(sql))
		}
	}
	gateway.SetFault("txn.deaf-limits", true)
	gateway.SetFault("cut-etcd", true)
	outlastRetention(t, conn)
	collected := cluster.Node(int(conn.Int("select min(leader) from ledgerline.shards"))).Point("shard.collected")
	collected.AwaitHits(collected.Hits() + 2)
	conn.Do("vacuum full")
	gateway.SetFault("cut-etcd", false)
	gateway.AwaitServing()
	conn.Do("reindex index rebuilt_u")
	for table, holder := range holders {
		if err := holder.Try("commit"); testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("the block on table %s got %v", table, err)
		}
	}
}
