package replica_test

import (
	"encoding/binary"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

// commit is propose by way of Group.Commit. The channel gets the callback's result.
func (l *ledger) commit(size int) <-chan bool {
	callback, command := make(chan bool, 1), make([]byte, size)
	binary.BigEndian.PutUint64(command, l.h.nextID.Add(1))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.group.Commit(l.term, command, func(committed bool) { callback <- committed }) != nil {
		callback <- false
	}
	l.group.Flush()
	return callback
}

func TestACommitCallbackWaitsForTheStoreOnlyBehindABacklog(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1, BacklogBytes: 16 << 20})
	h.settle()
	l := h.ledger(1, 0)
	l.stall.Lock()
	if !<-l.commit(8) {
		t.Error("a small command was not committed")
	}
	large := l.commit(2 << 20)
	select {
	case <-large:
		t.Error("a large command ran ahead of the store")
		l.stall.Unlock()
	case <-time.After(500 * time.Millisecond):
		l.stall.Unlock()
		if !<-large {
			t.Error("a large command was not committed")
		}
	}
}

func TestALeaderWithoutAMajorityReportsNoCommit(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Isolate(1)
	if <-h.ledger(1, 0).commit(8) {
		t.Error("it was committed")
	}
}

func TestALeaderKnowsWhenItOutrunsAFollower(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1, MaxLogBytes: 16 << 20})
	// On a slow machine a command this large may cost node 1 its leadership, and its successor knows
	// nothing of node 3. The test then tries again.
	h.Await("a follower that is outrun", func() bool {
		h.settle()
		leader := h.Group(1, 0)
		h.Node(3).Syncs.Lock()
		defer h.Node(3).Syncs.Unlock()
		if !<-h.ledger(1, 0).commit(5<<20) || leader.FollowerLag() == 0 {
			return false
		}
		h.Isolate(3)
		h.Await("a silent one not to count", func() bool { return leader.FollowerLag() == 0 })
		return true
	})
}

// Followers whose disks hang still answer heartbeats, so nothing deposes the leader.
func TestAProposerDoesNotWaitForEverForHungDisks(t *testing.T) {
	tier.Long(t)
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	for _, node := range []base.NodeID{2, 3} {
		h.Node(node).Syncs.Lock()
		defer h.Node(node).Syncs.Unlock()
	}
	outcome := h.ledger(1, 0).commit(8)
	h.Await("the callback", func() bool { return len(outcome) > 0 })
	if <-outcome {
		t.Error("it was committed")
	}
}
