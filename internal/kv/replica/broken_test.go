package replica_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
)

// breakLeader makes node 1 fail to apply, now and at every later try.
func (h *harness) breakLeader() {
	h.t.Helper()
	h.damaged.Store(1)
	h.Await("node 1 to break", func() bool {
		_, _ = h.propose(0, 8)
		return h.ledger(1, 0) == nil
	})
}

// Only node 1 has the whole log, and that has a change of members which node 1
// could not apply. Raft lets no replica stand for election before it has.
func TestAReplicaThatBreaksAtAChangeOfMembersStillGivesItsLog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	disk := h.CopyDisk(2)
	h.Shutdown(3)
	h.Shutdown(4)
	h.write(0, 5, 8)
	h.damaged.Store(1)
	h.Move(0, 1, 2, 3, 4)
	h.Await("node 1 to break, and node 2 to lead", func() bool { return h.Group(1, 0).Leader() == 2 })
	h.Stop(2)
	h.Restore(2, disk)
	h.Start(2)
	h.Start(3)
	h.Start(4)
	h.write(0, 1, 8) // the ledgers check that it follows the others
	h.Await("node 2 to be healthy", func() bool { return h.healthy(2) })
}

// Node 2 is empty and node 3 is behind the start of node 1's log.
func TestABrokenReplicaSendsSnapshots(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, MaxLogBytes: 128 << 10})
	h.settle()
	h.Shutdown(3)
	h.outrunLog()
	h.breakLeader()
	h.Stop(2)
	h.Wipe(2)
	h.Start(2)
	h.Start(3)
	h.write(0, 1, 8)
	h.Await("node 2 to be healthy", func() bool { return h.healthy(2) })
}

// outrunLog writes until node 1 has deleted the start of its log.
func (h *harness) outrunLog() {
	h.t.Helper()
	n := h.Node(1)
	oldest := func() string {
		names, err := n.FS.List(filepath.Join(n.Dir, "raft", "log"))
		if err != nil {
			h.t.Fatal(err)
		}
		return slices.Min(names)
	}
	for range 2 { // the second deletion takes entries that no stopped node has
		first := oldest()
		h.Await("the log to be truncated", func() bool {
			h.write(0, 20, 40<<10)
			return oldest() != first
		})
	}
}

func TestABrokenReplicaWorksAgainWithoutARestart(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			h := newHarness(t, replicatest.Options{Nodes: nodes, Shards: 1})
			h.settle()
			h.breakLeader()
			h.damaged.Store(0)
			h.settle()
			h.Await("node 1 to be healthy", func() bool { return h.healthy(1) })
		})
	}
}

// The snapshot's files vanish just before node 3 installs them. Then node 2
// stops, so that the shard needs node 3.
func TestAReplicaWhoseSnapshotFailsToInstallTakesAnother(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, MaxLogBytes: 128 << 10})
	h.settle()
	h.Shutdown(3)
	h.outrunLog()
	h.Isolate(3)
	h.Start(3)
	h.Await("node 3 to open", func() bool { return h.ledger(3, 0) != nil })
	n, removed := h.Node(3), make(chan error, 1)
	h.ledger(3, 0).closing.Store(new(func() {
		removed <- n.FS.RemoveAll(filepath.Join(n.Dir, "raft", replica.SnapshotDir))
	}))
	h.Heal(3)
	h.Await("a snapshot", func() bool { return len(removed) > 0 })
	if err := <-removed; err != nil {
		t.Fatal(err)
	}
	h.Shutdown(2)
	h.Await("node 3 to catch up", func() bool {
		l := h.ledger(3, 0)
		return l != nil && l.count.Load() == h.ledger(1, 0).count.Load()
	})
	h.write(0, 1, 8)
	h.Await("node 3 to be healthy", func() bool { return h.healthy(3) })
}
