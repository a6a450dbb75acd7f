package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
	"ledgerline/internal/tools/testcluster"
)

// lockKinds has each way for a block to lock something, and what that forbids a rival. # is a number that only the one case uses.
// The row # exists, and -# is free as a key and as a value. Each of a rival's queries is a transaction.
var lockKinds = []struct {
	name, holder string
	rival        []string
}{
	{"an update", "update t set pad = '1' where id = #", []string{"select from t where id = # for share; select"}},
	{"a deletion", "delete from t where id = #", []string{"insert into child values (#, #)"}},
	{"FOR UPDATE", "select from t where id = # for update", []string{"select from t where id = # for key share; select"}},
	{"FOR NO KEY UPDATE", "select from t where id = # for no key update", []string{"select from t where id = # for no key update; select"}},
	{"FOR SHARE", "select from t where id = # for share", []string{"update t set pad = '2' where id = #"}},
	{"FOR KEY SHARE", "select from t where id = # for key share", []string{"select from t where id = # for update; select"}},
	{"a parent", "insert into child values (#, #)", []string{"delete from t where id = #", "insert into t values (#, #)"}},
	{"a key, against a block", "insert into t values (-#, null)", []string{"insert into t values (-#, null); delete from t where id = -#"}},
	{"a key, against statements", "insert into t values (-#, null)", []string{"insert into t values (-#, null)", "delete from t where id = -#"}},
	{"a key that is given up", "insert into t values (-#, null); delete from t where id = -#", []string{"insert into t values (-#, null); insert into work values (-#); delete from t where id = -#"}},
	{"a value, against a block", "insert into t values (-#, -#)", []string{"insert into t values (-#00, -#); delete from t where id = -#00"}},
	{"a value, against statements", "update t set u = -# where id = #", []string{"insert into t values (-#00, -#)", "delete from t where id = -#00"}},
	{"a value that is given up", "insert into t values (-#, -#); delete from t where id = -#", []string{"insert into t values (-#00, -#)", "delete from t where id = -#00"}},
	{"a value that is given up, and kept by the rival", "insert into t values (-#, -#); delete from t where id = -#", []string{"insert into t values (-#00, -#)"}},
	{"an upsert", "insert into t values (-#, -#) on conflict (u) do nothing", []string{"insert into t values (-#00, -#) on conflict (u) do nothing"}},
	{"a table", "lock locked", []string{"insert into locked values (#)"}},
	{"an advisory lock", "select pg_advisory_xact_lock(#)", []string{"select pg_advisory_xact_lock(#)"}},
}

// A rival has to wait for a lock, or else its holder gets 40001, whatever has become of the shard or the index that had it.
func TestEachKindOfLockHoldsOrFailsItsTransaction(t *testing.T) {
	t.Parallel()
	const split = "select ledgerline.wait_job(ledgerline.split_shards(2 * (select count(*)::int from ledgerline.shards)))"
	run := func(sql string) func(*testcluster.Cluster, *testcluster.Conn) {
		return func(_ *testcluster.Cluster, conn *testcluster.Conn) { conn.Do(sql) }
	}
	for _, e := range []struct {
		name   string
		nodes  int
		keeps  bool // it costs no lock
		happen func(*testcluster.Cluster, *testcluster.Conn)
	}{
		{"failover", 4, false, func(c *testcluster.Cluster, conn *testcluster.Conn) { restartLeader(t, c, conn) }},
		{"split", 1, true, run(split)},
		{"reindex", 1, true, run("reindex table t")},
		{"another index", 1, false, func(_ *testcluster.Cluster, conn *testcluster.Conn) {
			conn.Do("create unique index next on t (u)")
			conn.Do("drop index by_u; alter index next rename to by_u")
		}},
		{"rewrite", 1, false, run("alter table t alter pad type text using pad || ''")},
	} {
		t.Run(e.name, func(t *testing.T) {
			t.Parallel()
			cluster, gateway, conn := startWithGateway(t, e.nodes)
			conn.Do(`create table t (id int primary key, u int, pad text); create unique index by_u on t (u);
				create table child (id int primary key, parent int references t on delete cascade);
				create table locked (id int); create table work (id int primary key)`)
			conn.Do("insert into t select i, i from generate_series(100, 299) i")
			if e.nodes == 1 { // so that commits span shards
				conn.Do("select ledgerline.wait_job(ledgerline.split_shards(3))")
			}
			for round, when := range []string{"before", "after"} {
				if e.name == "another index" && when == "after" {
					break // the holders keep the safe point back: see TestABlockFindsARivalInAnIndexThatIsGone
				}
				numbered := func(sql string, kind int) string { return strings.ReplaceAll(sql, "#", fmt.Sprint(100*(round+1)+kind)) }
				holders := make([]*testcluster.Conn, len(lockKinds))
				for i, kind := range lockKinds {
					holders[i] = gateway.Connect()
					holders[i].Do(numbered("begin; insert into work values (#); "+kind.holder, i))
				}
				bystander := gateway.Connect()
				bystander.Do(numbered("begin; insert into t values (-#, -#)", len(lockKinds)))
				e.happen(cluster, conn)
				passed := make([]bool, len(lockKinds))
				for i, kind := range lockKinds {
					for _, sql := range kind.rival {
						if !passesWithoutWait(t, conn, numbered(sql, i)) {
							break
						}
						passed[i] = true
					}
				}
				if e.name == "rewrite" { // the rivals' traces must follow their keys
					conn.Do(split)
				}
				bystander.Do("commit")
				if when == "after" {
					outlastRetention(t, conn)
				}
				for i, kind := range lockKinds {
					err := holders[i].Try("commit")
					if err == nil && passed[i] || err != nil && (e.keeps || testcluster.Code(err) != pgerr.SerializationFailure) {
						t.Errorf("%s, %s the retention: the commit gave %v, and that the rival got past is %t", kind.name, when, err, passed[i])
					}
				}
			}
		})
	}
}

