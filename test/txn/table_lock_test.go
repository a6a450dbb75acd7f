package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
	"ledgerline/internal/tools/tier"
)

func TestTableLockScripts(t *testing.T) {
	t.Parallel()
	tier.Long(t)
	c := startWithoutElections(t, 0)
	playAll(t, "testdata/table_locks", false, func(i int) *session { return ledgerlineSession(c, i) })
}

func TestTableLockScriptsOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	defer testcluster.Connect(t, *postgres).Do("drop table test")
	playAll(t, "testdata/table_locks", false, postgresSessions(t))
}

var lockModes = []string{"access share", "row share", "row exclusive", "share update exclusive", "share", "share row exclusive", "exclusive", "access exclusive"}

// lockConflicts has, for each statement, the modes of LOCK TABLE that it conflicts with.
var lockConflicts = []struct{ statement, conflicts string }{
	{"lock test in access share mode", ".......X"},
	{"lock test in row share mode", "......XX"},
	{"lock test in row exclusive mode", "....XXXX"},
	{"lock test in share update exclusive mode", "...XXXXX"},
	{"lock test in share mode", "..XX.XXX"},
	{"lock test in share row exclusive mode", "..XXXXXX"},
	{"lock test in exclusive mode", ".XXXXXXX"},
	{"lock test", "XXXXXXXX"},
	{"select * from test where id = 1", ".......X"},
	{"select (select count(*) from seen)", ".......X"},
	{"declare c cursor for select * from test", ".......X"},
	{"copy test to stdout", ".......X"},
	{"select * from test where id = 1 for update", "......XX"},
	{"insert into child values (1)", "......XX"},
	{"insert into test values (3, 30)", "....XXXX"},
	{"insert into test values (1, 0) on conflict (id) do update set value = 0", "....XXXX"},
	{"update test set value = 0 where id = 1", "....XXXX"},
	{"with gone as (delete from test where id = 2 returning id) select * from gone", "....XXXX"},
	{"comment on column test.value is 'v'", "...XXXXX"},
	{"alter table test set (fillfactor = 50)", "...XXXXX"},
	{"create table other (id int references test)", "..XXXXXX"},
	{"alter table child add foreign key (parent) references test not valid", "..XXXXXX"},
	{"alter table test add extra int", "XXXXXXXX"},
	{"alter table test rename value to v", "XXXXXXXX"},
	{"alter table child drop constraint child_parent_fkey", "XXXXXXXX"},
	{"drop index by_value", "XXXXXXXX"},
	{"drop table child", "XXXXXXXX"},
	{"truncate test cascade", "XXXXXXXX"},
}

func TestTableLocksConflict(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	checkConflicts(t, c.Nodes[0].Connect(), c.Nodes[1].Connect())
}

func TestTableLocksConflictOnPostgres(t *testing.T) {
	if *postgres == "" {
		t.Skip("needs -postgres")
	}
	checkConflicts(t, testcluster.Connect(t, *postgres), testcluster.Connect(t, *postgres))
}

// checkConflicts has each statement come before each mode of LOCK TABLE, and after it.
func checkConflicts(t *testing.T, user, locker *testcluster.Conn) {
	user.Do(`create table test (id int primary key, value int); create index by_value on test (value); create view seen as select * from test;
		create table child (parent int references test); insert into test values (1, 10), (2, 20)`)
	defer user.Do("drop table test, child cascade")
	for _, c := range lockConflicts {
		var before, after string
		outcome := func(err error) string {
			if err != nil && testcluster.Code(err) != pgerr.LockNotAvailable {
				t.Fatalf("%s: %v", c.statement, err)
			}
			return map[bool]string{true: ".", false: "X"}[err == nil]
		}
		user.Do("begin; " + c.statement)
		for _, mode := range lockModes {
			before += outcome(locker.Try("begin; lock test in " + mode + " mode nowait"))
			locker.Do("rollback")
		}
		user.Do("rollback")
		for i, mode := range lockModes {
			locker.Do("begin; lock test in " + mode + " mode")
			timeout := map[byte]string{'X': "1ms", '.': "1min"}[c.conflicts[i]]
			after += outcome(user.Try(fmt.Sprintf("begin; set local lock_timeout = '%s'; %s", timeout, c.statement)))
			user.Do("rollback")
			locker.Do("rollback")
		}
		locker.Do("begin; lock test; rollback") // a release that etcd is slow to take outlasts its transaction
		if before != c.conflicts || after != c.conflicts {
			t.Errorf("%s: keeps out %s and waits for %s, want %s", c.statement, before, after, c.conflicts)
		}
	}
}

