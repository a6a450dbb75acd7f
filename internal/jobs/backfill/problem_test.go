package backfill

import (
	"errors"
	"testing"
	"time"

	"ledgerline/internal/base"
)

func TestANodeThatHasRecoveredIsNoLongerBlamed(t *testing.T) {
	pending := &pendingTask{earlier: nodeResult{result: new(result)}, failures: map[base.NodeID]int{}}
	d := &dispatcher{
		service: &Service{config: Config{Placement: threeNodes{}}}, pollers: map[base.NodeID]*groupPoller{2: {interrupt: func() {}}},
		phase: &phase{pending: map[base.ShardID]*pendingTask{0: pending}},
	}
	d.stragglers.begin(time.Now(), 1, nil)
	says := func(after time.Duration, want string) {
		t.Helper()
		d.needsTry(pending.tryBegan.Add(after), pending)
		if got := d.phase.problem(); got != want {
			t.Errorf("%v into the try, got %q, want %q", after, got, want)
		}
	}
	const blame = "shard 0: node 2 failed: no answer"
	d.startTry(0, pending, 2)
	d.phase.noteQueue(2, pending.running, new(pollReply))
	d.recordTry(0, d.lastTry, nodeResult{node: 2}, errors.New("no answer"))
	says(time.Minute, blame)
	d.startTry(0, pending, 2)
	says(time.Minute, blame) // it has yet to answer
	d.phase.noteQueue(2, pending.running, new(pollReply))
	says(stragglerGrace, blame) // it may fail again at once
	says(time.Minute, "")
}
