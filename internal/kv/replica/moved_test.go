package replica_test

import (
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
)

// missAMove moves a shard from nodes 1, 2, 3 to 1, 2, 4 while node 2 is cut off. Nodes 1
// and 4 then acknowledge writes and stop, and node 1 gets a disk from before the move.
func missAMove(t *testing.T, knownOld bool) *harness {
	h := newHarness(t, replicatest.Options{Nodes: 5, Shards: 1})
	h.settle()
	disk := h.CopyDisk(1)
	if knownOld {
		h.Shutdown(1)
		h.Start(1)
		h.settle()
	} else {
		h.LoseEpochReports(1)
		disk = h.CopyDisk(1)
	}
	h.Isolate(2)
	h.Move(0, 1, 2, 4)
	h.Await("node 3 to leave", func() bool { return h.Group(3, 0) == nil })
	h.write(0, 5, 8)
	h.Stop(4)
	h.Stop(1)
	h.Restore(1, disk)
	return h
}

// awaitsNode4 starts node 1, and wants the shard to go on only once node 4 is back.
func (h *harness) awaitsNode4() {
	h.Start(1)
	h.Heal(2)
	h.neverWritable(0)
	h.Start(4)
	h.converge(0)
}

// The map is again as node 1 remembers it, and node 3 looks like a lost disk.
func TestTrapAReplicaThatIsMovedBackSupportsNoStalePeer(t *testing.T) {
	h := missAMove(t, false)
	h.Move(0, 1, 2, 3)
	h.Stop(3)
	h.Start(3)
	h.awaitsNode4()
}

// Nobody waits for a node that has been removed, but only it knew of the move.
func TestTrapARemovedNodeDoesNotHideAMove(t *testing.T) {
	h := missAMove(t, true)
	h.Stop(3)
	h.Remove(3)
	h.awaitsNode4()
}

// Node 3 has lost its disk, and the map no longer wants node 4.
func TestTrapANodeThatIsLeavingIsAskedToo(t *testing.T) {
	h := missAMove(t, false)
	h.Stop(3)
	h.Wipe(3)
	h.Start(3)
	h.Move(0, 1, 2, 5)
	h.awaitsNode4()
}

// Node 2 has acknowledged the whole move, but applied none of it, as when its Machine is blocked.
func TestTrapMembersThatAreNotAppliedYetAreReported(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.LoseEpochReports(1)
	disk, stall := h.CopyDisk(1), &h.ledger(2, 0).stall
	h.Isolate(3)
	func() {
		stall.Lock()
		defer stall.Unlock()
		h.Move(0, 1, 2, 4)
		h.Await("the move", func() bool { return slices.Equal(h.Group(1, 0).Members(), h.Replicas(0)) })
		h.Isolate(2)
		h.write(0, 5, 8)
		h.Stop(4)
		h.Stop(1)
		h.Restore(1, disk)
		h.Start(1)
		h.Heal(2)
		h.Heal(3)
		time.Sleep(time.Second) // for both to respond to node 1
	}()
	h.neverWritable(0)
	h.Start(4)
	h.converge(0)
}

// The map and the voter record name only nodes that have nothing. That is no reason to erase the others' replicas.
func TestDisksFromBeforeAMoveKeepTheirReplicas(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 6, Shards: 1})
	h.settle()
	h.write(0, 5, 8)
	var restores []func()
	for id := base.NodeID(1); id <= 6; id++ {
		disk := h.CopyDisk(id)
		restores = append(restores, func() { h.Restore(id, disk); h.Start(id) })
	}
	h.Move(0, 4, 5, 6)
	h.Await("the move", func() bool { return h.Group(1, 0) == nil && h.Group(2, 0) == nil && h.Group(3, 0) == nil })
	for id := base.NodeID(1); id <= 6; id++ {
		h.Stop(id)
	}
	for _, restore := range restores {
		restore()
	}
	h.Remove(1)
	h.neverWritable(0)
	for id := base.NodeID(1); id <= 3; id++ {
		if g := h.Group(id, 0); g == nil || len(g.Members()) == 0 {
			t.Errorf("node %d has erased its replica", id)
		}
	}
}
