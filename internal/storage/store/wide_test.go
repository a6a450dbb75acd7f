package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWaitForABorrowedHeapEndsWithTheLoanOrAtItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &wideBlocks{fromHeap: 1}
		const loan = maxHeapWait * 3 / 2
		began := time.Now()
		time.AfterFunc(loan, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.fromHeap = 0
		})
		for _, want := range []time.Duration{maxHeapWait, loan} {
			(&Store{wideBlocks: w}).AwaitHeap(t.Context())
			if got := time.Since(began); got < want || got > want+turnLength {
				t.Errorf("a wait ended at %v, want %v", got, want)
			}
		}
	})
}
