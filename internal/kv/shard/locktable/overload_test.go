package locktable

import (
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/base"
)

func TestAnOverloadedLockPassesOverWaitersThatAreAboutToGiveUp(t *testing.T) {
	const holder, late, absent, patient, timely, last, crowd = 1, 2, 3, 4, 5, 6, 16
	for _, overloaded := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			table, waiters := New[int](nil), map[int]*Waiter[int]{}
			table.TryAcquire(1, row, Request[int]{Txn: holder})
			enqueue := func(txn int, deadline time.Time) {
				waiters[txn], _ = table.Enqueue(1, row, Request[int]{Txn: txn, Since: base.Timestamp(txn), Deadline: deadline})
			}
			soon := time.Now().Add(time.Second)
			enqueue(late, soon)
			enqueue(absent, soon)
			enqueue(patient, time.Time{})
			enqueue(timely, soon.Add(time.Second))
			enqueue(last, soon)
			for txn := last + 1; overloaded && txn <= last+crowd; txn++ {
				enqueue(txn, soon)
			}
			time.Sleep(950 * time.Millisecond)
			for txn := last + 1; waiters[txn] != nil; txn++ {
				table.NoteGiveUp(waiters[txn])
				table.Dequeue(waiters[txn])
			}
			table.Suspend(waiters[absent])

			table.Release(holder)
			for txn := late; txn <= last; txn++ {
				w, passedOver := waiters[txn], overloaded && txn < patient
				if !isReady(w) || w.Refused() != passedOver || table.Has(1, row, txn, w.Mode) == passedOver {
					t.Fatalf("overloaded %t: waiter %d is ready %t, and refused %t", overloaded, txn, isReady(w), w.Refused())
				}
				if txn != absent {
					table.Dequeue(w)
				}
				table.Release(txn)
			}
			checkEmpty(t, table)
		})
	}
}
