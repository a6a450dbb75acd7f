package txn

import (
	"fmt"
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
		{addKey, "update p set v = 2;" + rewrite + "delete from p; alter table c alter constraint c_p_fkey not deferrable", "insert into p values (1)"},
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

// The commit has no write in a table that its block has replaced, and so expects nothing of its rows.
func TestABlockThatLostARowLockCannotReplaceItsTable(t *testing.T) {
	t.Parallel()
	const retype = "alter table t alter w type text"
	cases := []struct{ rival, holder string }{
		{"update t set v = 10", retype}, {"delete from t", retype}, {"update t set v = 10", "truncate t"}, {"delete from t", "drop table t"},
	}
	setUp := "create table public.paid (id int primary key)"
	in := func(i int) string { return fmt.Sprintf("set local search_path = s%d;", i) }
	for i := range cases {
		setUp += fmt.Sprintf("; create schema s%d; %s create table t (id int primary key, v int, w int); insert into t values (1, 0, 0)", i, in(i))
	}
	gateway, rival := startHolderAndRival(t, setUp)
	var holders []*testcluster.Conn
	var blocks []string
	for i, c := range cases {
		holders, blocks = append(holders, gateway.Connect()), append(blocks, in(i)+c.rival)
		holders[i].Do(fmt.Sprintf("begin; %s update t set v = v + 1", in(i)))
	}
	commitDuringStall(t, gateway, rival, blocks...)
	for i, c := range cases {
		holders[i].Fails(pgerr.SerializationFailure, fmt.Sprintf("insert into public.paid values (%d); %s; commit", i, c.holder))
	}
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
