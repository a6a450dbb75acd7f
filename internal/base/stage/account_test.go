package stage

import (
	"testing"
	"time"
)

func TestNoMomentCountsTwice(t *testing.T) {
	var a Account
	at := func(moment time.Duration) time.Time { return time.Unix(1, 0).Add(moment) }
	a.change(Shards, +1, at(0)) // a read ahead, left by the statement before
	a.Reset(at(10))
	a.change(Shards, -1, at(11))
	a.change(Locks, +1, at(20)) // two shards at once, and a round beside them
	a.change(Locks, +1, at(21))
	a.change(TimeQuorum, +1, at(25))
	a.change(TimeQuorum, -1, at(28))
	a.change(Locks, -1, at(40))
	a.change(Locks, -1, at(39)) // out of order
	a.change(Commit, +1, at(50))
	if took, waits := a.Read(at(55)); took != 45 || waits != (Totals{Shards: 1, Locks: 17, TimeQuorum: 3, Commit: 5}) {
		t.Errorf("took %v, with the waits %v", took, waits)
	}
}
