package txn

import (
	"fmt"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

const createSeats = "create table seats (id int primary key, seat int unique initially deferred)"

func TestACommitWaitsForARowThatMayGiveUpItsDeferredValue(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1}).Node(1)
	leaver, taker, observer := node.Connect(), node.Connect(), node.Connect()
	observer.Do(createSeats)
	observer.Do("insert into seats values (0, 0), (1, 1)")
	for seat, c := range []struct {
		end  string
		want pgerr.Code
	}{{"commit", ""}, {"rollback", pgerr.UniqueViolation}} {
		leaver.Do(fmt.Sprint("begin; delete from seats where id = ", seat))
		taker.Do(fmt.Sprintf("begin; insert into seats values (10 + %d, %[1]d)", seat))
		done := taker.Go("commit")
		awaitLockWaiter(t, observer)
		leaver.Do(c.end)
		if err := <-done; testcluster.Code(err) != c.want {
			t.Errorf("after a %s of the deletion, the commit gave %v", c.end, err)
		}
	}
	if rows := fmt.Sprint(observer.Rows("select id from seats order by seat")); rows != "[10 1]" {
		t.Errorf("the seats belong to %s", rows)
	}
}

func TestAFailoverFindsNoRivalInADeferredDuplicate(t *testing.T) {
	t.Parallel()
	l := prepareLossOfLocks(t)
	l.writer.Do(createSeats)
	l.writer.Do("insert into seats values (1, 1)")
	l.writer.Do("begin; insert into seats values (2, 1)")
	l.failOver(t)
	if got := l.writer.Int("select count(*) from seats"); got != 2 {
		t.Errorf("the block sees %d rows", got)
	}
}
