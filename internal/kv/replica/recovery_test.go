package replica_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
)

// forgetAWrite has nodes 1 and 2 acknowledge writes that node 3 misses, cuts
// node 1 off, and brings node 2 back with a disk that lacks them. Plain Raft
// would now let 2 and 3 elect a leader without the writes.
func forgetAWrite(t *testing.T, prepare func(h *harness) (swapDisk func())) *harness {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	swapDisk := prepare(h)
	h.Isolate(3)
	h.write(0, 5, 8)
	h.Isolate(1)
	h.Stop(2)
	swapDisk()
	h.Start(2)
	h.Heal(3)
	h.neverWritable(0)
	return h
}

// A disk copied after the last reported epoch looks current. Its vote
// must not elect a leader that lacks an acknowledged write.
func TestTrapDiskCopiedAfterTheLastEpoch(t *testing.T) {
	h := forgetAWrite(t, func(h *harness) func() {
		h.LoseEpochReports(2)
		disk := h.CopyDisk(2)
		return func() { h.Restore(2, disk) }
	})
	h.Heal(1)
	h.converge(0)
}

// A node with an empty disk must not take itself for a founder.
func TestTrapEmptyDiskIsNoFounder(t *testing.T) {
	h := forgetAWrite(t, func(h *harness) func() { return func() { h.Wipe(2) } })
	h.Heal(1)
	h.converge(0)
}

// A copy from an earlier clean shutdown must not pass for the disk of the last one.
func TestTrapOldCleanlyShutDownDisk(t *testing.T) {
	h := forgetAWrite(t, func(h *harness) func() {
		h.Shutdown(2)
		disk := h.CopyDisk(2)
		h.Start(2)
		return func() { h.Restore(2, disk) }
	})
	h.Heal(1)
	h.converge(0)
}

// Having heard from both peers, a replica that has not caught up must still not
// vote for a log that lacks what it has forgotten.
func TestTrapNoVoteBelowTheMinimumLogPosition(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Isolate(3)
	h.write(0, 5, 8)
	h.Stop(1)
	h.Stop(2)
	h.Wipe(2)
	h.Start(1)
	h.Start(2)
	time.Sleep(time.Second) // for node 1, itself waiting for node 3, to respond to node 2
	h.Isolate(1)
	h.Heal(3)
	h.neverWritable(0)
	h.Heal(1)
	h.converge(0)
}

// Node 2 may support no log but node 1's, whose store is damaged. Node 1 must
// replicate that log, and then transfer its leadership.
func TestAReplicaThatCannotOpenItsStoreStillGivesItsLog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	disk := h.CopyDisk(2)
	h.Isolate(3)
	h.write(0, 5, 8)
	h.Stop(1)
	h.Stop(2)
	h.Restore(2, disk)
	h.damaged.Store(1)
	h.Start(1)
	h.Start(2)
	h.Heal(3)
	h.write(0, 1, 8) // the ledgers check that it follows the others
	h.Await("node 2 to be healthy", func() bool { return h.healthy(2) })
	if h.healthy(1) {
		t.Error("the damaged node is reported as healthy")
	}
}

// The same, if node 1 meets the damage while it applies the log.
func TestAReplicaThatCannotApplyStillGivesItsLog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	disk := h.CopyDisk(2)
	h.Stop(3)
	h.write(0, 5, 8)
	h.damaged.Store(1)
	h.Await("node 1 to break", func() bool {
		_, _ = h.propose(0, 8)
		return h.ledger(1, 0) == nil
	})
	h.Stop(2)
	h.Restore(2, disk)
	h.Start(2)
	h.Start(3)
	h.write(0, 1, 8)
	h.Await("node 2 to be healthy", func() bool { return h.healthy(2) })
	if h.healthy(1) {
		t.Error("the damaged node is reported as healthy")
	}

	h.Stop(1)
	h.damaged.Store(0)
	h.Start(1)
	h.converge(0)
}

func TestALeaderForgetsWhatAWipedFollowerHad(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	for _, node := range []base.NodeID{2, 3} {
		h.Stop(node)
		h.Wipe(node)
		h.Start(node)
		h.settle()
	}
}

