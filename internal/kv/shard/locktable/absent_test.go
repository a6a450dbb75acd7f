package locktable

import "testing"

// withAbsentWaiter returns a table in which 1 has released the row while 2 was absent, and the waiter behind that.
func withAbsentWaiter(t *testing.T) (*Table[int], *Waiter[int]) {
	table := New[int](nil)
	table.TryAcquire(1, row, Request[int]{Txn: 1})
	first, _ := table.Enqueue(1, row, Request[int]{Txn: 2, Since: 20})
	second, _ := table.Enqueue(1, row, Request[int]{Txn: 3, Since: 30})
	if holder := table.Suspend(first); holder != 1 {
		t.Fatalf("the waiter is told of holder %d", holder)
	}
	table.Release(1)
	if isReady(second) {
		t.Fatal("the second waiter has overtaken the first")
	}
	return table, second
}

func TestAWaiterKeepsItsPlaceBetweenTwoRequests(t *testing.T) {
	table, second := withAbsentWaiter(t)
	if holder := table.TryAcquire(1, row, Request[int]{Txn: 2, Since: 20}); holder != 2 {
		t.Errorf("the lock went to %d", holder)
	}
	table.DropAbsent(func(int) bool { return true })
	if holder := table.Dequeue(second); holder != 2 {
		t.Errorf("a waiter that came back has lost the lock to %d", holder)
	}
	table.Release(2)
	checkEmpty(t, table)
}

func TestAWaiterThatDoesNotComeBackForfeitsTheLock(t *testing.T) {
	for name, forfeit := range map[string]func(*Table[int]){
		"it has ended":          func(table *Table[int]) { table.Release(2) },
		"it wants another lock": func(table *Table[int]) { table.TryAcquire(2, row, Request[int]{Txn: 2}) },
		"its gateway is gone":   func(table *Table[int]) { table.DropAbsent(func(txn int) bool { return txn == 2 }) },
		"it stays away": func(table *Table[int]) {
			table.absent[2].left = table.absent[2].left.Add(-2 * maxAbsence)
			table.DropAbsent(func(int) bool { return false })
		},
	} {
		table, second := withAbsentWaiter(t)
		forfeit(table)
		if holder := table.Dequeue(second); holder != 3 {
			t.Errorf("%s: the lock is with %d", name, holder)
		}
		table.Release(2)
		table.Release(3)
		checkEmpty(t, table)
	}
}

// Its gateway remembers the earlier holder, which may be waiting for the lock again by now.
func TestTheTableKnowsWhomAnAbsentWaiterWaitsFor(t *testing.T) {
	table, second := withAbsentWaiter(t)
	table.Suspend(second)
	if holder := table.Blocker(3, true); holder != 2 {
		t.Errorf("it waits for %d", holder)
	}
	table.Release(2)
	if holder := table.Blocker(3, true); holder != 3 {
		t.Errorf("with the lock, it waits for %d", holder)
	}
}
