package change

import (
	"fmt"
	"strings"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// Each of these is made to a table of its own, for which @ stands.
var everyChange = []string{
	"alter table @ alter n type numeric",
	"alter table @ alter n type numeric; alter table @ alter n type bigint",
	"alter table @ alter n type bigint",
	"alter table @ alter id type smallint",
	"alter table @ alter code type numeric",
	"alter table @ alter spare type float8 using random()",
	"alter table @_child alter parent type smallint, alter code type smallint",
	"alter table @ add extra float8 default random()",
	"alter table @ add extra serial unique",
	"alter table @ add extra int not null default 7",
	"alter table @ drop spare",
	"alter table @ alter n set not null",
	"alter table @ add check (n >= 0)",
	"alter table @ add unique (id, n)",
	"alter table @ add foreign key (spare) references @",
	"alter table @ add unique (id); alter table @ drop constraint @_pkey cascade, add primary key (id, spare); alter table @_child add foreign key (parent) references @ (id) on update cascade on delete cascade",
	"alter table @ rename spare to other",
	"alter table @ alter n type numeric; alter table @ add extra int",
	"alter table @ alter n type numeric; truncate @, @_child; insert into @ values (1, 1, 0), (2, 2, 0)",
	"reindex table @",
	"drop index @_by_n",
}

// Each of these must succeed, and they leave the rows as they were.
var everyStatement = []string{
	"select * from @ where id = 1 for update",
	"select * from @ where code = 1 for no key update",
	"select * from @ where n = 0 for share nowait",
	"select * from @ for key share skip locked",
	"select * from @ join @_child c on c.parent = @.id for update",
	"insert into @ values (1, 1, 0) on conflict do nothing",
	"insert into @ values (3, 1, 0) on conflict (code) do update set n = 0",
	"insert into @_child values (2, 1, 2); delete from @_child where id = 2",
	"update @ set n = n where id = 1",
	"update @ set n = 0 where code = 2 returning *",
	"insert into @ values (3, 3, 0); insert into @_child values (3, 3, 3); update @ set id = 4, code = 4 where id = 3; delete from @ where id = 4",
	"insert into @_child values (4, 1, 1) on conflict do nothing",
}

func TestEveryStatementWorksAfterEveryChangeIsPastTheRetention(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Flags: []string{"--retention", "1s", "--lease", "4s"}})
	conn, rival := c.Node(1).Connect(), c.Node(2).Connect()
	on := func(table int, sql string) string { return strings.ReplaceAll(sql, "@", fmt.Sprint("t", table)) }
	open := make([]*testcluster.Conn, len(everyChange))
	for i, change := range everyChange {
		conn.Do(on(i, `create table @ (id int primary key, code int unique, n int, spare int default 1); create index @_by_n on @ (n);
			create table @_child (id int primary key, parent int references @ on update cascade on delete cascade, code int references @ (code) on update cascade on delete cascade)`))
		conn.Do(on(i, "insert into @ values (1, 1, 0), (2, 2, 0); insert into @_child values (1, 1, 1)"))
		open[i] = c.Node(3).Connect()
		if !strings.Contains(change, "truncate") && !strings.Contains(change, "random") && !strings.Contains(change, "serial") { // which wait for rows
			open[i].Do(on(i, "begin; select from @ where id = 2 for update; insert into @_child values (5, 1, 1)"))
		}
		for statement := range strings.SplitSeq(on(i, change), "; ") {
			conn.Do(statement)
		}
	}
	awaitRemovals(t, c, conn)

	for i, change := range everyChange {
		if err := open[i].Try("commit"); err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
			t.Errorf("a block that was open since before %q gave %v", change, err)
		}
		for _, statements := range everyStatement {
			for _, level := range []string{"read committed", "repeatable read", "serializable"} {
				if err := conn.Try(on(i, "begin isolation level "+level+"; "+statements+"; commit")); err != nil {
					t.Errorf("after %q, at %s, %q gave %v", change, level, statements, err)
					conn.Do("rollback")
				}
			}
			for statement := range strings.SplitSeq(on(i, statements), "; ") {
				if err := conn.Try(statement); err != nil {
					t.Errorf("after %q, %q gave %v", change, statement, err)
				}
			}
		}
		conn.Do(on(i, "begin; select from @ where id = 1 for share"))
		rival.Do(on(i, "begin; select from @ where id = 1 for share; commit"))
		rival.Fails(pgerr.LockNotAvailable, on(i, "select from @ where id = 1 for update nowait"))
		conn.Do("commit")
		conn.Fails(pgerr.ForeignKeyViolation, on(i, "insert into @_child values (6, 9, 1)"))
		conn.Fails(pgerr.UniqueViolation, on(i, "insert into @ values (6, 1, 0)"))
		if rows := conn.Int(on(i, "select count(*) from @ where id = code and n = 0")); rows != 2 {
			t.Errorf("after %q, the table has %d of its 2 rows", change, rows)
		}
	}
}

// awaitRemovals returns once the shards have removed all the indexes that have been dropped so far. They do so in order.
func awaitRemovals(t *testing.T, c *testcluster.Cluster, conn *testcluster.Conn) {
	const batch = 100 // more than all the others together, so that the count tells when these have gone too
	removed := func() (total float64) {
		for _, node := range c.Nodes {
			total += node.Metric("ledgerline_change_removed_indexes_total")
		}
		return total
	}
	var create, names []string
	for i := range batch {
		create, names = append(create, fmt.Sprintf("create table last%d ()", i)), append(names, fmt.Sprint("last", i))
	}
	conn.Do(strings.Join(create, "; "))
	before := removed()
	conn.Do("drop table " + strings.Join(names, ", "))
	testcluster.Eventually(t, "the removal of the dropped indexes", func() error {
		if now := removed(); now < before+batch {
			return fmt.Errorf("%v have gone", now)
		}
		return nil
	})
}
