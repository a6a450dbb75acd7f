package locktable

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

var row = []byte("row")

func isReady(w *Waiter[int]) bool {
	select {
	case <-w.Ready():
		return true
	default:
		return false
	}
}

func checkEmpty(t *testing.T, table *Table[int]) {
	t.Helper()
	if len(table.byKey)+len(table.byHolder)+len(table.waiting)+len(table.absent) > 0 {
		t.Errorf("left over: %+v", table)
	}
}

func TestAReleaseHandsTheLockToTheOldestWaiter(t *testing.T) {
	table := New[int](nil)
	table.TryAcquire(1, row, Request[int]{Txn: 1})
	young, _ := table.Enqueue(1, row, Request[int]{Txn: 3, Since: 30})
	old, _ := table.Enqueue(1, row, Request[int]{Txn: 2, Since: 20})
	table.Release(1)
	if holder := table.TryAcquire(1, row, Request[int]{Txn: 4}); holder != 2 || !isReady(old) || isReady(young) {
		t.Errorf("the lock went to %d", holder)
	}
	table.Dequeue(old)
	table.Dequeue(young) // it has timed out, and must not be granted the lock afterwards
	table.Release(2)
	checkEmpty(t, table)
}

func TestAnInterruptEndsAWaitWithoutTheLock(t *testing.T) {
	table := New[int](nil)
	table.TryAcquire(1, row, Request[int]{Txn: 1})
	w, _ := table.Enqueue(1, row, Request[int]{Txn: 2})
	if blocker := table.Blocker(2, false); blocker != 1 || isReady(w) {
		t.Fatalf("the blocker is %d, and asking has ended the wait: %t", blocker, isReady(w))
	}
	table.Blocker(2, true)
	if holder := table.Dequeue(w); holder != 1 || !isReady(w) || table.Blocker(2, false) != 0 {
		t.Errorf("the holder is %d, and the wait has ended: %t", holder, isReady(w))
	}
}

func TestATransferKeepsConfirmedLocksUpToItsBound(t *testing.T) {
	const small, unconfirmed, large = 1, 2, 3
	table := New[int](nil)
	table.TryAcquire(1, row, Request[int]{Txn: small})
	table.TryAcquire(2, row, Request[int]{Txn: unconfirmed})
	for i := range maxTransferBytes >> 10 {
		table.TryAcquire(3, strconv.AppendInt(make([]byte, 1<<10), int64(i), 10), Request[int]{Txn: large})
	}
	table.Confirm(small)
	table.Confirm(large)

	next := New(table.Transfer())
	_, transferred := next.Holders(time.Time{})
	if !slices.Equal(transferred, []int{small}) || next.Len() != 1 || !next.IsConfirmed(1, row) {
		t.Errorf("the next leader has %d locks, of %v", next.Len(), transferred)
	}
	next.Release(small)
	checkEmpty(t, next)
}

// shared returns a table in which 1 and 2 have released the row early, and 3 has taken it.
func shared(t *testing.T) *Table[int] {
	table := New[int](nil)
	for txn := 1; txn <= 3; txn++ {
		table.ReleasePrepared(txn - 1)
		if holder := table.TryAcquire(1, row, Request[int]{Txn: txn, After: Written}); holder != txn {
			t.Fatalf("%d waits for %d", txn, holder)
		}
		table.Confirm(txn)
	}
	return table
}

func TestOnlyAnEarlyRequestTakesALockThatWasReleasedEarly(t *testing.T) {
	table := New[int](nil)
	table.TryAcquire(1, row, Request[int]{Txn: 1})
	plain, _ := table.Enqueue(1, row, Request[int]{Txn: 2, Since: 20})
	early, _ := table.Enqueue(1, row, Request[int]{Txn: 3, Since: 30, After: Written})
	table.ReleasePrepared(1)
	if isReady(plain) || isReady(early) {
		t.Fatalf("granted: the first in the queue %t, the second %t", isReady(plain), isReady(early))
	}
	if holder := table.Dequeue(plain); holder == 2 || table.Dequeue(early) != 3 {
		t.Errorf("after a timeout the lock is with %d", holder)
	}
	table.Release(3)
	table.Release(1)
	checkEmpty(t, table)
}

func TestAHolderThatReclaimsItsLockGoesFirst(t *testing.T) {
	table := shared(t)
	table.Reclaim(1)
	table.Reclaim(2)
	if table.Blocks(1, row, 1, Ended) || !table.Blocks(1, row, 2, Written) || !table.Blocks(1, row, 3, Written) {
		t.Fatal("the first holder does not have the lock to itself")
	}
	second, _ := table.Enqueue(1, row, Request[int]{Txn: 2})
	newcomer, _ := table.Enqueue(1, row, Request[int]{Txn: 4, After: Written})
	if table.Blocker(2, false) != 1 || table.Blocker(4, false) != 3 || len(table.List(10)) != 4 {
		t.Errorf("the table lists %+v", table.List(10))
	}
	table.Release(1)
	if table.Dequeue(second) != 2 || !isReady(second) || isReady(newcomer) {
		t.Error("the lock has not gone to the second holder")
	}
}

