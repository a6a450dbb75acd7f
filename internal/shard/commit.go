package shard

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
)

// vote checks an attempt and proposes it: as committed if this is its only shard,
// else as prepared. An error, a Refusal included, means that it was not
// proposed and never will be.
func (l *leader) vote(ctx context.Context, a *Attempt, p *poll) (*VoteReply, error) {
	if err := l.awaitBacklog(ctx, a); err != nil {
		return nil, err
	}
	var c *claim
	_ = l.unlocked(func() error { c = newClaim(a); return nil })
	// A deposed leader could not commit, but it could refuse on stale grounds.
	if err := l.awaitLease(ctx, a.ID.Time); err != nil {
		return nil, err
	}
	if err := l.stake(ctx, c, c.mustWaitFor); err != nil {
		return nil, err
	}
	if err := l.unlocked(func() error { return l.check(c) }); err != nil {
		l.end(c)
		return nil, err
	}
	return l.proposeVote(c, nil, p)
}

// admit applies the guards that need no data, to an attempt that is about to
// be proposed. They see the marks as the attempt will find them in the log.
func (l *leader) admit(a *Attempt, vote Vote) error {
	switch {
	case a.ID.Time < max(l.floor, l.refusedBefore):
		return &Refusal{Reason: Busy}
	case vote.Time > a.Lease.End && !fault.On("shard.no-deadline"):
		return &Refusal{Reason: StaleLease}
	case a.Lease.Version < l.fence && !fault.On("shard.no-fence"):
		return &Refusal{Reason: StaleLease}
	case l.group.OutOfSpace() && a.Writes.contains(func(w Write) bool { return w.Op == Put }):
		return errDiskFull
	}
	return nil
}

// proposeVote gives a checked claim its timestamp, and proposes it. The reply
// must not be read until the poll is answered.
func (l *leader) proposeVote(c *claim, result []byte, p *poll) (*VoteReply, error) {
	// The attempt's own time lies above every commit acknowledged before it
	// began. Ours keeps one that was long delayed from slipping into the past,
	// under a deadline that has gone by.
	now, _ := l.host.clock.Now() // zero if we have no time, which is still safe
	vote := Vote{Status: Prepared, Time: max(c.ID.Time, l.high+1, now.Earliest), Result: result}
	if c.alone() {
		vote.Status = Committed
	}
	reply := &VoteReply{Vote: vote}
	err := l.admit(c.Attempt, vote)
	if err == nil {
		err = p.propose(l, &command{Record: &record{Vote: vote, Attempt: c.Attempt}}, reply, func() {
			if c.alone() {
				c.committed = vote.Time
				l.end(c)
			} else {
				c.prepare = l.prepares[c.ID]
				c.moved.broadcast()
			}
		})
	}
	if err != nil {
		l.end(c)
		return nil, err
	}
	c.time, l.high, c.revocable = vote.Time, vote.Time, !c.alone()
	l.fence = fenceAfter(l.fence, c.Lease.Version)
	c.moved.broadcast()
	if c.alone() {
		l.locks.release(c.Txn) // from here on the claim guards the rows
	} else {
		l.summonConvoys(c)
	}
	return reply, nil
}

// inquire returns the shard's vote on an attempt. If there is none, it logs that
// it accepts no more attempts as old as that one, so that the answer stays true
// however late the attempt arrives. Others that this catches just try again.
func (l *leader) inquire(ctx context.Context, id ID) (Vote, error) {
	for c := l.claimOf(id); c != nil; c = l.claimOf(id) {
		if c.committed != 0 {
			return Vote{Status: Committed, Time: c.committed}, nil
		}
		if c.prepare != nil && !c.withdrawn {
			c.revocable = false
			return Vote{Status: Prepared, Time: c.time}, nil
		}
		if err := l.awaitMove(ctx, c, maxWait); err != nil {
			return Vote{}, err
		}
	}
	if i := slices.IndexFunc(l.unlogged, func(o Outcome) bool { return o.ID == id }); i >= 0 {
		return l.unlogged[i].Vote, nil
	}
	if vote, found, err := l.storedVote(id); err != nil || found {
		return vote, err
	}
	if id.Time < l.state.Forgotten {
		return Vote{Status: Unknown}, nil
	}
	fault.Reach("shard.refused-unseen")
	l.refusedBefore = max(l.refusedBefore, id.Time+1)
	return Vote{Status: Aborted}, l.log(ctx, &command{RefuseBefore: id.Time + 1})
}

// withdraw is inquire for a gateway that will count no earlier answer of this
// shard's. If nobody else can know of the prepare, it is aborted first. Unlike
// other outcomes, that one is true only once it is logged.
func (l *leader) withdraw(ctx context.Context, id ID) (Vote, error) {
	if c := l.claimOf(id); c != nil && c.revocable {
		known := l.unlogged
		l.unlogged = append(known, Outcome{ID: id, Vote: Vote{Status: Aborted}})
		if err := l.propose(&command{}, nil); err != nil {
			l.unlogged = known
			return Vote{}, err
		}
		c.revocable, c.withdrawn = false, true
	}
	return l.inquire(ctx, id)
}

// asReply turns the result of vote or proposeVote into a reply.
func asReply(reply *VoteReply, err error) (*VoteReply, error) {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		refusals.WithLabelValues(refusal.Reason.String()).Inc()
		return &VoteReply{Vote: Vote{Status: Aborted}, Refusal: refusal}, nil
	}
	if failure, ok := errors.AsType[*pgerr.Error](err); ok {
		return &VoteReply{Vote: Vote{Status: Aborted}, Error: failure}, nil
	}
	return reply, err
}