// deadlockScripts are scripts as in testdata. They are played once, since each waits for a second.
var deadlockScripts = map[string]string{
	"two writers that lock": `
		A begin; insert into test values (3, 30)
		B begin; insert into test values (4, 40)
		A lock table test in share mode => blocks
		B lock table test in share mode => ERROR 40P01
		A => LOCK TABLE`,
	"a table and a row": `
		A begin; update test set value = 0 where id = 1
		B begin; update test set value = 1 where id = 1 => blocks
		A lock table test in share mode => ERROR 40P01
		B => UPDATE 1`,
	"a table and an advisory lock": `
		A begin; lock table test
		B select pg_advisory_lock(1)
		A select 'got' from pg_advisory_xact_lock(1) => blocks
		B select * from test => ERROR 40P01
		B select pg_advisory_unlock(1) => t
		A => got`,
	"two changes": `
		A create table other (id int)
		A begin; alter table test add a int
		B begin; alter table other add b int
		A alter table other add a int => blocks
		B alter table test add b int => ERROR 40P01
		A => ALTER TABLE`,
	"a statement gives way to a migration": `
		A create table other (id int)
		A begin; lock table test
		B begin; insert into other values (1)
		B delete from test => blocks
		A lock table other => LOCK TABLE
		B => ERROR 40P01`,
	"a cycle through a queue fails nobody": `
		A create table other (id int primary key); insert into other values (1)
		A begin; insert into test values (3, 30)
		B begin; select * from other for update
		C begin; lock table test => blocks
		A select * from other for update => blocks
		B savepoint s; lock table test in row exclusive mode nowait => ERROR 55P03
		B rollback to s
		B insert into test values (4, 40) => INSERT 0 1
		B commit
		A => 1
		A commit
		C => LOCK TABLE
		C select count(*) from test => 4`,
	"a job waits for a row": `
		A begin; update test set value = 0 where id = 1
		B alter table test add r float8 default random() => blocks
		A lock table test in access share mode => ERROR 40P01
		B => ALTER TABLE`,
}