// startWithGateway starts one shard. If there are over three nodes, the gateway has no replica.
func startWithGateway(t *testing.T, nodes int, faults ...string) (*testcluster.Cluster, *testcluster.Node, *testcluster.Conn) {
	cluster := testcluster.Start(t, testcluster.Options{Nodes: nodes, Shards: 1, Flags: []string{"--lease", "10s", "--retention", "10m"}, Faults: faults})
	gateway := cluster.Node(int(cluster.Nodes[0].Connect().Int("select id from ledgerline.nodes order by replicas limit 1")))
	return cluster, gateway, gateway.Connect()
}

// restartLeader makes the only shard lose its locks.
func restartLeader(t *testing.T, cluster *testcluster.Cluster, conn *testcluster.Conn) {
	var id int
	testcluster.Eventually(t, "a leader", func() error {
		_, err := fmt.Sscan(conn.Text("select min(leader) from ledgerline.shards"), &id)
		return err
	})
	leader := cluster.Node(id)
	leader.Kill()
	leader.Start()
	leader.AwaitReady()
	testcluster.Eventually(t, "a new leader", func() error { return conn.Try("table work") })
}

// passesWithoutWait reports whether a transaction commits. If it meets a lock, it is rolled back.
func passesWithoutWait(t *testing.T, conn *testcluster.Conn, sql string) bool {
	conn.Do("set lock_timeout = '20ms'")
	defer conn.Do("reset lock_timeout")
	err := conn.Try(sql)
	if code := testcluster.Code(err); err != nil && code != pgerr.LockNotAvailable && code != pgerr.SerializationFailure {
		t.Errorf("%s: %v", sql, err)
	}
	return err == nil
}

// outlastRetention returns once the shards may collect the tombstones that they have now.
func outlastRetention(t *testing.T, conn *testcluster.Conn) {
	snapshot := conn.Text("select pg_export_snapshot()")
	conn.Do("select ledgerline.set_retention('1 second')")
	awaitTrue(t, "the retention to pass", func() bool {
		return conn.Text("select ledgerline.timestamp_at(oldest) > "+snapshot+" from ledgerline.history") == "t"
	})
	awaitTrue(t, "the safe point to follow", func() bool {
		defer conn.Do("rollback")
		return testcluster.Code(conn.Try("begin isolation level repeatable read; set transaction snapshot '"+snapshot+"'")) == pgerr.SnapshotTooOld
	})
	conn.Do("vacuum full")
}

// The table is offline during that commit, so only a statement that was waiting already can get the lock.
// Without its own weaker lock, or with TRUNCATE, the block would lock readers out, and the rival would never reach the row.
func TestABlockThatReplacesATableNoticesALockLostInItsCommit(t *testing.T) {
	t.Parallel()
	cluster, gateway, conn := startWithGateway(t, 4)
	conn.Do("create table work (id int primary key)")
	blocks := []string{"update @ set v = 1; drop table @", "select from @ for update; drop table @", "select from @ for key share; drop table @"}
	in := func(sql string, i int) string { return strings.ReplaceAll(sql, "@", fmt.Sprint("t", i)) }
	for i := range blocks {
		conn.Do(in("create table @ (id int primary key, v int); insert into @ values (1, 0)", i))
	}
	asked := gateway.Point("table.replaced-confirmed")
	asked.Hold()
	var holders, rivals []<-chan error
	waiters := func() int { return int(conn.Int("select count(*) from pg_locks where not granted")) }
	for i, block := range blocks {
		holder := gateway.Connect()
		holder.Do(in(fmt.Sprintf("begin isolation level serializable; lock @ in share mode; insert into work values (%d); %s", i, block), i))
		rivals = append(rivals, gateway.Connect().Go(in("begin; select from @ for update; commit", i)))
		awaitTrue(t, "the rival to wait", func() bool { return waiters() > i })
		holders = append(holders, holder.Go("commit"))
		asked.AwaitHits(i + 1)
	}
	restartLeader(t, cluster, conn)
	for i := range blocks {
		awaitTrue(t, "the rival to end", func() bool { return len(rivals[i]) > 0 })
	}
	asked.Release()
	for i, block := range blocks {
		if err := <-holders[i]; testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("%q lost its lock, and its commit gave %v; the rival's gave %v", block, err, <-rivals[i])
		}
	}
}

