package replica_test

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

func newShunningHarness(t *testing.T) *harness {
	tier.Long(t)
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, Shun: true})
	h.settle()
	return h
}

func (h *harness) awaitExcused(peer base.NodeID, by ...base.NodeID) {
	h.t.Helper()
	for _, node := range by {
		h.Await("a record of the shunned peers", func() bool { return h.Node(node).Host.Excused(0) == peer })
	}
}

func TestEitherSurvivorRecoversWithoutAShunnedPeerWhateverItsDisk(t *testing.T) {
	h := newShunningHarness(t)
	old := h.CopyDisk(1)
	h.Stop(3)
	h.awaitExcused(3, 1, 2)
	for node, forget := range []func(){1: func() { h.Restore(1, old) }, 2: func() { h.Wipe(2) }} {
		if id := base.NodeID(node); forget != nil {
			h.write(0, 3, 8)
			h.Stop(id)
			forget()
			h.Start(id)
			h.Await("the recovery", h.Node(id).Host.Recovered)
		}
	}
	h.write(0, 1, 8)

	// The peer has kept its vote.
	h.Start(3)
	h.Await("the recovery", h.Node(3).Host.Recovered)
	h.Stop(1)
	h.write(0, 1, 8)
}

// The trap: the peer returns, and is the only other witness of a write that node 2 then forgets.
func TestTrapAPeerThatHasReturnedIsAwaitedAgain(t *testing.T) {
	h := newShunningHarness(t)
	h.Isolate(3)
	h.awaitExcused(3, 1, 2)
	old := h.CopyDisk(2)
	h.Isolate(1)
	h.Heal(3)
	h.write(0, 3, 8)
	h.Stop(2)
	h.Isolate(3)
	h.Heal(1)
	h.Restore(2, old)
	h.Start(2)
	h.neverWritable(0)
	h.Heal(3)
	h.converge(0)
}

// The trap: node 2 cannot take its record back, so a crash would find the peer still excused.
func TestTrapAPeerStaysShunnedWhileTheRecordNamesIt(t *testing.T) {
	h := newShunningHarness(t)
	h.Isolate(3)
	h.awaitExcused(3, 2)
	h.LoseEpochReports(2)
	h.Isolate(1)
	h.Heal(3)
	h.awaitExcused(0, 2)
	h.neverWritable(0)
}

// The trap: the third voter lacks what node 2 has committed with the peer, and cannot store it.
func TestTrapNoPeerIsExcusedUntilTheThirdVoterHasStoredTheLog(t *testing.T) {
	h := newShunningHarness(t)
	h.Move(0, 3, 2, 1)
	h.awaitLeader(0, 3)
	h.Node(1).Syncs.Lock()
	h.write(0, 3, 8)
	h.Stop(3)
	time.Sleep(8 * time.Second) // longer than it takes to shun a peer
	excused := h.Node(2).Host.Excused(0)
	h.Node(1).Syncs.Unlock()
	if excused != 0 {
		t.Error("node 3 is excused, and has the only other copy of a write")
	}
	h.awaitExcused(3, 2)
}

// The trap: node 1 recovers from node 2 alone, which loses its disk before node 1 has caught up. The ledgers check
// that no command takes the place of those which only the peer still has.
func TestTrapSurvivorsThatForgetInTurnOverwriteNothing(t *testing.T) {
	h := newShunningHarness(t)
	h.Isolate(1)
	h.write(0, 3, 8)
	h.Stop(3)
	time.Sleep(7 * time.Second) // so that the excuse follows the copy within one disk epoch
	old := h.CopyDisk(1)
	h.Heal(1)
	h.awaitExcused(3, 1, 2)
	h.Stop(1)
	h.Await("the leader to step down", func() bool { return h.Group(2, 0).Leader() == 0 })
	h.Restore(1, old)
	h.Start(1)
	time.Sleep(30 * time.Millisecond) // it awaits nobody until it has read the voter record
	h.Await("node 2's response", func() bool { return len(h.Node(1).Host.Awaited()) == 0 })
	h.Stop(2)
	h.Wipe(2)
	h.Start(2)
	tryToWrite := func() {
		defer h.writeMeanwhile(8, 10*time.Millisecond)()
		time.Sleep(4 * time.Second)
	}
	tryToWrite()
	h.Stop(1) // it forgets what node 2 once had
	h.Start(1)
	tryToWrite()
}