func TestTwoEmptyDisksFormNoRecoveryQuorum(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	survivor := h.ledger(3, 0)
	h.Shutdown(3)
	h.write(0, 5, 8)
	for _, node := range []base.NodeID{1, 2} {
		h.Stop(node)
		h.Wipe(node)
	}
	h.Start(1)
	h.Start(2)
	h.Start(3)
	h.neverWritable(0)

	// The operator accepts the loss, and the shard goes on from node 3's copy.
	h.Stop(1)
	h.mu.Lock()
	h.history[0] = h.history[0][:survivor.count.Load()]
	h.mu.Unlock()
	h.TrustDisks = true
	h.Start(1)
	h.converge(0)
}

// corruptLog damages the start of a running node's log.
func (h *harness) corruptLog(node base.NodeID) {
	n := h.Node(node)
	file, err := n.FS.OpenReadWrite(n.FS.PathJoin(n.Dir, "raft", "log", strings.Repeat("0", 16)+".log"), vfs.WriteCategoryUnspecified)
	if err != nil {
		h.t.Fatal(err)
	}
	if _, err := file.WriteAt([]byte("rot"), 30); errors.Join(err, file.Sync(), file.Close()) != nil {
		h.t.Fatal("the log could not be written to")
	}
}

func TestACorruptLogCountsAsLost(t *testing.T) {
	h := forgetAWrite(t, func(h *harness) func() {
		h.corruptLog(2)
		return func() {}
	})
	h.Heal(1)
	h.converge(0)
}

func TestALoneNodeRefusesADiskThatLostWrites(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1})
	h.settle()
	old := h.CopyDisk(1)
	h.corruptLog(1)
	h.Shutdown(1)
	for _, next := range []func(){func() { h.Restore(1, old) }, func() { h.Wipe(1) }, func() {}} {
		if err := h.TryStart(1); err == nil || !strings.Contains(err.Error(), "no other node has shard 0") {
			t.Fatalf("got %v, want a refusal", err)
		}
		next()
	}
}

func TestACleanRestartNeedsOnlyAMajority(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Stop(3)
	h.Shutdown(2)
	h.Start(2)
	h.write(0, 1, 8)
}

func TestRemovingADeadNodeEndsTheWaitForIt(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.Stop(3)
	h.Stop(2)
	h.Start(2)
	h.neverWritable(0)
	h.Remove(3)
	h.Move(0, 1, 2, 4)
	h.converge(0)
}

// A minimum log position that only a dead node's log reaches must be dropped with that node.
func TestRemovingADeadNodeLowersTheMinimumLogPosition(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1, NoFalseSuspicion: true})
	h.settle()
	h.Stop(2)
	h.Isolate(3)
	if _, err := h.ledger(1, 0).propose(8); err != nil { // it reaches no other log
		t.Fatal(err)
	}
	h.Await("node 1 to step down", func() bool { return h.Group(1, 0).Leader() != 1 })
	h.Start(2)
	time.Sleep(time.Second) // for node 1 to respond to node 2
	h.Stop(1)
	h.Heal(3)
	h.neverWritable(0)
	h.Remove(1)
	h.Move(0, 2, 3, 4)
	h.converge(0)
}

// The trap: node 2 takes an uncommitted entry of node 1's as its minimum log position, and node 1 then
// loses its disk. If the others took that position from node 2, all three would wait for it for ever.
func TestTrapAMinimumLogPositionDoesNotOutliveItsLog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.write(0, 5, 8)
	h.Stop(2)
	h.Stop(3)
	_, _ = h.ledger(1, 0).propose(8) // if it has stepped down already, the test only misses its race
	h.Await("node 1 to step down", func() bool { return h.Group(1, 0).Leader() != 1 })
	h.Start(2)
	time.Sleep(time.Second) // for node 1 to respond to node 2
	h.Stop(1)
	h.Start(3)
	h.Await("node 2 to start Raft", func() bool { return len(h.Node(2).Host.Awaited()) == 0 })
	h.Stop(3) // so that it asks node 2 afresh
	h.Start(3)
	h.Wipe(1)
	h.Start(1)
	h.converge(0)
}

