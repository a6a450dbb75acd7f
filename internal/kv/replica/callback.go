package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/invariant"
)

// A leader whose followers' disks hang keeps its place, since they still answer heartbeats. So a proposer
// waits only for commitTimeout, and a second more for each slowBytes that the group has yet to apply.
const (
	commitTimeout = 15 * time.Second
	slowBytes     = 512 << 10
)

// A CommitCallback is called once. Its argument is true if the command has committed, and false if the
// replica lost its leadership, broke or waited too long first, which leaves the outcome unknown. It must
// not block, nor call any method of the Group but Receipt.
type CommitCallback func(committed bool)

// A pendingCallback waits for the entry at an index.
type pendingCallback struct {
	CommitCallback
	index     uint64
	proposed  time.Time
	committed bool // set when it is queued
}

// A callbackQueue holds the callbacks that are due, so that they run outside any group's lock.
type callbackQueue struct {
	filled atomic.Bool
	mu     sync.Mutex
	due    []pendingCallback
}

func (q *callbackQueue) add(callbacks []pendingCallback, committed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, r := range callbacks {
		r.committed = committed
		q.due = append(q.due, r)
		q.filled.Store(true)
	}
}

func (q *callbackQueue) deliver() {
	if !q.filled.Load() {
		return
	}
	q.mu.Lock()
	due := q.due
	q.due = nil
	q.filled.Store(false)
	q.mu.Unlock()
	for _, r := range due {
		r.CommitCallback(r.committed)
	}
}

// commitCallbacks holds the callbacks of one leader's proposals until their outcome is
// known, and then moves them to the node's queue. The group's lock guards it.
type commitCallbacks struct {
	queue   *callbackQueue
	latency *commitLatency    // nil if no client waits for these proposals
	pending []pendingCallback // in log order
}

func (c *commitCallbacks) add(index uint64, callback CommitCallback) {
	if n := len(c.pending); n > 0 && index < c.pending[n-1].index {
		invariant.Violated("a commit callback for entry %d follows one for entry %d", index, c.pending[n-1].index)
	}
	c.pending = append(c.pending, pendingCallback{CommitCallback: callback, index: index, proposed: time.Now()})
}

// commitThrough reports the entries up to an index as committed.
func (c *commitCallbacks) commitThrough(index uint64) {
	n := 0
	for n < len(c.pending) && c.pending[n].index <= index {
		n++
	}
	if n > 0 {
		if c.latency != nil {
			c.latency.observe(time.Since(c.pending[n-1].proposed))
		}
		c.queue.add(c.pending[:n], true)
		c.pending = slices.Delete(c.pending, 0, n)
	}
}

// abandon reports the outcome of all pending entries as unknown.
func (c *commitCallbacks) abandon() {
	c.queue.add(c.pending, false)
	c.pending = nil
}

// Commit is Propose for a caller that waits for the command to commit, not to apply. Unless Commit fails,
// the callback will be called. The caller calls Flush once it has no more commands for this node's groups.
func (g *Group) Commit(term uint64, command []byte, callback CommitCallback) error {
	return g.commit(term, command, &g.callbacks, callback)
}

// CommitRenewal is Commit for the renewal of a lease, whose callback is not held back while applying lags.
func (g *Group) CommitRenewal(term uint64, command []byte, callback CommitCallback) error {
	return g.commit(term, command, &g.renewals, callback)
}

func (g *Group) commit(term uint64, command []byte, list *commitCallbacks, callback CommitCallback) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.queue(term, command); err != nil {
		return err
	}
	list.add(g.lastIndex(), callback)
	if list == &g.renewals {
		g.leadership.notableIndex = g.lastIndex()
	}
	g.releaseCallbacks()
	return nil
}

// Flush sends the urgent messages of all this node's groups.
func (g *Group) Flush() { g.host.flush() }

// releaseCallbacks queues the callbacks of committed entries. While more than a batch waits to be
// applied, it holds them back, so that proposers cannot outrun the store. It needs g.mu.
func (g *Group) releaseCallbacks() {
	g.renewals.commitThrough(g.state.Commit)
	if len(g.callbacks.pending) == 0 {
		return
	}
	through := g.state.Commit
	if g.unappliedBytes() > g.host.batchBytes() {
		through = g.applied.index
	}
	g.callbacks.commitThrough(through)
}

// tickCallbacks ends the waits of all proposers once the first is overdue. It needs g.mu.
func (g *Group) tickCallbacks() {
	if pending := g.callbacks.pending; len(pending) > 0 && g.isOverdue(pending[0].proposed) {
		g.callbacks.commitThrough(g.state.Commit)
		g.callbacks.abandon()
	}
}

// IsOverdue reports whether a proposal that was made at the given time should have been applied by now.
func (g *Group) IsOverdue(proposed time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.isOverdue(proposed)
}

func (g *Group) isOverdue(proposed time.Time) bool {
	return time.Since(proposed) > commitTimeout+time.Duration(g.log.BytesAfter(g.applied.index)/slowBytes)*time.Second
}

// abandonCallbacks needs g.mu.
func (g *Group) abandonCallbacks() {
	g.callbacks.abandon()
	g.renewals.abandon()
}
