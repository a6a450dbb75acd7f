package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// No order of the writer and the rival gives the rows that the query would find.
func TestABlockThatLostALockReadsNoImpossibleRows(t *testing.T) {
	t.Parallel()
	const (
		mine      = "insert into names values (1, 'a')"
		theirs    = "insert into names values (2, 'a')"
		raiseBoth = "update items set n = n + 5; update parents set n = n + 5"
	)
	for name, c := range map[string]struct{ first, rival, query string }{
		"table":       {mine, theirs, "select * from names"},
		"index":       {mine, theirs, "select id from names where name = 'a'"},
		"count":       {mine, theirs, "select count(*) from names"},
		"keys":        {mine, theirs, "select * from names where id in (1, 2)"},
		"two scans":   {mine, theirs, "select (select name from names where id = 1), (select name from names where id = 2)"},
		"join":        {mine, theirs, "select name from parents join names using (id)"},
		"cursor":      {mine, theirs, "declare c cursor for select * from names; fetch 2 from c"},
		"changed row": {"update items set n = 1", raiseBoth, "select i.n, p.n from items i join parents p on p.id = i.parent"},
		"aggregate":   {"update items set n = 1", raiseBoth, "select (select n from items where id = 1), (select sum(n) from parents)"},
		"deleted row": {"delete from items", "update items set id = 2; insert into items values (1, 1, 0)", "select count(*) from items"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := prepareLossOfLocks(t)
			l.writer.Do("begin; " + c.first)
			if l.overtake(t, c.rival) {
				l.writer.Fails(pgerr.SerializationFailure, c.query)
			}
		})
	}
}

// The rival's row is gone when the block looks the value up, but the cursor's snapshot has it.
func TestABlockThatLostALockReadsNoDuplicateThatIsGone(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; insert into names values (1, 'a')")
	if l.overtake(t, "insert into names values (2, 'a')") {
		l.writer.Do("declare c cursor for select * from names")
		l.rival.Do("delete from names")
		l.writer.Fails(pgerr.SerializationFailure, "fetch all from c")
	}
}

// Nobody has taken its keys, so the block reads its rows beside another's, and commits.
func TestABlockThatLostALockReadsOnWithoutARival(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; insert into names values (1, 'a'), (2, 'b')")
	l.failOver(t)
	l.rival.Do("insert into names values (3, 'c')")
	l.writer.Do("update names set name = name || name where id < 3")
	if got := l.writer.Int("select count(*) from names"); got != 3 {
		t.Errorf("the block sees %d rows", got)
	}
	l.writer.Do("commit")
}

// If each query compared all the block's keys, those would add up to more than a transaction may compare.
func TestALongBlockThatReadsItsInsertsOutlastsAFailover(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; insert into names values (0, '0')")
	l.failOver(t)
	for id := 1; id <= 600; id++ {
		l.writer.Do(fmt.Sprintf("insert into names values (%d, '%[1]d'); select id from names where name = '%[1]d'", id))
	}
	l.writer.Do("commit")
}

// readTwice has a block that has lost its locks compare its rows, and then take the locks again.
const readTwice = "select * from names, items; select * from names, items"

// The block has forgotten its first loss, and must notice the second, even if it has locked something else since.
func TestABlockThatRestoredItsLocksNoticesAnotherLoss(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ first, rival string }{
		"value": {"insert into names values (1, 'a')", "insert into names values (2, 'a')"},
		"row":   {"update items set n = 1", "update items set n = 5"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Nodes: 4, Shards: 1})
			conn := cluster.Nodes[0].Connect()
			conn.Do("create table names (id int primary key, name text unique); create table items (id int primary key, n int)")
			conn.Do("insert into items values (1, 0); insert into names values (5, 'e')") // or a join need not read items
			gateway := cluster.Node(int(conn.Int("select id from ledgerline.nodes order by replicas limit 1")))
			writer, rival := gateway.Connect(), gateway.Connect()
			writer.Do("begin; " + c.first)
			for _, next := range []string{readTwice, "insert into names values (7, 'z')"} {
				if leader := cluster.Node(int(rival.Int("select coalesce(min(leader), $1) from ledgerline.shards", gateway.ID))); leader != gateway {
					leader.Kill()
					testcluster.Eventually(t, "a new leader", func() error { return rival.Try("select * from items") })
					leader.Start()
					leader.AwaitReady()
				}
				writer.Do(next)
			}
			if rival.Try("begin; set local lock_timeout = '2s'; "+c.rival+"; commit") == nil {
				writer.Fails(pgerr.SerializationFailure, "select * from names, items")
			}
		})
	}
}

// The rival has the lock when the block would take it again. The block neither waits nor forgets its loss.
func TestABlockThatCannotRestoreALockReadsNoDuplicate(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; insert into names values (1, 'a')")
	l.failOver(t)
	if l.rival.Try("begin; set local lock_timeout = '2s'; insert into names values (2, 'a')") == nil {
		l.writer.Do(readTwice)
		l.rival.Do("commit")
		l.writer.Fails(pgerr.SerializationFailure, "select * from names")
	}
}

// The cursor's snapshot is from the time without the lock, and has the rival's row.
func TestABlockThatRestoredItsLocksReadsNoDuplicateAtAnOlderSnapshot(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; insert into names values (1, 'a')")
	if l.overtake(t, "insert into names values (2, 'a')") {
		l.writer.Do("declare c cursor for select * from names")
		l.rival.Do("delete from names")
		l.writer.Do(readTwice)
		l.writer.Fails(pgerr.SerializationFailure, "fetch all from c")
	}
}

// The rival has only locked the row, so the block finds it unchanged. The two must still not both commit.
func TestABlockThatRestoredALockThatARivalHadDoesNotCommit(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; update items set n = 1; insert into names values (1, 'a')")
	if l.overtake(t, "select * from items for update") {
		l.writer.Do(readTwice)
		l.writer.Fails(pgerr.SerializationFailure, "commit")
	}
}