// The trap: as above, but the shard has been moved off node 1, so its empty replica never starts. All
// that node 2 ever hears from it again is that it has lost its data.
func TestTrapAMinimumLogPositionEndsWithTheDiskOfALeaver(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.write(0, 5, 8)
	h.Stop(2)
	h.Isolate(3)
	_, _ = h.ledger(1, 0).propose(8) // if it has stepped down already, the test only misses its race
	h.Await("node 1 to step down", func() bool { return h.Group(1, 0).Leader() != 1 })
	h.Start(2)
	time.Sleep(time.Second) // for node 1 to respond to node 2
	h.Stop(1)
	h.Heal(3)
	h.Await("node 2 to start Raft", func() bool { return len(h.Node(2).Host.Awaited()) == 0 })
	h.Move(0, 2, 3, 4)
	h.Wipe(1)
	h.Start(1)
	h.converge(0)
}

// A crash takes each store back to its last flush, when node 3 was a member.
func TestTrapACrashOfAllDoesNotWaitForAFormerMember(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.Stop(3)
	h.Move(0, 1, 2, 4)
	h.Await("the move", func() bool { return slices.Equal(h.Group(1, 0).Members(), h.Replicas(0)) })
	h.write(0, 2, 8)
	for _, node := range h.Replicas(0) {
		h.Stop(node)
	}
	h.Wipe(4)
	for _, node := range h.Replicas(0) {
		h.Start(node)
	}
	h.converge(0)
}

// Nor may a former member's response replace that of node 4, which has what node 1 forgets.
func TestTrapAFormerMemberCountsInNoRecoveryQuorum(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.Move(0, 1, 2, 4)
	h.awaitMembership(0, 4)
	h.settle()
	h.write(0, 2, 8)
	h.LoseEpochReports(1)
	disk := h.CopyDisk(1)
	h.Stop(2)
	h.write(0, 5, 8)
	h.Stop(4)
	h.Stop(1)
	h.Restore(1, disk)
	h.Start(1)
	h.Start(2)
	h.neverWritable(0)
	h.Start(4)
	h.converge(0)
}

// Here neither node 1's disk nor node 2 knows of the move. Node 3 has erased all that it knew.
func TestTrapAnErasedReplicaCountsInNoRecoveryQuorum(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.LoseEpochReports(1)
	disk := h.CopyDisk(1)
	h.Isolate(2)
	h.Move(0, 1, 2, 4)
	h.Await("node 3 to leave", func() bool { return h.Group(3, 0) == nil })
	h.write(0, 5, 8)
	h.Stop(4)
	h.Stop(1)
	h.Restore(1, disk)
	h.Start(1)
	h.Heal(2)
	h.neverWritable(0)
	h.Start(4)
	h.converge(0)
}

// A leader sends an entry before its own disk has it, so a crash can leave it in
// a learner's log alone. No candidate could ever reach such a minimum log position.
func TestTrapALearnersLogSetsNoMinimumLogPosition(t *testing.T) {
	for _, voters := range [][]base.NodeID{{1}, {1, 2, 3}} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
			h.Move(0, voters...)
			h.awaitMembership(0, 4)
			h.Node(4).Unfit.Store(true) // so it stays a learner
			h.Move(0, append(voters, 4)...)
			h.settle()
			if err := h.Node(1).Store.Flush(); err != nil {
				t.Fatal(err)
			}

			h.LoseEpochReports(1)
			for _, node := range voters[1:] {
				h.Stop(node)
			}
			h.Node(1).Syncs.Lock()
			_, _ = h.ledger(1, 0).propose(8)   // on a slow machine it may have stepped down, which only makes the test miss its race
			time.Sleep(300 * time.Millisecond) // for the entry to reach node 4
			synced := h.CopyDisk(1)
			h.Isolate(1)
			h.damaged.Store(1) // it applies nothing more
			h.Node(1).Syncs.Unlock()
			h.Stop(1)

			h.Restore(1, synced)
			h.damaged.Store(0)
			h.Heal(1)
			for _, node := range voters {
				h.Start(node)
				time.Sleep(300 * time.Millisecond) // for node 4 to respond to it
			}
			h.converge(0)
		})
	}
}

