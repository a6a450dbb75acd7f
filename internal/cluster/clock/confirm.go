package clock

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/rawtime"
)

// A machine that was frozen together with all its clocks wakes in the past, and nothing on it can
// tell. So before a statement takes a timestamp, its node asks other nodes for their intervals, and
// raises its Latest to theirs. If one of them was not frozen, Latest is then at or above the time at
// which the statement began, however long the messages took. As in Raft's ReadIndex, only an answer to
// a question that was sent after the statement began will do, and concurrent statements share one.

// hedgeDelay is how long a round waits before it asks all other nodes.
const hedgeDelay = 5 * time.Millisecond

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
	// Cover reports whether the nodes other than these and this one lack a majority of every shard.
	Cover func(witnesses []base.NodeID) bool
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
	// ByQuorum means enough nodes to make a majority of all and leave the rest unable
	// to commit. So if the witnesses were all frozen, no shard has gone on without them.
	ByQuorum
)

// A confirmer is the state of Confirm.
type confirmer struct {
	peers  Peers
	floor  atomic.Int64 // the highest Latest of any answer, or Earliest of an earlier sample
	rounds rounds[Confirmation]

	witnesses []base.NodeID // those that answered in the last round; only askPeers uses it
}

// Confirm raises Latest to what other nodes say after the call has begun. It fails only if ctx ends.
func (c *Clock) Confirm(ctx context.Context) (Confirmation, error) {
	f := &c.confirmer
	if f.peers.List == nil || len(f.peers.List()) == 0 {
		return ByQuorum, nil
	}
	return f.rounds.await(ctx, c.askPeers)
}

// askPeers is one round of Confirm.
func (c *Clock) askPeers() Confirmation {
	f := &c.confirmer
	peers := f.peers.List()
	f.witnesses = slices.DeleteFunc(f.witnesses, func(node base.NodeID) bool { return !slices.Contains(peers, node) })
	var quorum bool
	f.witnesses, quorum = c.findWitnesses(f.witnesses, peers)
	switch {
	case quorum:
		return ByQuorum
	case len(f.witnesses) > 0 || f.peers.SoleVoter():
		return ByFew
	}
	return Unconfirmed
}

// findWitnesses asks nodes until a quorum has confirmed the time, or none is left. It begins
// with the last round's witnesses, so a node that is slow or down delays only one round.
func (c *Clock) findWitnesses(last, peers []base.NodeID) (witnesses []base.NodeID, quorum bool) {
	majority := (len(peers) + 1) / 2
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
	askMore(majority - pending)
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	for pending > 0 && !quorum {
		select {
		case <-hedge.C:
			askMore(len(peers))
		case node := <-answers:
			pending--
			if node != 0 {
				witnesses = append(witnesses, node)
				quorum = len(witnesses) >= majority && c.confirmer.peers.Cover(witnesses)
			} else {
				askMore(2) // so that a node which is cut off from a large cluster soon knows
			}
			if !quorum && pending == 0 {
				askMore(len(peers))
			}
		}
	}
	return witnesses, quorum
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
	c.raiseFloor(r.Latest)
	return true
}

// floor returns the lowest Latest that this node may report.
func (c *Clock) floor() base.Timestamp { return base.Timestamp(c.confirmer.floor.Load()) }

func (c *Clock) raiseFloor(to base.Timestamp) {
	floor := &c.confirmer.floor
	for old := floor.Load(); old < int64(to) && !floor.CompareAndSwap(old, int64(to)); {
		old = floor.Load()
	}
}

// rememberPassed comes before the node's sample is replaced. The next may be from a timekeeper that was
// frozen, and as a witness the node must still answer for the time that has passed here. The caller holds mu.
func (c *Clock) rememberPassed() {
	if s := c.follower.Load().sample; s.term != 0 {
		c.raiseFloor(s.at(min(rawtime.Now(), s.expires)).Earliest)
	}
}