func TestTheHoldersOfALockAreBounded(t *testing.T) {
	table, txn := New[int](nil), 1
	for ; txn < 1000 && table.TryAcquire(1, row, Request[int]{Txn: txn, After: Written}) == txn; txn++ {
		table.ReleasePrepared(txn)
	}
	if txn-1 != maxHolders {
		t.Errorf("%d hold the lock", txn-1)
	}
}

func TestATransferKeepsTheOrderOfHolders(t *testing.T) {
	table := shared(t)
	table.TryAcquire(2, row, Request[int]{Txn: 1}) // so that the first holder is the largest
	next := New(table.Transfer())
	for txn := 1; txn <= 3; txn++ {
		if next.Blocks(1, row, txn, Ended) || !next.Blocks(1, row, txn+1, Written) {
			t.Errorf("%d is not first: %+v", txn, next.List(10))
		}
		next.Release(txn)
	}
	checkEmpty(t, next)
}

func TestAHotKeyOutlastsManyColdOnesAndIsThenForgotten(t *testing.T) {
	table := New[int](nil)
	for i := range 100 * maxHotKeys {
		table.hot.record(lockKey{2, strconv.Itoa(i)}, time.Millisecond)
		table.hot.record(lockKey{1, "hot"}, time.Millisecond)
	}
	keys := table.HotKeys()
	if i := slices.IndexFunc(keys, func(k HotKey) bool { return k.Index == 1 }); len(keys) > maxHotKeys || i < 0 || keys[i].Waits != 100*maxHotKeys {
		t.Errorf("the hot keys are %+v", keys)
	}
	for range 100 {
		table.Age(HotWindow / 5)
	}
	if len(table.HotKeys()) > 0 {
		t.Errorf("still hot: %+v", table.HotKeys())
	}
}

func TestWhatRestsOnAFailedWriteIsNotHandedOn(t *testing.T) {
	table := New[int](nil)
	for txn := 1; txn <= 3; txn++ {
		if holder := table.TryAcquire(1, row, Request[int]{Txn: txn, After: Written}); holder != txn {
			t.Fatalf("%d waits for %d", txn, holder)
		}
		table.ReleaseWritten(txn, []byte{byte(txn)})
	}
	if got := table.WrittenAhead(1, row, 3); got[0] != 2 || !table.Blocks(1, row, 2, Prepared) {
		t.Fatalf("the third holder is given %v, or the second may prepare first", got)
	}
	table.Release(1)
	if table.WrittenAhead(1, row, 3) != nil || table.TryAcquire(1, row, Request[int]{Txn: 4, After: Written}) == 4 {
		t.Error("a row that never was is handed on")
	}
}

func TestATransferKeepsManyLocksAndTheSharersOfAKey(t *testing.T) {
	const sharer, remover, many = 1, 2, 100_000
	table := New[int](nil)
	table.TryAcquire(1, row, Request[int]{Txn: sharer, Mode: KeyShare})
	for i := range many {
		table.TryAcquire(2, []byte(strconv.Itoa(i)), Request[int]{Txn: sharer})
	}
	table.Confirm(sharer)

	next := New(table.Transfer())
	if !next.HasConfirmed(sharer) || next.Len() != many+1 || next.TryAcquire(1, row, Request[int]{Txn: remover, Mode: Update}) != sharer {
		t.Errorf("the next leader has %d locks, or has lost the share", next.Len())
	}
	next.Release(sharer)
	checkEmpty(t, next)
}

func TestATableRemembersItsFirstGrants(t *testing.T) {
	table := New[int](nil)
	grant := func(key []byte, txn int) {
		table.TryAcquire(1, key, Request[int]{Txn: txn})
		table.Release(txn)
	}
	grant(row, 1)
	if !table.HadNoRival(1, row, 1, NoKeyUpdate) || table.HadNoRival(1, row, 2, NoKeyUpdate) || !table.HadNoRival(2, row, 2, NoKeyUpdate) {
		t.Error("it is wrong about a lock that one transaction has had")
	}
	grant(row, 2)
	grant(row, 1)
	if table.HadNoRival(1, row, 1, NoKeyUpdate) {
		t.Error("it has forgotten the second holder")
	}
	for i := range maxHistory {
		grant([]byte(strconv.Itoa(i)), 1)
	}
	if table.HadNoRival(2, row, 2, NoKeyUpdate) {
		t.Error("it is certain after it has overflowed")
	}
}
