package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/knownbug"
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

// After the failover, each query compares all the block's keys, and those add up to more than a transaction may compare.
func TestKnownBugALongBlockThatReadsItsInsertsFailsAfterAFailover(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do("begin; insert into names values (0, '0')")
	l.failOver(t)
	var err error
	for id := 1; id <= 600 && err == nil; id++ {
		err = l.writer.Try(fmt.Sprintf("insert into names values (%d, '%[1]d'); select id from names where name = '%[1]d'", id))
	}
	if err != nil && testcluster.Code(err) != pgerr.SerializationFailure {
		t.Fatal(err)
	}
	knownbug.Intermittent(t, err) // if the leadership had moved before the kill, no lock is lost
}