// The rival's mark is stored some time after its commit, if that has spanned shards.
func TestABlockFindsTheMarkOfARivalThatHasJustCommitted(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4}).Node(1)
	holder, rival := node.Connect(), node.Connect()
	rival.Do("create table t (id int primary key, pad int); insert into t values (0); create table work (id int)")
	const block = "begin; insert into t values (7); insert into work select generate_series(1, 20); delete from t where id = 7"
	holder.Do(block)
	rival.Do("alter table t alter pad type numeric")
	holder.Do("table t")
	rival.Do(block + "; commit")
	holder.Fails(pgerr.SerializationFailure, "commit")
}

func TestABlockFindsARivalInAnIndexWithReorderedColumns(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder := node.Connect()
	conn.Do("create table t (u int, v int); create unique index i on t (u, v); insert into t values (0, 0)")
	holder.Do("begin; insert into t values (7, 0)")
	conn.Do("create unique index on t (v, u); drop index i")
	conn.Do("insert into t values (7, 0); delete from t where u = 7")
	holder.Fails(pgerr.SerializationFailure, "commit")
}

func TestARowLockDoesNotOutliveItsTable(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder := node.Connect()
	conn.Do("create table t (id int primary key); insert into t values (1)")
	holder.Do("begin; select from t for update; truncate t; insert into t values (1); select from t for update; commit")
	for _, ddl := range []string{"truncate t", "drop table t; create table t (id int primary key)", "alter table t rename to old; create table t (id int)"} {
		holder.Do("begin; select from t for update")
		conn.Do(ddl)
		conn.Do("insert into t values (1); select from t for update")
		holder.Fails(pgerr.SerializationFailure, "commit")
	}
}

func awaitTrue(t *testing.T, what string, condition func() bool) {
	t.Helper()
	testcluster.Eventually(t, what, func() error {
		if !condition() {
			return errors.New("not yet")
		}
		return nil
	})
}

// The new index has the value on another shard, which knows nothing of the lock. See journal 2703.
func TestKnownBugAReindexThatMovesAValueFailsAnOpenUpsert(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 8}).Node(1)
	conn, writer := node.Connect(), node.Connect()
	conn.Do("create table hits (id serial primary key, page int); insert into hits (page) values (0)")
	conn.Do("create unique index by_page on hits (page) with (route_by = 'range(page, 1)')")
	const upsert = "insert into hits (page) select generate_series(%d, %d) on conflict (page) do nothing"
	writer.Do("begin; " + fmt.Sprintf(upsert, 1, 32))
	conn.Do("reindex index by_page")
	for page := 1; page <= 32 && !passesWithoutWait(t, conn, fmt.Sprintf(upsert, page, page)); page++ {
	}
	conn.Do("delete from hits")
	err := writer.Try("commit")
	if err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
		t.Fatal(err)
	}
	knownbug.Expect(t, err)
}

// The block has had that value only under a lock in the present index.
func TestABlockMayTakeAValueThatWasFreedAfterItsIndexChanged(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 4}).Node(1)
	block, conn := node.Connect(), node.Connect()
	for _, change := range []string{"reindex index i", "create unique index j on t (u); drop index i", "alter table t alter u type numeric"} {
		conn.Do("drop table if exists t; create table t (id int primary key, u int); insert into t values (1, 1), (2, 2)")
		if strings.HasPrefix(change, "reindex") {
			conn.Do("create unique index i on t (u) with (route_by = 'range(u, 10)')")
		} else {
			conn.Do("create unique index i on t (u)")
		}
		block.Do("begin; insert into t values (7, 7)")
		conn.Do(change)
		conn.Do("insert into t values (3, 3); delete from t where id in (2, 3)")
		if err := block.Try("insert into t values (2, 2), (3, 3); commit"); err != nil {
			t.Errorf("after %q: %v", change, err)
		}
	}
}
