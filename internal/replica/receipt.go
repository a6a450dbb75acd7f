package replica

import (
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
)

// A batch of the store costs little more than one entry does. So a replica
// gathers committed entries, as a rule within a tick, unless somebody waits for them to
// apply. A proposer need not: it can ask for a receipt, which says that its
// entry is committed.
const (
	followerBatch = 32
	leaderBatch   = 16 // fewer, since its Machine keeps track of each until it applies
)

// A bulk load is gathered for longer, since a Machine does less for its entries
// the more of them it sees at once.
const (
	bulkBytesPerTick = 64 << 10
	maxBulkTicks     = 4

	// A batch is due at this part of Config.BacklogBytes, within these bounds.
	batchDivisor                 = 32
	minBatchBytes, maxBatchBytes = 512 << 10, 4 << 20
)

func (h *Host) batchBytes() int64 {
	return min(max(h.config.BacklogBytes/batchDivisor, minBatchBytes), maxBatchBytes)
}

// maxApplyBytes bounds the entries in one call of Apply, unless it has only one.
func (h *Host) maxApplyBytes() int64 { return 2 * h.batchBytes() }

// A Receipt is called once: when its command is committed, or else when the replica
// ceases to lead or breaks, which leaves that unknown. It must not block, nor call the Group.
type Receipt func(committed bool)

// An owed receipt is that of the entry at an index.
type owed struct {
	Receipt
	index     uint64
	committed bool // set as it falls due
}

// A tray holds receipts that are due, until somebody without a group's lock flushes.
type tray struct {
	filled atomic.Bool
	mu     sync.Mutex
	due    []owed
}

func (t *tray) add(receipts []owed, committed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range receipts {
		r.committed = committed
		t.due = append(t.due, r)
		t.filled.Store(true)
	}
}

func (t *tray) deliver() {
	if !t.filled.Load() {
		return
	}
	t.mu.Lock()
	due := t.due
	t.due = nil
	t.filled.Store(false)
	t.mu.Unlock()
	for _, r := range due {
		r.Receipt(r.committed)
	}
}

// Commit is Propose for a command that need not be applied soon. Unless it fails,
// the receipt will be called. So that several can share a frame, the command
// leaves no sooner than the next Flush, and at the latest when this node's log has it.
func (g *Group) Commit(term uint64, command []byte, receipt Receipt) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.propose(term, command, g.host.hasteOfCommit()); err != nil {
		return err
	}
	g.receipts = append(g.receipts, owed{Receipt: receipt, index: g.logEnd().index})
	g.issueReceipts()
	return nil
}

// Flush sends what all the groups of this node have to send.
func (g *Group) Flush() { g.host.flush() }

// Hurry has all that is proposed so far applied as soon as it is committed.
func (g *Group) Hurry() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hurry()
}

// The methods below need g.mu.

func (g *Group) hurry() {
	if g.hurried = g.logEnd().index; len(g.committed) > 0 {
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
	return len(g.committed) >= leaderBatch || g.committed[0].GetIndex() <= g.hurried || !g.leading()
}

// tickBatch has what is gathered applied, unless bulk is still coming in.
func (g *Group) tickBatch() {
	if len(g.committed) == 0 {
		return
	}
	if g.gatheredTicks++; g.gatheredTicks > maxBulkTicks || g.unappliedBytes() < g.gatheredTicks*bulkBytesPerTick || g.batchIsDue() {
		signal(g.wake)
	}
}

// issueReceipts hands on those that are due. While more than a batch is waiting
// they wait too, so that proposers cannot outrun the store.
func (g *Group) issueReceipts() {
	if len(g.receipts) == 0 {
		return
	}
	through := g.state.Commit
	if g.unappliedBytes() > g.host.batchBytes() {
		through = g.applied.index
	}
	n := 0
	for n < len(g.receipts) && g.receipts[n].index <= through {
		n++
	}
	if n > 0 {
		g.host.receipts.add(g.receipts[:n], true)
		g.receipts = slices.Delete(g.receipts, 0, n)
	}
}
