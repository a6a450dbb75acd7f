package txn

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

func TestABlockFindsARivalInASuccessorWithOtherKeys(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder, bystander := node.Connect(), node.Connect()
	for _, c := range []struct{ old, widen, new string }{
		{old: "email", new: "lower(email)"},
		{old: "tenant, email", new: "email"},
		{old: "email", widen: "alter table t alter email type text", new: "email"},
		{old: "tenant", widen: "alter table t alter tenant type bigint", new: "tenant"},
	} {
		conn.Do("drop table if exists t; create table t (id int primary key, tenant int, email varchar(9)); create unique index old on t (" + c.old + "); insert into t values (0)")
		holder.Do("begin; insert into t values (1, 1, 'a')")
		bystander.Do("begin; insert into t values (2, 2, 'b')")
		conn.Do(c.widen)
		conn.Do("create unique index on t (" + c.new + ")")
		conn.Do("drop index old")
		conn.Do("insert into t values (3, 1, 'a'); delete from t where id = 3; delete from t where id = 0")
		if err := holder.Try("commit"); testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("after (%s) had replaced (%s), the block got %v", c.new, c.old, err)
		}
		bystander.Do("commit")
	}
}

func TestABlockThatHasLostItsLockLooksInAnIndexThatItRetires(t *testing.T) {
	t.Parallel()
	cluster, gateway, conn := startWithGateway(t, 4)
	conn.Do("create table work (id int)")
	type block struct {
		*testcluster.Conn
		change, rival string
		want          pgerr.Code
	}
	var blocks []block
	for _, change := range []string{"reindex index @_u", "create unique index on @ (u); drop index @_u"} {
		for value, want := range map[string]pgerr.Code{"7": pgerr.SerializationFailure, "8": ""} {
			in := strings.NewReplacer("@", fmt.Sprint("t", len(blocks)), "#", value).Replace
			b := block{gateway.Connect(), in(change), in("insert into @ values (8, #)|delete from @ where id = 8"), want}
			b.Do(in("create table @ (id int primary key, u int); create unique index @_u on @ (u); insert into @ values (0, 0)"))
			b.Do(in("begin; insert into @ values (7, 7)"))
			blocks = append(blocks, b)
		}
	}
	restartLeader(t, cluster, conn)
	for _, b := range blocks {
		for sql := range strings.SplitSeq(b.rival, "|") {
			conn.Do(sql)
		}
		b.Do(b.change)
		if err := b.Try("commit"); testcluster.Code(err) != b.want {
			t.Errorf("%q after another's %q: the commit gave %v, want the code %q", b.change, b.rival, err, b.want)
		}
	}
}

// What counts is whether the constraint was immediate while a block had the value, and not whether it is at the commit.
func TestADeferrableValueIsALockOnlyWhileItsConstraintIsImmediate(t *testing.T) {
	t.Parallel()
	_, node, conn := startWithGateway(t, 1)
	holder := node.Connect()
	const (
		take, giveUp, retry = "insert into t values (#, 7);", "delete from t where id = #;", pgerr.SerializationFailure
		deferred, immediate = "set constraints all deferred;", "set constraints all immediate;"
	)
	for _, c := range []struct {
		first, rival, then string
		want               pgerr.Code
	}{
		{take, take + giveUp + deferred, giveUp, retry},
		{take, take + giveUp, giveUp + deferred, retry},
		{take, deferred + take + immediate + deferred + giveUp, giveUp, retry},
		{take + "savepoint s;" + deferred + "rollback to s", take + giveUp, deferred + giveUp, retry},

		{take, deferred + take + giveUp + immediate, giveUp, ""},
		{deferred + "insert into t values (#, 0); update t set u = 5 where id = #", "", "", ""},
		{deferred + "insert into t values (#, 0); update t set u = 5 where id = #", "", immediate, ""},
		{take + deferred + "update t set u = 0 where id = #; update t set u = 5 where id = #", "", "", ""},
	} {
		conn.Do("drop table if exists t; create table t (id int primary key, u int constraint old unique deferrable); insert into t values (0, 0)")
		holder.Do("begin;" + strings.ReplaceAll(c.first, "#", "1"))
		conn.Do("alter table t add unique (u) deferrable")
		conn.Do("alter table t drop constraint old")
		conn.Do("begin;" + strings.ReplaceAll(c.rival, "#", "2") + "commit")
		if err := holder.Try(strings.ReplaceAll(c.then, "#", "1") + "commit"); testcluster.Code(err) != c.want {
			t.Errorf("%q, then another's %q: %q and the commit gave %v, want the code %q", c.first, c.rival, c.then, err, c.want)
		}
		holder.Do("rollback")
	}
}
