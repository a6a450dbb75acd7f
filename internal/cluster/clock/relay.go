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
// A relay that stalls would hold up its whole group, so the largest groups have two, and a round calls both.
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

// relays are the nodes that a round calls in place of the members. The second is 0 if there is one, and both are if there is none.
type relays [2]base.NodeID

// chooseRelays returns the first nodes of this one's group that have not failed it of late. It returns none if this is among
// them, or if the round may use none. Members are passed over, as they have work enough.
func (c *Clock) chooseRelays(r *round) relays {
	self, v := c.transport.Self(), c.view.Load()
	if _, isMember := v.find(self); r.direct || isMember {
		return relays{}
	}
	return c.rounds.schedule.relaysOf(self, func(node base.NodeID) bool {
		_, isMember := v.find(node)
		shunned := c.relayShunnedUntil[node%maxGroupSize].Load()
		return isMember || c.fleet.Leaving(node) || shunned != 0 && int64(rawtime.Now()) < shunned
	})
}

func (s *schedule) relaysOf(self base.NodeID, unfit func(base.NodeID) bool) (chosen relays) {
	wanted, found := s.relaysPerGroup(), 0
	for node := max(self-self%base.NodeID(s.groupSize), 1); node < self; node++ {
		if unfit(node) {
			continue
		}
		chosen[found], found = node, found+1
		if found == wanted {
			return chosen
		}
	}
	return relays{}
}

// askRelays takes the first answer. Each is from a round that began after the call, so either will do.
func (c *Clock) askRelays(ctx context.Context, asked relays, raise base.Timestamp) (tally, bool) {
	if asked[1] == 0 {
		return c.askRelay(ctx, asked[0], raise)
	}
	deadline, _ := ctx.Deadline()
	answers := make(chan tally, len(asked))
	for _, relay := range asked {
		go func() {
			ctx, cancel := context.WithDeadline(context.Background(), deadline) // to cancel the slower call would take a packet
			defer cancel()
			t, _ := c.askRelay(ctx, relay, raise)
			answers <- t
		}()
	}
	for range asked {
		if t := <-answers; t.answers > 0 {
			return t, true
		}
	}
	return tally{}, false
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
