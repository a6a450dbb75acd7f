package replica_test

import (
	"testing"

	"ledgerline/internal/kv/replica/replicatest"
)

// The trap: node 1 has the only copy of some writes, and runs although it has been removed.
func TestTrapARemovedNodeThatAnswersKeepsItsWrites(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.Stop(3)
	h.write(0, 5, 8)
	h.Stop(2)
	h.Wipe(2)
	h.Stop(1)
	h.Remove(1)
	h.Start(1)
	h.Start(3)
	h.Start(2)
	h.Leader(0)
	if h.LossesAnnounced.Load() > 0 {
		t.Fatal("the shard has given up the writes of a node that answers")
	}
	h.converge(0)
}
