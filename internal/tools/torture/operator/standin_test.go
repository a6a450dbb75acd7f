package operator

import (
	"testing"
	"time"

	"ledgerline/internal/tools/torture/client"
)

func TestWhenAColdStartMayWaitForALostNode(t *testing.T) {
	const lost = 1
	seen, now := &New(nil, nil).seen, time.Unix(1000, 0)
	members := []client.Member{{ID: lost, State: active}, {ID: 2, State: active, Live: true}, {ID: 3, State: active, Live: true}, {ID: 4, State: active, Live: true, Etcd: true}}
	expect := func(when string, want bool) {
		t.Helper()
		if seen.explainsAWaitFor(lost) != want {
			t.Errorf("%s: want %t", when, want)
		}
	}
	expect("with no view", false)
	seen.note(members, now)
	expect("with two more other nodes", false)
	seen.noteDrain(2, now)
	expect("once one is asked to drain", true)
	members[0].State, members[1].State = dead, drained
	seen.note(members, now.Add(longestOutage))
	expect("long after it was declared dead", false)
}
