package txn

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// startInDoubt returns once one of two shards has prepared an update of the rows up to 20. of puts one of those
// for each # of a statement, and for each @ another row of that shard. end lets the update commit.
func startInDoubt(t *testing.T) (node *testcluster.Node, of func(string) string, end func()) {
	node = testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--lease", "5m"}}).Node(1)
	writer, conn := node.Connect(), node.Connect()
	conn.Do("create table t (id int primary key, u int unique, n int, pad text); insert into t select i, i, 0 from generate_series(1, 40) i")
	const onFirst = "(id) from t where ledgerline.shard_of('t', id) = 0"
	of = strings.NewReplacer("#", conn.Text("select min"+onFirst), "@", conn.Text("select max"+onFirst)).Replace
	between := node.Point("txn.between-prepares")
	between.HoldNext()
	done := writer.Go("begin; update t set n = 1, pad = repeat('x', 10000) where id <= 20; commit") // so large that each shard gets a call
	between.AwaitHeld()
	conn.Do("set statement_timeout = '500ms'")
	awaitTrue(t, "the first shard to prepare", func() bool {
		return testcluster.Code(conn.Try(of("select from t where id = #"))) == pgerr.QueryCanceled
	})
	return node, of, func() {
		between.Release()
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnImpatientStatementGivesUpOnACommitInDoubt(t *testing.T) {
	t.Parallel()
	node, of, end := startInDoubt(t)
	conn := node.Connect()
	for _, where := range []string{"id = #", "id = # and n >= 0", "u = #", "n = 0"} {
		conn.Fails(pgerr.LockNotAvailable, of("select from t where "+where+" for update nowait"))
	}
	for id, want := range map[string]int64{"#": 0, "@": 1} {
		if got := conn.Int(of("select count(*) from (select from t where id = " + id + " for update skip locked) s")); got != want {
			t.Errorf("SKIP LOCKED gave %d rows for %s, want %d", got, id, want)
		}
	}
	conn.Do("set lock_timeout = '10ms'")
	for _, sql := range []string{"select from t where id = # for share", "delete from t where id = #", "update t set n = 9 where id = #", "update t set n = 9"} {
		conn.Fails(pgerr.LockNotAvailable, of(sql))
	}
	conn.Do("set lock_timeout = '1s'") // long enough for the update to be pushed down
	conn.Fails(pgerr.LockNotAvailable, of("update t set n = 9 where id = #"))

	conn.Do("set lock_timeout = '10min'")
	patient := conn.Go(of("begin; select from t where id = # for update; update t set n = n + 1 where id = #; commit"))
	reader := node.Connect()
	reader.Do("set lock_timeout = '10ms'; set statement_timeout = '1500ms'")
	reader.Fails(pgerr.QueryCanceled, of("select from t where id = #")) // it waits for no lock
	end()
	if err := <-patient; err != nil || conn.Int(of("select n from t where id = # for update nowait")) != 2 {
		t.Errorf("an update that had time to wait gave %v, or was lost", err)
	}
}

func TestAScanSkipsTheRowsOfACommitInDoubt(t *testing.T) {
	t.Parallel()
	node, of, end := startInDoubt(t)
	conn := node.Connect()
	conn.Do("set statement_timeout = '1min'")
	for _, sql := range []string{
		"select id from t # for update skip locked",
		"select id from t # and n = 0 order by id desc for share skip locked",
		"select id from t # and u > 0 order by u for update skip locked",
	} {
		sql = "select min(id), count(*) from (" + strings.Replace(sql, "#", "where true", 1) + ") s"
		if got := conn.Rows(sql)[0]; got != "21|20" { // those on the other shard are just locked
			t.Errorf("%s gave %s", sql, got)
		}
	}
	if got := conn.Int("update t set n = 2 where id = (select id from t order by id limit 1 for update skip locked) returning id"); got != 21 {
		t.Errorf("the first free row is %d", got)
	}
	conn.Do("set statement_timeout = '300ms'")
	conn.Fails(pgerr.QueryCanceled, of("select from t where id <= #")) // it has not been left such a page
	end()
	if got := node.Connect().Int("select sum(n) from (select n from t for update skip locked) s"); got != 22 {
		t.Errorf("after the commit the rows add up to %d", got)
	}
}

// These read the rows before they ask for their locks.
func TestASortOrAJoinDoesNotWaitForACommitInDoubt(t *testing.T) {
	t.Parallel()
	node, of, end := startInDoubt(t)
	conn := node.Connect()
	conn.Do("set statement_timeout = '1min'")
	conn.Fails(pgerr.LockNotAvailable, of("select from t where id = # and n >= 0 for update nowait"))
	conn.Fails(pgerr.LockNotAvailable, "select from t order by pad for update nowait")
	for _, sql := range []string{
		"select id from t order by pad for update skip locked",
		"select id from t join generate_series(1, 40) g on n + g = id for share of t skip locked",
	} {
		if got := conn.Rows("select min(id), count(*) from (" + sql + ") s")[0]; got != "21|20" {
			t.Errorf("%s gave %s", sql, got)
		}
	}
	for where, want := range map[string]string{"id in (#, @, 40, 41)": "@ 40", "u = #": "", "u in (#, @, 40, 41)": "@ 40"} {
		sql := of("select id from t where " + where + " and n >= 0 order by n + id for update skip locked") // by key
		if got := conn.Rows(sql); !slices.Equal(got, slices.Compact(strings.Fields(of(want)))) {
			t.Errorf("%s gave %v", sql, got)
		}
	}
	conn.Do("set lock_timeout = '10ms'")
	conn.Fails(pgerr.LockNotAvailable, "update t set n = 9 from generate_series(1, 40) g where n + g = id")
	conn.Do("set lock_timeout = 0; set statement_timeout = '300ms'")
	conn.Fails(pgerr.QueryCanceled, "select from t a join t b on a.n = b.n where a.id = 40 for update of a skip locked") // b is only read
	end()
	if got := node.Connect().Int("select sum(n) from (select n from t order by pad for update skip locked) s"); got != 20 {
		t.Errorf("after the commit the rows add up to %d", got)
	}
}
