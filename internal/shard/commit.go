package shard

import (
	"context"
	"errors"
	"slices"

	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
)

// A ballot is a vote that has been proposed. It counts once it is committed.
type ballot struct {
	vote               Vote
	committed, deposed <-chan struct{}
}

// await returns the vote, or Unknown if its leader falls first. It is called
// without the mutex.
func (b *ballot) await(ctx context.Context) Vote {
	select {
	case <-b.committed:
		return b.vote
	case <-b.deposed:
	case <-ctx.Done():
	}
	return Vote{Status: Unknown}
}

// vote checks an attempt and proposes it: as committed if this is its only shard,
// else as prepared. An error, a Refusal included, means that it was not
// proposed and never will be.
func (l *leader) vote(ctx context.Context, a *Attempt) (ballot, error) {
	if err := l.awaitBacklog(ctx, a); err != nil {
		return ballot{}, err
	}
	var c *claim
	_ = l.unlocked(func() error { c = newClaim(a); return nil })
	// A deposed leader could not commit, but it could refuse on stale grounds.
	if err := l.awaitLease(ctx, a.ID.Time); err != nil {
		return ballot{}, err
	}
	if err := l.stake(ctx, c, c.mustWaitFor); err != nil {
		return ballot{}, err
	}
	if err := l.unlocked(func() error { return l.check(c) }); err != nil {
		l.end(c)
		return ballot{}, err
	}
	return l.proposeVote(c, nil)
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

// proposeVote gives a checked claim its timestamp, and proposes it.
func (l *leader) proposeVote(c *claim, result []byte) (ballot, error) {
	// The attempt's own time lies above every commit acknowledged before it
	// began. Ours keeps one that was long delayed from slipping into the past,
	// under a deadline that has gone by.
	now, _ := l.host.clock.Now() // zero if we have no time, which is still safe
	vote := Vote{Status: Prepared, Time: max(c.ID.Time, l.high+1, now.Earliest), Result: result}
	if c.alone() {
		vote.Status = Committed
	}
	var committed <-chan struct{}
	err := l.admit(c.Attempt, vote)
	if err == nil {
		committed, err = l.commit(&command{Record: &record{Vote: vote, Attempt: c.Attempt}}, func() {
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
		return ballot{}, err
	}
	c.time, l.high, c.revocable = vote.Time, vote.Time, !c.alone()
	l.fence = fenceAfter(l.fence, c.Lease.Version)
	c.moved.broadcast()
	if c.alone() {
		l.locks.release(c.Txn) // from here on the claim guards the rows
	}
	return ballot{vote, committed, l.deposed}, nil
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

// A verdict is a leader's answer to an attempt: a reply, or a ballot to wait for.
type verdict struct {
	VoteReply
	ballot ballot
}

// asVerdict takes the result of vote or proposeVote.
func asVerdict(b ballot, err error) (*verdict, error) {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		refusals.WithLabelValues(refusal.Reason.String()).Inc()
		return &verdict{VoteReply: VoteReply{Vote: Vote{Status: Aborted}, Refusal: refusal}}, nil
	}
	if failure, ok := errors.AsType[*pgerr.Error](err); ok {
		return &verdict{VoteReply: VoteReply{Vote: Vote{Status: Aborted}, Error: failure}}, nil
	}
	return &verdict{ballot: b}, err
}

// reply waits for the ballot, if there is one. It is called without the mutex.
func (v *verdict) reply(ctx context.Context) *VoteReply {
	if v.ballot.committed != nil {
		v.Vote = v.ballot.await(ctx)
	}
	return &v.VoteReply
}
