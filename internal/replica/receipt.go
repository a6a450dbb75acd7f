package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
)

// A batch of the store costs little more than one entry does. So a replica
// gathers committed entries, within a tick, unless somebody waits for them to
// apply. A proposer need not: it can ask for a receipt, which says that its
// entry is committed.
const (
	followerBatch = 32
	leaderBatch   = 16 // fewer, since its Machine keeps track of each until it applies
	batchBytes    = maxApplyBytes / 2
)

// A receipt is a channel to close once the entry at an index is committed.
type receipt struct {
	index     uint64
	committed chan<- struct{}
}

// Commit is Propose for a command that need not be applied soon. The channel is
// closed once it is committed, unless this replica ceases to lead first.
func (g *Group) Commit(term uint64, command []byte) (committed <-chan struct{}, err error) {
	defer g.host.flush()
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.propose(term, command); err != nil {
		return nil, err
	}
	done := make(chan struct{})
	g.receipts = append(g.receipts, receipt{g.logEnd().index, done})
	g.issueReceipts()
	return done, nil
}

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
	case g.unappliedBytes() > batchBytes:
		return true
	case g.role != raft.StateLeader:
		return len(g.committed) >= followerBatch
	}
	return len(g.committed) >= leaderBatch || g.committed[0].GetIndex() <= g.hurried || !g.leading()
}

// issueReceipts closes those that are due. While more than a batch is waiting
// they wait too, so that proposers cannot outrun the store.
func (g *Group) issueReceipts() {
	if len(g.receipts) == 0 {
		return
	}
	through := g.state.Commit
	if g.unappliedBytes() > batchBytes {
		through = g.applied.index
	}
	n := 0
	for ; n < len(g.receipts) && g.receipts[n].index <= through; n++ {
		close(g.receipts[n].committed)
	}
	g.receipts = slices.Delete(g.receipts, 0, n)
}
