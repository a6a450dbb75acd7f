package clock

import (
	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// A Vote is a member's answer to a round, sent along with its reply to a read or a prepare. Of three members, two
// that exchange one are a majority, so they need no other call. The zero Vote is none.
type Vote struct {
	epoch uint64
	node  base.NodeID
	// These are the register at BeginVote and at EndVote.
	before, after base.Timestamp
}

// Wire implements wire.Message.
func (v *Vote) Wire(c *wire.Codec) {
	wire.Uint(c, &v.epoch)
	wire.Uint(c, &v.node)
	v.before.Wire(c)
	v.after.Wire(c)
}

// Floor returns the oldest snapshot that the vote allows. It is 0 for the zero Vote.
func (v Vote) Floor() base.Timestamp { return v.before }

// BeginVote is called once a request has come. The sooner it is, the fewer checks fail.
func (c *Clock) BeginVote() Vote {
	if c.plane == nil {
		return Vote{}
	}
	v := c.view.Load()
	if majorityOf(len(v.members)) != 2 {
		return Vote{}
	}
	value, ok := c.raiseOwn(v, c.wanted.load())
	if !ok {
		return Vote{}
	}
	return Vote{v.number, c.transport.Self(), value, value}
}

// EndVote also raises the register above the timestamp that the reply shows, if it may. The caller's commit wait then takes no round.
func (c *Clock) EndVote(vote Vote, shown base.Timestamp) Vote {
	if vote.epoch == firstEpoch || shown < vote.after {
		return vote
	}
	if now, _ := c.Now(); now.Earliest > shown {
		c.want(shown + 1)
		if v := c.view.Load(); v.number == vote.epoch {
			value, _ := c.raiseOwn(v, shown+1)
			vote.after = max(vote.after, value)
		}
	}
	return vote
}

// TakeVote raises this node's register to another member's. What both hold has then passed.
func (c *Clock) TakeVote(vote Vote) {
	if vote.epoch == firstEpoch || vote.node == c.transport.Self() {
		return
	}
	c.want(vote.after)
	if v := c.view.Load(); v.number == vote.epoch {
		if _, ok := c.raiseOwn(v, vote.after); ok {
			c.passed.raise(vote.after)
		}
	}
}