func TestDeadlocksWithTableLocks(t *testing.T) {
	t.Parallel()
	tier.Long(t)
	c := startWithoutElections(t, 0)
	admin := c.Nodes[0].Connect()
	for name, script := range deadlockScripts {
		admin.Do("drop table if exists test, other; create table test (id int primary key, value int)")
		if err := play(func(i int) *session { return blockedSession(c, i) }, 0, false, script); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// blockedSession counts a statement as blocked only once some session or job waits for a lock that none did before.
// The latest wait of a cycle gives up, and a starved node dates its waits ahead. So that date must have passed too.
func blockedSession(c *testcluster.Cluster, i int) *session {
	s, observer := ledgerlineSession(c, i), c.Nodes[i].Connect()
	s.lockRequests = func() int64 {
		// pg_locks also has a request for a table that has yet to reach its queue.
		waits := int64(c.Nodes[i].Point("tablelock.wait").Hits()) +
			observer.Int("select count(*) from pg_locks where not granted and locktype in ('tuple', 'advisory')")
		for _, began := range observer.Rows("select ledgerline.timestamp_at(waitstart) from pg_locks where waitstart is not null") {
			// A statement waits until its snapshot is in the past on every node.
			_ = observer.Try("begin isolation level repeatable read; set transaction snapshot '" + began + "'; select 1") // or it is too old
			observer.Do("rollback")
		}
		return waits
	}
	return s
}

// fences lists the tables whose writers a session keeps out.
const fences = `select distinct table_name from pg_locks where locktype = 'relation' and pid = pg_backend_pid()
	and mode in ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock') order by 1`

func TestDueLocksAreTakenBeforeWorkOnRows(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	conn := c.Nodes[0].Connect()
	conn.Do(`create table a (id int primary key, v int); create table b (id int primary key, v int); create table under_a (id int references a);
		create table versions (id serial primary key, name text unique, at timestamptz); insert into versions (name) values ('x');
		create table owner (id int primary key); create table owned (id int references owner on delete cascade)`)
	const ddl = "alter table a add w int; "
	for block, want := range map[string]string{
		ddl + "create index on b (v); drop table under_a":                                   "under_a",
		"update b set v = 1; select * from a; " + ddl:                                       "",
		"create table copied as select * from b; " + ddl:                                    "a",
		ddl + "select count(*) from pg_class join pg_index on oid = indrelid; select 1":     "",
		"create table copied as table b with no data; " + ddl:                               "",
		ddl + "explain select * from b":                                                     "",
		ddl + "insert into versions (name, at) values ('y', now()) returning id":            "",
		ddl + "insert into versions (name) values ('x') on conflict (name) do nothing":      "",
		ddl + "update versions set name = 'y' where name = 'x'; delete from b where id = 1": "",
		ddl + "savepoint s; select * from b; rollback to s; alter table b add w int":        "a",
		ddl + "select * from b":                                                                "a",
		ddl + "copy b to stdout":                                                               "a",
		ddl + "create table copied as select * from b":                                         "a",
		ddl + "insert into a values (1)":                                                       "a",
		ddl + "insert into under_a values (null)":                                              "a",
		ddl + "insert into b values (1), (2)":                                                  "a",
		ddl + "insert into b values ((select max(id) + 1 from versions))":                      "a",
		ddl + "update b set v = 0 where v = 1":                                                 "a",
		ddl + "delete from owner where id = 1":                                                 "a",
		ddl + "savepoint s; select * from b; rollback to s; select * from b":                   "a",
		ddl + "select * from versions; alter table b add w int":                                "a b",
		"create table fresh (id int); insert into fresh select id from b; drop table b":        "b",
		"alter table b add foreign key (v) references a not valid; update versions set id = 2": "a b",
	} {
		conn.Do("begin; " + block)
		shows(t, conn, fences+" -- after "+block, strings.Fields(want)...)
		conn.Do("rollback")
	}
}

func TestDDLAloneNeitherWaitsForWritersNorHoldsThemUp(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	migration, writer := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	migration.Do("create table a (id int primary key, v int); insert into a values (1, 1)")
	writer.Do("set lock_timeout = '10s'; begin; update a set v = 2")
	migration.Do("set lock_timeout = '10s'; begin; alter table a add w int")
	writer.Do("commit; insert into a values (2, 2)")
	migration.Do("commit")
}

func TestASnapshotFromBeforeADueLock(t *testing.T) {
	t.Parallel()
	c := startWithoutElections(t, 0)
	migration, writer := c.Nodes[0].Connect(), c.Nodes[1].Connect()
	migration.Do("create table a (id int primary key, v int); create table b (id int); insert into a values (1, 1), (2, 2)")

	migration.Do("begin isolation level repeatable read; alter table a add w int")
	writer.Do("insert into a values (3, 3)")
	if rows := migration.Int("select count(*) from a"); rows != 3 {
		t.Errorf("the block sees %d rows, and so not the write that came before its lock", rows)
	}
	migration.Do("rollback")

	for write, want := range map[string]pgerr.Code{
		"insert into b values (1)":    "",
		"insert into a values (4, 4)": pgerr.SerializationFailure,
		"update a set v = 0":          pgerr.SerializationFailure,
		"delete from a where id = 1":  pgerr.SerializationFailure,
	} {
		migration.Do("begin isolation level repeatable read; select * from b; alter table a add w int")
		writer.Do(write)
		if err := migration.Try("select * from a"); testcluster.Code(err) != want {
			t.Errorf("after %s: %v, want %q", write, err, want)
		}
		migration.Do("rollback")
	}
}
