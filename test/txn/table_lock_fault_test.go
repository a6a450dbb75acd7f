package txn

import (
	"context"
	"testing"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/tools/testcluster"
)

// lockedCluster has a table with one row, and leases that are short enough to wait out.
func lockedCluster(t *testing.T) *testcluster.Cluster { return clusterWithOneRow(t, "--lease", "4s") }

func clusterWithOneRow(t *testing.T, flags ...string) *testcluster.Cluster {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Flags: flags})
	c.Node(1).Connect().Do("create table test (id int primary key, value int); insert into test values (1, 10)")
	return c
}

// goWaiting starts a statement, and returns once it has queued for a table.
func goWaiting(node *testcluster.Node, conn *testcluster.Conn, sql string) <-chan error {
	point := node.Point("tablelock.wait")
	before := point.Hits()
	done := conn.Go(sql)
	point.AwaitHits(before + 1)
	return done
}

func succeeds(t *testing.T, done <-chan error) {
	t.Helper()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
}

func TestATableLockOutlastsTheFailureOfOtherNodes(t *testing.T) {
	c := lockedCluster(t)
	holder := c.Node(1).Connect()
	holder.Do("begin; lock test in exclusive mode")
	for _, node := range c.Nodes[1:] {
		node.Restart()
		node.AwaitServing()
		writer := node.Connect()
		writer.Do("set lock_timeout = 300")
		writer.Fails(pgerr.LockNotAvailable, "update test set value = 0 where id = 1")
	}
	holder.Do("update test set value = value + 1; commit")
	if got := c.Node(2).Connect().Int("update test set value = value + 1 returning value"); got != 12 {
		t.Errorf("the value is %d", got)
	}
}

func TestAHolderWhoseNodeStallsLosesItsLockAndItsTransaction(t *testing.T) {
	for name, work := range map[string]string{"with a write": "insert into test values (2, 20)", "without": "select 1"} {
		t.Run(name, func(t *testing.T) {
			c := lockedCluster(t)
			holder, writer := c.Node(3).Connect(), c.Node(1).Connect()
			holder.Do("begin; lock test; " + work)
			written := goWaiting(c.Node(1), writer, "insert into test values (3, 30)")
			c.Node(3).Pause()
			succeeds(t, written)
			c.Node(3).Resume()
			c.Node(3).AwaitServing()
			holder.Fails(pgerr.SerializationFailure, "commit")
			if got := holder.Int("select sum(id) from test"); got != 4 {
				t.Errorf("the sum of the keys is %d", got)
			}
		})
	}
}

// An insert that is only buffered holds no row lock that it could be failed for.
func TestAWriterWhoseNodeStallsCannotCommitUnderAnothersLock(t *testing.T) {
	for _, inCommit := range []bool{false, true} {
		t.Run(map[bool]string{false: "before its commit", true: "in its commit"}[inCommit], func(t *testing.T) {
			c := lockedCluster(t)
			writer, holder := c.Node(3).Connect(), c.Node(1).Connect()
			writer.Do("begin; insert into test values (2, 20)")
			var committed <-chan error
			if inCommit {
				c.Node(3).Point("table.commit").PauseNode()
				committed = writer.Go("commit")
				c.Node(3).AwaitPaused()
			} else {
				c.Node(3).Pause()
			}
			holder.Do("begin; lock test in share mode")
			c.Node(3).Resume()
			c.Node(3).AwaitServing()
			if !inCommit {
				committed = writer.Go("commit")
			}
			if err := <-committed; err == nil {
				t.Error("the writer has committed")
			}
			written := goWaiting(c.Node(3), writer, "insert into test values (3, 30)")
			if rows := holder.Int("select count(*) from test"); rows != 1 {
				t.Errorf("the holder sees %d rows", rows)
			}
			holder.Do("commit")
			succeeds(t, written)
		})
	}
}

func TestAWriterWhoseTableWasReplacedWhileItsNodeStalledCanRetry(t *testing.T) {
	c := lockedCluster(t)
	writer := c.Node(3).Connect()
	writer.Do("begin; insert into test values (2, 20)")
	c.Node(3).Pause()
	c.Node(1).Connect().Do("lock test; create table copied as table test; drop table test; alter table copied rename to test")
	c.Node(3).Resume()
	c.Node(3).AwaitServing()
	writer.Fails(pgerr.SerializationFailure, "commit")
}

