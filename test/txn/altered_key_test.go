package txn

import (
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestADeferredKeyHoldsAfterTheBlockHasAlteredItsTables(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--lease", "1m"}}).Nodes[0].Connect()
	const addKey, rewrite = "alter table c add foreign key (p) references p deferrable initially deferred;", "alter table p alter v type text;"
	for _, c := range []struct{ before, block, repair string }{
		{addKey, "update p set v = 2;" + rewrite + "delete from p", "insert into p values (1)"},
		{addKey, "set transaction isolation level repeatable read; select * from c;" + rewrite + "delete from p", "delete from c"},
		{"update c set p = 7", "insert into p values (7);" + addKey + "delete from p where id = 7", "update c set p = 1"},
		{"update c set p = 7", "insert into p values (7);" + addKey + "update p set id = 8 where id = 7", "update c set p = 8"},
		{"update c set p = 7", "update c set p = 1;" + addKey + "update c set p = 7", "insert into p values (7)"},
	} {
		for last, want := range map[string]pgerr.Code{"": pgerr.ForeignKeyViolation, c.repair: ""} {
			conn.Do("drop table if exists c, p; create table p (id int primary key, v int); create table c (id int primary key, p int)")
			conn.Do("insert into p values (1, 1); insert into c values (1, 1)")
			conn.Do(c.before)
			conn.Do("begin;" + c.block + ";" + last)
			if err := conn.Try("commit"); testcluster.Code(err) != want {
				t.Errorf("%s; %s: COMMIT ended with %v, want %q", c.block, last, err, want)
			}
		}
	}
}

// The rewrite inserts the block's rows anew, so the commit no longer expects the versions that they replaced.
func TestABlockThatLostARowLockCannotRewriteItsTable(t *testing.T) {
	t.Parallel()
	gateway, rival := startHolderAndRival(t, "create table t (id int primary key, v int, w int); insert into t values (1, 0, 0)")
	holder := gateway.Connect()
	holder.Do("begin; update t set v = v + 1")
	commitDuringStall(t, gateway, rival, "update t set v = 10")
	holder.Fails(pgerr.SerializationFailure, "alter table t alter w type text; commit")
}

func TestATriggerCannotDeleteADuplicateBeforeItIsChecked(t *testing.T) {
	t.Parallel()
	conn := testcluster.Start(t, testcluster.Options{Nodes: 1}).Nodes[0].Connect()
	conn.Do(`create table t (id int primary key); insert into t values (1);
		create function f() returns trigger language plpgsql as 'begin delete from t where id < new.id - 10; return new; end';
		create trigger g before insert on t for each row execute function f()`)
	conn.Fails(pgerr.UniqueViolation, "insert into t values (1), (20)")
	conn.Do("insert into t values (2), (20)")
	if got := conn.Text("select string_agg(id::text, ' ') from t"); got != "20" {
		t.Errorf("the table has %s, want 20", got)
	}
}
