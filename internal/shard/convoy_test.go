package shard

import (
	"testing"
	"time"

	"ledgerline/internal/clock"
)

// A gateway dies with the forecasts of a whole convoy. Its members are in nobody's
// call, so they neither leave the line nor look for a dead holder.
func TestTrapAnAbandonedConvoyDoesNotHoldUpTheLine(t *testing.T) {
	l := &leader{machine: new(machine), locks: inheritLocks(nil)}
	l.leader = l
	held, holder := new(lock), ID{Gateway: 1}
	l.locks.byKey[lockKey{}] = held
	l.locks.grant(lockKey{}, held, holder)
	var rows [][]byte
	for i := range maxConvoy {
		held.join(&waiter{txn: ID{Gateway: 2, Sequence: uint64(i)}, since: clock.Timestamp(i), intent: new(intent), granted: make(chan struct{})})
		rows = append(rows, []byte("row"))
	}
	l.formConvoy(held, holder, held.intending(maxConvoy), rows)
	returned := ID{Gateway: 2, Sequence: maxConvoy / 2}
	l.locks.resume(returned)

	next := &waiter{txn: ID{Gateway: 3}, since: maxConvoy, granted: make(chan struct{})}
	if patience := held.join(next); patience != lockPatience {
		t.Errorf("the only waiter that can find a dead holder looks after %v", patience)
	}
	time.Sleep(maxAbsence)
	for _, want := range []ID{returned, next.txn} {
		if l.locks.release(held.holder); held.holder != want {
			t.Fatalf("the lock went to %v, want %v", held.holder, want)
		}
	}
	if l.locks.release(next.txn); len(l.locks.byKey)+len(l.locks.byHolder)+len(l.locks.places) > 0 {
		t.Errorf("left over: %+v", l.locks)
	}
}