// Node 2 loses its disk, and node 1 is given up. Node 3 cannot know whether they had writes that it lacks.
func TestALossWithARemovedPeerIsAnnounced(t *testing.T) {
	for _, heard := range []bool{false, true} {
		t.Run(fmt.Sprint("heard=", heard), func(t *testing.T) {
			h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
			h.settle()
			h.Stop(3)
			h.write(0, 5, 8)
			h.Stop(2)
			h.Wipe(2)
			h.Stop(1)
			clear(h.history) // the shard will go on from node 3's log
			if heard {       // node 2 takes its minimum log position from node 1, which takes no part in Raft
				h.Start(2)
				h.Start(1)
				h.Await("node 1 to respond", func() bool { return maps.Equal(h.Node(2).Host.Awaited(), map[base.NodeID]bool{3: true}) })
				h.Stop(1)
				h.Start(3)
				h.Await("node 2 to start Raft", func() bool { return len(h.Node(2).Host.Awaited()) == 0 })
			} else {
				h.Start(2)
				h.Start(3)
			}
			h.RefuseLosses.Store(true)
			h.Remove(1)
			h.neverWritable(0)
			h.RefuseLosses.Store(false)
			h.Leader(0)
			if n := h.LossesAnnounced.Load(); n != 1 {
				t.Errorf("the loss was announced %d times", n)
			}
		})
	}
}

// Node 2 has read the voter record before node 3's drain ended, and learns of the removal before it reads it again.
func TestTheRemovalOfADrainedPeerIsNoLoss(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1, NoFalseSuspicion: true})
	h.Move(0, 1, 2, 3, 4)
	h.awaitMembership(0, 4)
	h.write(0, 5, 8)
	h.Voters.ReadOnly.Store(true)
	h.Move(0, 1, 2, 4)
	h.Await("node 3 to leave", func() bool { return len(h.Group(1, 0).Members()) == 3 })
	h.Stop(3)
	h.Stop(2)
	h.Wipe(2)
	h.Start(2)
	h.Await("the others to respond", func() bool { return maps.Equal(h.Node(2).Host.Awaited(), map[base.NodeID]bool{3: true}) })

	record, _ := h.Voters.Load(t.Context(), 0)
	h.Voters.ReadOnly.Store(false)
	_, _ = h.Voters.Replace(t.Context(), 0, record.Version, []base.NodeID{1, 2, 4}) // it fails if the leader has done so
	h.Remove(3)
	h.converge(0)
	if n := h.LossesAnnounced.Load(); n != 0 {
		t.Errorf("a loss was announced %d times", n)
	}
}

// Node 2 has started Raft with a minimum log position from node 1, and is cut off while node 1 is drained and removed.
func TestADrainAfterRaftHasStartedIsNoLoss(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.Stop(3)
	h.write(0, 5, 8)
	h.Stop(2)
	h.Wipe(2)
	h.Stop(1)
	h.Start(2)
	h.Start(1)
	h.Await("node 1 to respond", func() bool { return maps.Equal(h.Node(2).Host.Awaited(), map[base.NodeID]bool{3: true}) })
	h.Await("node 1 to hear from node 2", func() bool { return maps.Equal(h.Node(1).Host.Awaited(), map[base.NodeID]bool{3: true}) })
	h.Isolate(1)
	h.Start(3)
	h.Await("node 2 to start Raft", func() bool { return len(h.Node(2).Host.Awaited()) == 0 })
	h.Await("node 3 to hear from node 2", func() bool { return maps.Equal(h.Node(3).Host.Awaited(), map[base.NodeID]bool{1: true}) })
	h.Isolate(2)
	h.Heal(1)
	h.write(0, 2, 8)
	h.Move(0, 3, 1, 2, 4)
	h.Await("node 4 to vote", func() bool { return len(h.Group(3, 0).Voters()) == 4 })
	h.Move(0, 3, 2, 4)
	h.Await("the drain's end", func() bool {
		record, _ := h.Voters.Load(t.Context(), 0)
		return slices.Equal(record.Nodes, []base.NodeID{2, 3, 4})
	})
	h.Stop(1)
	h.Remove(1)
	h.Isolate(4)
	time.Sleep(3 * time.Second) // until the shard has no leader, so that node 2 asks its peers again
	h.Heal(2)
	h.write(0, 1, 8)
	if n := h.LossesAnnounced.Load(); n != 0 {
		t.Errorf("a loss was announced %d times", n)
	}
}

// The trap: a founder whose log has no record of the shard counts as a lost disk once the split has switched.
func TestTrapANewShardWaitsForTheLogsOfAllItsFounders(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	func() {
		h.Node(3).Syncs.Lock()
		defer h.Node(3).Syncs.Unlock()
		h.AddShard()
		h.Await("node 3 to store the shard", func() bool { g := h.Group(3, 1); return g != nil && len(g.Voters()) == 3 })
		h.neverWritable(1)
	}()
	h.converge(1)
}
