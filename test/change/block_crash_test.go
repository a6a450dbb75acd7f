package change

import (
	"strings"
	"testing"

	"ledgerline/internal/tools/testcluster"
)

const (
	crashTables = `DROP TABLE IF EXISTS staged, written, made, version; CREATE TABLE version (n int PRIMARY KEY);
		CREATE TABLE staged (id int PRIMARY KEY, v int); INSERT INTO staged SELECT i, i FROM generate_series(1, 200) i;
		CREATE TABLE written (id int PRIMARY KEY, v int); INSERT INTO written SELECT i, i % 100 FROM generate_series(1, 200) i`
	// onlineBlock takes no lock. lockingBlock does, and builds an index by itself.
	onlineBlock = `BEGIN; CREATE UNIQUE INDEX staged_v ON staged (v); ALTER TABLE staged ALTER v TYPE text USING v * 10;
		ALTER TABLE written ADD CHECK (v < 100); CREATE TABLE made (id int); INSERT INTO version VALUES (1)`
	lockingBlock = onlineBlock + `; DELETE FROM written WHERE id > 100; CREATE UNIQUE INDEX written_v ON written (v);
		UPDATE staged SET v = v || '!' WHERE id < 50; INSERT INTO made VALUES (1)`
)

// definitions lists what DDL can change in a database. It includes the indexes that statements cannot see.
func definitions(c *testcluster.Conn) string {
	return strings.Join(c.Rows(`SELECT concat_ws(' ', table_name, column_name, data_type, is_nullable, column_default) FROM information_schema.columns WHERE table_schema = 'public'
		UNION ALL SELECT concat_ws(' ', table_name, name, state) FROM ledgerline.indexes UNION ALL SELECT conname::text FROM pg_constraint ORDER BY 1`), "\n")
}

func awaitNoJobs(t testing.TB, c *testcluster.Conn) {
	t.Helper()
	testcluster.Eventually(t, "the jobs to end", func() error {
		return c.Try("SELECT 1 / (count(*) = 0)::int FROM ledgerline.jobs WHERE finished_at IS NULL")
	})
}

func crashState(c *testcluster.Conn) string {
	return definitions(c) + c.Text("SELECT (SELECT md5(string_agg(v::text, ',' ORDER BY id)) FROM staged), (SELECT sum(id + v) FROM written), (SELECT count(*) FROM version)")
}

// The roles that a killed node has.
const (
	gateway = 1 << iota
	owner
)

// A node is killed at each step of a block and of its commit, and comes back at once.
func TestABlockIsWholeOrNothingThroughACrash(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		point   string
		killed  int
		applied bool
	}{
		{"change.built", gateway | owner, false}, {"change.built", owner, true}, {"change.staged", owner, true}, {"table.loading", gateway, false},
		{"sql.committing-ddl", gateway, false},
		{"change.commit.admitting", owner, true}, {"change.commit.admitting", gateway | owner, false},
		{"change.commit.reserved", owner, true}, {"change.commit.reserved", gateway | owner, false},
		{"change.ready", gateway, false}, {"change.committed", gateway, true}, {"change.committed", gateway | owner, true},
		{"change.commit.installing", owner, true}, {"change.commit.installing", gateway | owner, true}, {"change.commit.retiring", gateway | owner, true},
	} {
		t.Run(c.point+" "+[]string{gateway: "gateway", owner: "owner", gateway | owner: "both"}[c.killed], func(t *testing.T) {
			f := start(t, testcluster.Options{Shards: 2, Flags: withShortLease})
			for _, block := range []string{onlineBlock, lockingBlock} {
				if c.point == "table.loading" && block == onlineBlock {
					continue
				}
				f.crashBlock(block, c.killed, c.point, c.applied)
			}
		})
	}
}

// crashBlock kills a node when a block reaches a point. applied says whether that alone lets the block take effect.
func (f *fixture) crashBlock(block string, roles int, point string, applied bool) {
	f.admin.Do(crashTables)
	f.admin.Do(block + "; COMMIT")
	after := crashState(f.admin)
	f.admin.Do(crashTables)
	before := crashState(f.admin)

	f.findRoles()
	through, killed := f.victim, f.owner
	if roles == gateway {
		killed = through
	} else if roles != owner {
		through = killed
	}
	held := killed.Point(point)
	held.Hold()
	done := through.Connect().Go(block + "; COMMIT")
	held.AwaitHeld()
	killed.Kill()
	killed.Restart()
	err := <-done
	f.awaitServing()
	f.findRoles()
	awaitNoJobs(f, f.admin)

	want := before
	switch code := testcluster.Code(err); {
	case through != killed && err != nil && code != "40001" && code != "57P03": // it may lose its row locks with their leader
		f.Fatalf("the block has failed with %v", err)
	case through != killed && err == nil, through == killed && applied:
		want = after
	}
	for _, n := range f.Nodes {
		f.want("the database", crashState(n.Connect()), want)
	}
	for _, index := range f.admin.Rows("SELECT indexname FROM pg_indexes WHERE indexname IN ('staged_v', 'written_v')") {
		f.want("missing and extra entries", f.admin.Text("SELECT missing, extra FROM ledgerline.check_index($1)", index), "0|0")
	}
	f.admin.Do("INSERT INTO written VALUES (0, -1); ALTER TABLE staged ADD w int")
	f.wantNoLeak()
}

// The gateway and the owner die just before the commit point. The owner would allow a live gateway
// a minute to commit so many bytes, which the write must not wait for.
func TestARestartedGatewayKeepsNoTableOffline(t *testing.T) {
	t.Parallel()
	n := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2}).Node(1)
	migrator := n.Connect()
	migrator.Do("CREATE TABLE t (id int PRIMARY KEY, secret text, n int); INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 2); CREATE TABLE bulk (s text)")
	migrator.Do("BEGIN; UPDATE t SET n = 7 WHERE id = 1; INSERT INTO bulk SELECT repeat('x', 100000) FROM generate_series(1, 130)")
	n.Point("change.ready").KillNode()
	if migrator.Try("ALTER TABLE t DROP secret, ADD UNIQUE (n); COMMIT") == nil {
		t.Fatal("the block has outlived its node")
	}
	n.AwaitExit()
	n.Start()
	n.AwaitServing()
	other := n.Connect()
	other.Do("SET lock_timeout = '10s'")
	other.Do("INSERT INTO t VALUES (3, 'c', 2)")
	awaitNoJobs(t, other)
	other.Do("INSERT INTO t VALUES (4, 'd', 2)")
}
