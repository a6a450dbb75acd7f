package replica_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

// The trap: Raft drops proposals during a transfer. A leader that had queued one would have promised its index.
func TestTrapNoCommandIsQueuedDuringATransfer(t *testing.T) {
	tier.Long(t)
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	var stopped atomic.Bool
	var writers sync.WaitGroup
	for _, node := range []base.NodeID{1, 1, 1, 2, 3} {
		l := h.ledger(node, 0)
		writers.Go(func() {
			for !stopped.Load() {
				if !<-l.commit(8) {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	h.Placement.Move(0, 2, 3, 1)
	h.awaitLeader(0, 2)
	stopped.Store(true)
	writers.Wait()
	h.converge(0)
}

// The trap: the log is truncated behind what is applied, although a Machine has stored none of that.
func TestTrapTheLogKeepsWhatIsInNoCheckpoint(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 1, Shards: 1, MaxLogBytes: 64 << 10})
	for range 3 {
		h.awaitLeader(0, 1)
		l := h.ledger(1, 0)
		for range 150 {
			if !<-l.commit(4 << 10) {
				t.Fatal("a command was not committed")
			}
			time.Sleep(time.Millisecond) // so that a tick truncates the log meanwhile
		}
		h.Stop(1)
		h.Start(1)
		h.converge(0)
	}
}
