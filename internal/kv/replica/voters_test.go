package replica_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
)

// The balancer takes a newcomer that dies out of the map at once, though it may
// have just been promoted. With node 3 removed, nothing on nodes 1 and 2 names it.
func TestTrapADeadNewcomerIsAwaitedThoughTheMapHasDroppedIt(t *testing.T) {
	for name, empty := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			h := missAMove(t, true)
			if empty {
				h.Wipe(1)
			}
			h.Stop(3)
			h.Remove(3)
			h.Move(0, 1, 2, 5)
			h.awaitsNode4()
		})
	}
}

// The leader has finished a move that the map had already taken back.
func TestTrapAVoterThatAStaleMapAddedIsAwaited(t *testing.T) {
	h := missAMove(t, true)
	h.Move(0, 1, 2, 3)
	h.Stop(3)
	h.Remove(3)
	h.Start(1)
	h.Heal(2)
	h.neverWritable(0)
	h.Move(0, 1, 2, 4)
	h.Start(4)
	h.converge(0)
}

// While the record cannot be written, the shard keeps its voters and goes on serving.
func TestALearnerIsNotPromotedUntilTheRecordNamesIt(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.Node(4).Unfit.Store(true) // so that it stays a learner for now
	h.Move(0, 1, 2, 4)
	h.settle()
	h.Voters.ReadOnly.Store(true)
	h.Node(4).Unfit.Store(false)
	time.Sleep(3 * time.Second) // a learner is fit to vote after one
	h.Move(0, 2, 1, 4)
	h.awaitLeader(0, 2)
	h.write(0, 1, 8)
	if slices.Contains(h.Group(2, 0).Voters(), 4) {
		t.Error("node 4 votes, and the record does not name it")
	}
	h.Voters.ReadOnly.Store(false)
	h.awaitMembership(0, 4)
}

// Peers that restart wait for every node that the record names, and may need its log.
func TestAFormerVoterKeepsItsDataWhileTheRecordNamesIt(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1, NoFalseSuspicion: true})
	h.Move(0, 1, 2, 3, 4)
	h.awaitMembership(0, 4)
	h.Voters.ReadOnly.Store(true) // the leader has written all that it needs for a removal
	h.Move(0, 1, 2, 4)
	h.Await("the removal", func() bool { return len(h.Group(1, 0).Members()) == 3 })
	time.Sleep(2500 * time.Millisecond) // node 3 asks its peers every second
	if h.Group(3, 0) == nil || h.Node(1).Host.CatchUpProgress(0, h.Replicas(0)).Settled {
		t.Error("the move has ended, and the record still names node 3")
	}
	h.Voters.ReadOnly.Store(false)
	h.awaitMembership(0, 4)
}

// The leader is slow to apply the removal of node 3, and so sends it another entry.
// All nodes then crash, before the leader has that entry on disk or node 2 has seen it.
func TestAShardThatShrinksToTwoVotersSurvivesACrashOfAll(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1, NoFalseSuspicion: true})
	h.settle()
	awaitMembers := func(node base.NodeID, count int) {
		h.Await("a change of members", func() bool { return len(h.Group(node, 0).Members()) == count })
	}
	// Once the leader has written the record, it applies nothing before it proposes a removal.
	h.Node(4).Unfit.Store(true)
	h.Move(0, 1, 2, 3, 4)
	awaitMembers(1, 4)
	h.Move(0, 1, 2, 3)
	awaitMembers(1, 3)
	h.settle()

	stall := &h.ledger(1, 0).stall
	stall.Lock()
	h.Move(0, 1, 2)
	awaitMembers(2, 2)
	h.Isolate(2)
	h.Node(1).Syncs.Lock()
	_, err := h.propose(0, 8)
	time.Sleep(300 * time.Millisecond) // for node 3 to log whatever it is sent
	disk := h.CopyDisk(1)
	stall.Unlock()
	awaitMembers(1, 2)
	h.Node(1).Syncs.Unlock()
	if err != nil {
		t.Fatal(err)
	}

	for _, node := range []base.NodeID{1, 2, 3} {
		h.Stop(node)
	}
	h.Restore(1, disk)
	h.Heal(2)
	for _, node := range []base.NodeID{1, 2, 3} {
		h.Start(node)
	}
	h.converge(0)
	h.Await("node 3 to leave", func() bool { return h.Group(3, 0) == nil })
}

// The trap: a sole voter commits a promotion alone. If its disk is lost just then, the other is a learner for ever.
func TestTrapASecondVoterSettlesOnlyOnceItHasStoredItsPromotion(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 2, Shards: 1, PowerLoss: true})
	h.settle()
	h.Move(0, 1)
	h.Await("node 2 to leave", func() bool { return h.Group(2, 0) == nil })
	first, second := h.Group(1, 0), h.Node(2)
	settled := func() bool { return h.Node(1).Host.CatchUpProgress(0, h.Replicas(0)).Settled }
	second.Spared.Store(new(func() bool { return len(first.CommittedVoters()) == 1 }))
	second.Syncs.Lock()
	release := sync.OnceFunc(second.Syncs.Unlock)
	defer release()
	h.Move(0, 1, 2)
	h.Await("the promotion", func() bool { return len(first.Voters()) == 2 })
	if settled() {
		t.Error("the move has settled, and only node 1 has stored it")
	}
	release()
	h.Await("the move to settle", settled)
	h.Stop(2)
	h.Stop(1)
	h.Wipe(1)
	h.Start(1)
	h.Start(2)
	h.converge(0)
}

// The trap: the first two voters are a majority of three, but without the leader they are none of two.
func TestTrapAThirdVoterSettlesOnlyOnceItHasStoredItsPromotion(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, PowerLoss: true})
	h.settle()
	h.Move(0, 1, 2)
	h.Await("node 3 to leave", func() bool { return h.Group(3, 0) == nil })
	first, second, third := h.Group(1, 0), h.Group(2, 0), h.Node(3)
	settled := func() bool { return h.Node(h.Leader(0)).Host.CatchUpProgress(0, h.Replicas(0)).Settled }
	third.Spared.Store(new(func() bool { return len(first.CommittedVoters()) == 2 && len(second.CommittedVoters()) == 2 }))
	third.Syncs.Lock()
	release := sync.OnceFunc(third.Syncs.Unlock)
	defer release()
	h.Move(0, 1, 2, 3)
	h.Await("the promotion", func() bool { return len(first.Voters()) == 3 && len(second.Voters()) == 3 })
	if settled() {
		t.Error("the move has settled, and node 3 has not stored it")
	}
	release()
	h.Await("the move to settle", settled)
	h.Stop(1)
	h.Await("another leader", func() bool { return h.Group(2, 0).Leader() > 1 })
}
