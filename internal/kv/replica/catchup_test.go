package replica_test

import (
	"sync"
	"testing"

	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

// A replica that cannot go on stops holding the node's other replicas back, but it has not caught up.
func TestAnEmptyReplicaIsBehindHoweverLongItIsStuck(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Stop(3)
	h.Wipe(3)
	h.Isolate(3)
	h.Start(3)
	host := h.Node(3).Host
	h.Await("the node to give up waiting", func() bool { return !host.Starting() })
	if !host.Behind() {
		t.Error("an empty replica counts as caught up")
	}
	h.Heal(3)
	h.Await("the node to catch up", func() bool { return !host.Behind() })
	if !h.healthy(3) {
		t.Error("the replica has not caught up")
	}

	h.damaged.Store(3)
	h.Await("the broken replica to count", func() bool {
		_, _ = h.propose(0, 8)
		return host.Behind()
	})
}

// The sender of a snapshot has few slots, and the time that it sends counts as a learner's progress.
func TestASnapshotForAHungDiskIsGivenUp(t *testing.T) {
	tier.Long(t)
	h := newHarness(t, replicatest.Options{Nodes: 4, Shards: 1})
	h.settle()
	h.Node(4).Snapshots.Lock()
	release := sync.OnceFunc(h.Node(4).Snapshots.Unlock)
	defer release()
	h.Move(0, 1, 2, 4)
	h.Await("a second try", func() bool { return h.Node(4).SnapshotsHeld.Load() > 1 })
	release()
	h.converge(0)
}

// The peers ignore every process of a node but the last to start, even if that has long stopped.
func TestANodeStartsAgainOnceATwinHasStarted(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.StartTwin(3)
	failed := h.Node(3).Host.Failed()
	h.Await("the node to notice", func() bool { return len(failed) > 0 })
	if err := <-failed; err != replica.ErrSuperseded {
		t.Fatal(err)
	}
	h.Stop(3)
	h.Start(3)
	h.converge(0)
}
