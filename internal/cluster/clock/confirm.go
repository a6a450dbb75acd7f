package clock

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/wire"
)

// A machine that was frozen together with all its clocks wakes in the past, and nothing on it can
// tell. So before a statement takes a timestamp, its node asks other nodes for their intervals, and
// raises its Latest to theirs. If one of them was not frozen, Latest is then at or above the time at
// which the statement began, however long the messages took. As in Raft's ReadIndex, only an answer to
// a question that was sent after the statement began will do, and concurrent statements share one.
const (
	// maxWitnesses makes a majority of up to 15 nodes, together with the one that asks. It bounds what a
	// round costs in a larger cluster.
	maxWitnesses = 7
	// hedgeDelay is how long a round waits before it asks one more node for each answer that it lacks.
	hedgeDelay = 5 * time.Millisecond
)

// confirmMethod is intervalMethod, which nodes of every version answer. Term 0 changes nothing there.
var confirmMethod = new(*intervalMethod).FailFast()

// Urgent implements transport.Urgent: the statement that waits may be a lock holder's.
func (*intervalRequest) Urgent() bool { return true }

// Urgent implements transport.Urgent.
func (*reading) Urgent() bool { return true }

// Peers says whom a node can ask to confirm its time.
type Peers struct {
	// List returns the other nodes that host replicas, in the order in which to ask them. The clock
	// does not change the slice.
	List func() []base.NodeID
	// SoleVoter reports whether this node is a majority of some shard by itself.
	SoleVoter func() bool
}

// SetPeers must come before the first call of Confirm. A clock without peers needs no confirmation.
func (c *Clock) SetPeers(peers Peers) { c.confirmer.peers = peers }

// A Confirmation says who has vouched for a node's time.
type Confirmation int

const (
	// Unconfirmed means that no other node has.
	Unconfirmed Confirmation = iota
	// ByFew means as many nodes as a majority of a shard needs, but fewer than ByQuorum. They may have
	// been frozen together with this one: see ConfirmByTimekeeper.
	ByFew
	// ByQuorum means maxWitnesses nodes, or enough to make a majority of all.
	ByQuorum
)

// A confirmer runs one round of questions at a time.
type confirmer struct {
	peers Peers
	floor atomic.Int64 // the highest Latest of any answer

	mu      sync.Mutex
	running bool
	next    *round // which has not begun; nil if nobody waits for one

	witnesses []base.NodeID // those that answered in the last round; only runRounds uses it
}

type round struct {
	done   chan struct{}
	result Confirmation
}

// Confirm raises Latest to what other nodes say after the call has begun. It fails only if ctx ends.
func (c *Clock) Confirm(ctx context.Context) (Confirmation, error) {
	f := &c.confirmer
	if f.peers.List == nil || len(f.peers.List()) == 0 {
		return ByQuorum, nil
	}
	f.mu.Lock()
	if f.next == nil {
		f.next = &round{done: make(chan struct{})}
	}
	r := f.next
	if !f.running {
		f.running = true
		go c.runRounds()
	}
	f.mu.Unlock()
	select {
	case <-r.done:
		return r.result, nil
	case <-ctx.Done():
		return Unconfirmed, context.Cause(ctx)
	}
}

// ConfirmByTimekeeper raises Latest to the time of the node that etcd names as the timekeeper after the
// call has begun, and reports whether it could. A timekeeper that was frozen for long has lost that role.
func (c *Clock) ConfirmByTimekeeper(ctx context.Context) bool {
	node, err := c.plane.CurrentLeader(ctx, Role)
	if err != nil || node == 0 {
		return false
	}
	// Only a probe will do: a node that has just won the role may still have a sample from before a freeze.
	r, err := probeMethod.Call(ctx, c.transport, node, &wire.Empty{})
	return err == nil && c.raiseLatest(ctx, r)
}

// runRounds returns when nobody waits.
func (c *Clock) runRounds() {
	for f := &c.confirmer; ; {
		f.mu.Lock()
		r := f.next
		f.next, f.running = nil, r != nil
		f.mu.Unlock()
		if r == nil {
			return
		}
		peers := f.peers.List()
		wanted := min(maxWitnesses, (len(peers)+1)/2)
		f.witnesses = slices.DeleteFunc(f.witnesses, func(node base.NodeID) bool { return !slices.Contains(peers, node) })
		f.witnesses = c.findWitnesses(f.witnesses, peers, wanted)
		switch {
		case len(f.witnesses) == wanted:
			r.result = ByQuorum
		case len(f.witnesses) > 0 || f.peers.SoleVoter():
			r.result = ByFew
		}
		close(r.done)
	}
}

// findWitnesses asks nodes until the wanted number have confirmed the time, or none is left. It begins
// with the last round's witnesses, so a node that is slow or down delays only one round.
func (c *Clock) findWitnesses(last, peers []base.NodeID, wanted int) (witnesses []base.NodeID) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	answers, pending := make(chan base.NodeID), 0 // an answer is 0 if the node has not confirmed
	ask := func(node base.NodeID) {
		pending++
		go func() {
			if !c.askWitness(ctx, node) {
				node = 0
			}
			select {
			case answers <- node:
			case <-ctx.Done():
			}
		}()
	}
	askMore := func(n int) {
		for ; n > 0 && len(peers) > 0; peers = peers[1:] {
			if !slices.Contains(last, peers[0]) {
				ask(peers[0])
				n--
			}
		}
	}
	for _, node := range last {
		ask(node)
	}
	askMore(wanted - pending)
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	for pending > 0 && len(witnesses) < wanted {
		select {
		case <-hedge.C:
			askMore(wanted - len(witnesses))
		case node := <-answers:
			pending--
			if node != 0 {
				witnesses = append(witnesses, node)
			} else {
				askMore(2) // so that a node which is cut off from a large cluster soon knows
			}
		}
	}
	return witnesses
}

// askWitness raises Latest to a node's, and reports whether it could. If this node is plainly behind,
// the answer's timestamp makes it forget the time (see CheckTimestamp), and the call fails.
func (c *Clock) askWitness(ctx context.Context, node base.NodeID) bool {
	r, err := confirmMethod.Call(ctx, c.transport, node, &intervalRequest{})
	return err == nil && c.raiseLatest(ctx, r)
}

// raiseLatest raises Latest to that of another node's reading, and reports whether it could.
func (c *Clock) raiseLatest(ctx context.Context, r *reading) bool {
	now, err := c.Now()
	if err != nil || r.term == 0 {
		return false
	}
	// A timestamp far in the future would hold up every commit after it. So a node with a wide
	// interval counts as a slow one.
	if lead := r.Latest.Sub(now.Latest); lead > hedgeDelay && !async.Sleep(ctx, lead) {
		return false
	}
	floor := &c.confirmer.floor
	for old := floor.Load(); old < int64(r.Latest) && !floor.CompareAndSwap(old, int64(r.Latest)); {
		old = floor.Load()
	}
	return true
}
