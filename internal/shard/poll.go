package shard

import (
	"context"
	"sync/atomic"

	"ledgerline/internal/fault"
	"ledgerline/internal/pace"
	"ledgerline/internal/replica"
)

// A poll is one call's votes on their way through the log. Nobody waits for it:
// whoever learns that the last of them is committed sends the answer.
type poll struct {
	pending atomic.Int32   // the votes, and one more until the poll is sealed
	group   *replica.Group // of any of them
	answer  func()
}

func newPoll() *poll {
	pace.NoteRequest()
	p := new(poll)
	p.pending.Store(1)
	return p
}

// propose is l.commit for the vote in a reply, which becomes Unknown if l falls first.
func (p *poll) propose(l *leader, cmd *command, reply *VoteReply, onApply func()) error {
	p.pending.Add(1)
	p.group = l.group
	err := l.commit(cmd, func(committed bool) {
		if !committed {
			reply.Vote = Vote{Status: Unknown}
		}
		p.count()
	}, onApply)
	if err != nil {
		p.count()
	}
	return err
}

// seal says that no more votes will come, and what to do once they are in.
func (p *poll) seal(answer func()) {
	if p.answer = answer; p.group != nil {
		p.group.Flush()
	}
	p.count()
}

func (p *poll) count() {
	if p.pending.Add(-1) == 0 {
		fault.Then("shard.after-vote", p.answer)
	}
}

func (h *Host) servePrepares(ctx context.Context, prepares *Prepares, answer func(*Votes, error)) {
	p, replies := newPoll(), make([]*VoteReply, len(*prepares))
	for i := range *prepares {
		req := &(*prepares)[i]
		reply, err := atLeader(h, req.Shard, func(l *leader) (*VoteReply, error) { return asReply(l.vote(ctx, &req.Attempt, p)) })
		if err != nil {
			p.seal(func() { answer(nil, err) })
			return
		}
		replies[i] = reply
	}
	p.seal(func() {
		votes := make(Votes, len(replies))
		for i, reply := range replies {
			votes[i] = *reply
		}
		answer(&votes, nil)
	})
}

func (h *Host) serveRewrite(ctx context.Context, req *RewriteRequest, answer func(*VoteReply, error)) {
	p := newPoll()
	reply, err := atLeader(h, req.Key.Shard, func(l *leader) (*VoteReply, error) { return l.rewrite(ctx, req, p) })
	p.seal(func() { answer(reply, err) })
}

func (h *Host) serveCast(ctx context.Context, req *CastRequest, answer func(*VoteReply, error)) {
	p := newPoll()
	reply, err := atLeader(h, req.Shard, func(l *leader) (*VoteReply, error) { return asReply(l.cast(ctx, req, p)) })
	p.seal(func() { answer(reply, err) })
}
