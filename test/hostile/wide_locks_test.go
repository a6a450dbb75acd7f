package hostile

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/tools/testcluster"
)

// holdWideRow returns a connection that has the lock on a wide row. Others have read the row and wait
// for its lock, and they hold all the memory for wide rows.
func holdWideRow(t *testing.T) *testcluster.Conn {
	return holdWideRowBy(t, "BEGIN; SELECT FROM w WHERE id = 0 FOR UPDATE")
}

// holdWideRowBy is holdWideRow with the statements that take the lock.
func holdWideRowBy(t *testing.T, statements string) *testcluster.Conn {
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "256MiB"}}).Node(1)
	holder := node.Connect()
	holder.Do("CREATE TABLE w (id int PRIMARY KEY, kind int, body text); INSERT INTO w SELECT n, 0, '' FROM generate_series(1, 14) n")
	holder.Do("INSERT INTO w VALUES (0, 0, repeat('x', 4000000))")
	holder.Do(statements)
	var waiters sync.WaitGroup
	for id := 1; id <= 14; id++ {
		conn := node.Connect()
		conn.Do(fmt.Sprintf("BEGIN; SELECT FROM w WHERE id = %d FOR UPDATE", id))
		waiters.Go(func() {
			_ = conn.Try("SELECT FROM w WHERE id = 0 AND kind = 0 FOR UPDATE") // it may wait too long for memory
			_ = conn.Try("ROLLBACK")
		})
	}
	t.Cleanup(func() {
		_ = holder.Try("ROLLBACK")
		waiters.Wait()
	})
	return holder
}

// tryRepeatedly gives the waiters time to arrive. It returns the first error.
func tryRepeatedly(conn *testcluster.Conn, times int, statement string) (err error) {
	for i := 0; i < times && err == nil; i++ {
		time.Sleep(200 * time.Millisecond)
		err = conn.Try(statement)
	}
	return err
}

func TestTheHolderOfAWideRowReadsItBesideItsWaiters(t *testing.T) {
	t.Parallel()
	const statements = "SELECT body FROM w WHERE id = 0; SELECT FROM w WHERE id = 0 AND kind = 0 FOR UPDATE"
	if err := tryRepeatedly(holdWideRow(t), 10, statements); err != nil {
		t.Error(err)
	}
}

// ROLLBACK TO keeps the lock, and so the waiters.
func TestTheHolderOfAWideRowReadsItAfterRollbackTo(t *testing.T) {
	t.Parallel()
	holder := holdWideRowBy(t, "BEGIN; SAVEPOINT s; SELECT FROM w WHERE id = 0 FOR UPDATE; ROLLBACK TO s")
	if err := tryRepeatedly(holder, 10, "SELECT body FROM w WHERE id = 0"); err != nil {
		t.Error(err)
	}
}

func TestTheHolderOfAWideRowScansItBesideItsWaiters(t *testing.T) {
	t.Parallel()
	holder := holdWideRow(t)
	testcluster.Eventually(t, "the waiters to arrive", func() error {
		if holder.Int("SELECT count(*) FROM pg_locks WHERE NOT granted") == 0 || holder.Int("SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction'") > 0 {
			return errors.New("some have yet to ask for the row")
		}
		return nil
	})
	if err := tryRepeatedly(holder, 10, "SELECT body FROM w WHERE id < 1"); err != nil {
		t.Error(err)
	}
}

// Locked rows may pass the quota for wide rows. A row of an ordinary size must still have room beyond that.
func TestIdleCursorsOnLockedWideRowsLeaveRoomForAnOrdinaryRow(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{Nodes: 1, Shards: 2, Flags: []string{"--memory", "256MiB"}}).Node(1)
	reader := node.Connect()
	reader.Do("CREATE TABLE w (id int PRIMARY KEY, body text); INSERT INTO w VALUES (-1, repeat('x', 200000))")
	const cursors = 14 // which take the quota and nearly 8 MB more
	for id := range cursors {
		testcluster.Eventually(t, "room for a row", func() error {
			return reader.Try("INSERT INTO w VALUES ($1, repeat('x', 3000000)) ON CONFLICT DO NOTHING", id)
		})
	}
	for id := range cursors {
		node.Connect().Do(fmt.Sprintf("BEGIN; DECLARE c CURSOR FOR SELECT id FROM w WHERE id = %d FOR UPDATE; FETCH 1 FROM c", id))
	}
	reader.Do("SELECT body FROM w WHERE id = -1")
}