func TestAReaderWhoseNodeStallsGoesOn(t *testing.T) {
	c := lockedCluster(t)
	reader := c.Node(3).Connect()
	reader.Do("begin; select * from test")
	c.Node(3).Pause()
	c.Node(1).Connect().Do("begin; lock test; commit")
	c.Node(3).Resume()
	c.Node(3).AwaitServing()
	reader.Do("lock test; delete from test; commit")
}

func TestALapseOfTheLeaseAloneCostsNoTableLock(t *testing.T) {
	c := lockedCluster(t)
	holder := c.Node(3).Connect()
	holder.Do("begin; lock test")
	c.Node(3).Pause()
	c.Node(1).Connect().Do("create table other (id int)") // which waits until the lease has expired
	c.Node(3).Resume()
	c.Node(3).AwaitServing()
	holder.Do("insert into test values (2, 20); commit")
}

func TestTheLocksOfAKilledNodeEnd(t *testing.T) {
	c := lockedCluster(t)
	c.Node(3).Connect().Do("begin; lock test; delete from test")
	c.Node(3).Restart()
	c.Node(3).AwaitServing()
	conn := c.Node(3).Connect() // which may have the dead holder's PID
	if rows := conn.Int("select count(*) from test"); rows != 1 {
		t.Errorf("%d rows", rows)
	}
	conn.Do("begin; lock test nowait; commit")
}

func TestACancelOrAClosedConnectionEndsAWaitOrALock(t *testing.T) {
	c := clusterWithOneRow(t)
	holder, locker, reader := c.Node(1).Connect(), c.Node(2).Connect(), c.Node(3).Connect()
	holder.Do("begin; lock test in share mode")
	locked := goWaiting(c.Node(2), locker, "begin; lock test")
	read := goWaiting(c.Node(3), reader, "select * from test")
	if err := locker.PgConn().CancelRequest(context.Background()); err != nil {
		t.Fatal(err)
	}
	if err := <-locked; testcluster.Code(err) != pgerr.QueryCanceled {
		t.Fatal(err)
	}
	succeeds(t, read)
	written := goWaiting(c.Node(3), reader, "delete from test")
	holder.PgConn().Conn().Close()
	succeeds(t, written)
}

// The statement has its snapshot before the lock comes, and asks for its own after that has gone.
func TestAStatementThatMissedAWholeLockStartsAgain(t *testing.T) {
	c := clusterWithOneRow(t)
	writer, holder := c.Node(1).Connect(), c.Node(2).Connect()
	writer.Do("create table copied (id int)")
	point := c.Node(1).Point("table.statement")
	point.HoldNext()
	written := writer.Go("insert into copied select id from test")
	point.AwaitHeld()
	holder.Do("begin; lock test, copied; delete from test; commit")
	point.Release()
	succeeds(t, written)
	if rows := holder.Int("select count(*) from copied"); rows != 0 {
		t.Error("the statement wrote after the lock what it had read before it")
	}
}

func TestANewerForeignKeysActionChangesNoLockedTable(t *testing.T) {
	c := clusterWithOneRow(t)
	deleter, holder := c.Node(1).Connect(), c.Node(2).Connect()
	holder.Do("create table child (parent int); insert into child values (1)")
	deleter.Do("begin; delete from test")
	holder.Do("alter table child add foreign key (parent) references test on delete cascade")
	holder.Do("begin; lock child in share mode")
	deleter.Fails(pgerr.SerializationFailure, "commit")
	committed := goWaiting(c.Node(1), deleter, "delete from test")
	if rows := holder.Int("select count(*) from child"); rows != 1 {
		t.Errorf("the holder sees %d rows", rows)
	}
	holder.Do("commit")
	succeeds(t, committed)
}

func TestLockTableNeedsPostgresPrivileges(t *testing.T) {
	c := clusterWithOneRow(t)
	admin := c.Node(1).Connect()
	admin.Do("create user guest")
	guest := testcluster.Connect(t, c.Node(1).DSN+"&user=guest")
	for privilege, allowed := range map[string]string{"select": "X.......", "insert": "..X.....", "update": ".XXXXXXX", "truncate": ".XXXXXXX"} {
		admin.Do("revoke all on test from guest; grant " + privilege + " on test to guest")
		for i, mode := range lockModes {
			err := guest.Try("lock test in " + mode + " mode; select 1")
			if want := map[byte]pgerr.Code{'.': pgerr.InsufficientPrivilege}[allowed[i]]; testcluster.Code(err) != want {
				t.Errorf("%s mode with %s: %v", mode, privilege, err)
			}
		}
	}
}
