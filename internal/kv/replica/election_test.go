package replica_test

import (
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
	"ledgerline/internal/tools/tier"
)

// Both followers of each shard notice the failure at the same moment. Raft alone would split the vote
// in many of the shards, and would give the rest to whichever follower asked first.
func TestTheFollowersOfAFailedLeaderAgreeOnItsSuccessor(t *testing.T) {
	tier.Long(t)
	const shards = 30
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: shards})
	h.settle()
	terms := map[base.ShardID]uint64{}
	for shard := base.ShardID(0); shard < shards; shard += 3 {
		h.write(shard, 1, 8)
	}
	h.settle()
	for shard := base.ShardID(0); shard < shards; shard += 3 {
		terms[shard] = h.ledger(1, shard).leadTerm()
	}
	h.Stop(1)
	for shard, term := range terms {
		h.Await("a successor", func() bool { return h.ledger(2, shard).leads() || h.ledger(3, shard).leads() })
		if got := h.ledger(2, shard).leadTerm(); got != term+1 {
			t.Errorf("shard %d: after term %d, the next in the placement leads in term %d", shard, term, got)
		}
	}
}

func (l *ledger) leadTerm() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.term
}

// Heartbeats wait behind the entry, for longer than any election timeout. A busy machine may cause an
// election for other reasons, so the write has as many tries as any other.
func TestALargeEntryOnASlowNetworkIsCommitted(t *testing.T) {
	h := newHarness(t, replicatest.Options{Nodes: 3, Shards: 1})
	h.settle()
	h.SlowDown(20 * time.Millisecond)
	h.write(0, 1, 6<<20)
}
