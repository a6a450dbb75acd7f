package clock

import (
	"context"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
)

// In a large and busy cluster the members could not answer every node. So the nodes form groups, by their IDs. A round
// may be one call to the group's relay, which answers from a round of its own that began later. schedule.go says when.
// Any node can be a relay, so nodes need not agree on who is.
const (
	// maxGroupSize bounds a relay's callers. At 400 nodes a member then has about as many. A cluster that is
	// no larger than a group has no use for relays.
	maxGroupSize = 16
	// relayPenalty is how long a node passes over a relay that has failed it.
	relayPenalty = 2 * time.Second
)

var relayMethod = transport.NewMethod[relayRequest, relayReply](7, "clock.relay").FailFast()

type relayRequest struct{ raise base.Timestamp }

func (r *relayRequest) Wire(c *wire.Codec) { r.raise.Wire(c) }

type relayReply struct{ low, high base.Timestamp }

func (r *relayReply) Wire(c *wire.Codec) {
	r.low.Wire(c)
	r.high.Wire(c)
}

// chooseRelay returns the first node of this one's group that has not failed it of late, or 0 if that is this node, or if
// the round may use none. Members are passed over, as they have work enough.
func (c *Clock) chooseRelay(r *round) base.NodeID {
	self, v := c.transport.Self(), c.view.Load()
	if _, isMember := v.find(self); r.direct || isMember {
		return 0
	}
	return firstOfGroup(self, c.rounds.schedule.groupSize, func(node base.NodeID) bool {
		_, isMember := v.find(node)
		shunned := c.relayShunnedUntil[node%maxGroupSize].Load()
		return isMember || c.fleet.Leaving(node) || shunned != 0 && int64(rawtime.Now()) < shunned
	})
}

func firstOfGroup(self base.NodeID, groupSize int, unfit func(base.NodeID) bool) base.NodeID {
	for node := max(self-self%base.NodeID(groupSize), 1); node < self; node++ {
		if !unfit(node) {
			return node
		}
	}
	return 0
}

func (c *Clock) askRelay(ctx context.Context, relay base.NodeID, raise base.Timestamp) (tally, bool) {
	reply, err := relayMethod.Call(ctx, c.transport, relay, &relayRequest{raise})
	if err != nil {
		if ctx.Err() == nil || c.transport.Misses(relay) || c.lateRelays.Add(1) >= maxLateRelays {
			c.relayShunnedUntil[relay%maxGroupSize].Store(int64(rawtime.Now().Add(relayPenalty)))
		}
		return tally{}, false
	}
	c.lateRelays.Store(0)
	return tally{1, reply.low, reply.high}, true
}

// maxLateRelays is how many rounds in a row may find a relay late before that counts as a failure.
const maxLateRelays = 3

func (c *Clock) answerRelay(ctx context.Context, _ base.NodeID, req *relayRequest) (*relayReply, error) {
	c.want(req.raise)
	c.rounds.mu.Lock()
	r := c.joinNext(false, true)
	c.rounds.mu.Unlock()
	if err := r.wait(ctx); err != nil {
		return nil, err
	}
	return &relayReply{r.tally.low, r.tally.high}, nil
}
