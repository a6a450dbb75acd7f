package replica

import "go.etcd.io/raft/v3"

// Writing a batch to the store costs little more than writing one entry. So a replica collects committed
// entries, usually for up to a tick, unless someone waits for them to be applied. A proposer rarely does,
// since a commit callback gives it the outcome.
const (
	followerBatch = 32
	leaderBatch   = 16 // fewer, since a leader's Machine tracks each entry until it is applied
)

// A bulk load is collected for longer, because a Machine's cost per entry falls as the batch grows.
const (
	bulkBytesPerTick = 64 << 10
	maxBulkTicks     = 4

	// A batch is due at Config.BacklogBytes/batchDivisor, within these bounds.
	batchDivisor                 = 32
	minBatchBytes, maxBatchBytes = 512 << 10, 4 << 20
)

func (h *Host) batchBytes() int64 {
	return min(max(h.config.BacklogBytes/batchDivisor, minBatchBytes), maxBatchBytes)
}

// maxApplyBytes bounds the entries in one call of Apply, unless it has only one.
func (h *Host) maxApplyBytes() int64 { return 2 * h.batchBytes() }

// ApplyUrgently makes every entry proposed so far apply as soon as it commits.
func (g *Group) ApplyUrgently() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applyUrgently()
}

// The methods below need g.mu.

func (g *Group) applyUrgently() {
	g.urgentThrough = g.logEnd().index
	if len(g.committed) > 0 {
		signal(g.wake)
	}
}

// batchIsDue reports whether the committed entries should be applied before the next tick.
func (g *Group) batchIsDue() bool {
	switch {
	case g.unappliedBytes() > g.host.batchBytes():
		return true
	case g.role != raft.StateLeader:
		return len(g.committed) >= followerBatch
	}
	return len(g.committed) >= leaderBatch || g.committed[0].GetIndex() <= g.urgentThrough || !g.leading()
}

// tickBatch starts applying the collected entries, unless a bulk load is still arriving.
func (g *Group) tickBatch() {
	if len(g.committed) == 0 {
		return
	}
	g.gatheredTicks++
	if g.gatheredTicks > maxBulkTicks || g.unappliedBytes() < g.gatheredTicks*bulkBytesPerTick || g.batchIsDue() {
		signal(g.wake)
	}
}
