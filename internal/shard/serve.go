package shard

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/fault"
	"ledgerline/internal/pace"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// smallPage is the most entries that a page can ask for and still be quicker
// to read in turn than to hand to another goroutine.
const smallPage = 64

func (h *Host) handleRequests() {
	t := h.transport
	ReadMethod.HandleBriefly(t, h.serveRead)
	fetchMethod.Handle(t, h.serveFetch)
	LockMethod.Handle(t, func(ctx context.Context, _ transport.NodeID, req *LockRequest) (*LockReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*LockReply, error) { return l.lock(ctx, req) })
	})
	PrepareMethod.Handle(t, h.servePrepares)
	RewriteMethod.Handle(t, h.serveRewrite)
	InquireMethod.Handle(t, func(ctx context.Context, _ transport.NodeID, req *Reference) (*VoteReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*VoteReply, error) {
			vote, err := l.inquire(ctx, req.ID)
			return &VoteReply{Vote: vote}, err
		})
	})
	WithdrawMethod.Handle(t, func(ctx context.Context, _ transport.NodeID, req *Reference) (*VoteReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*VoteReply, error) {
			vote, err := l.withdraw(ctx, req.ID)
			return &VoteReply{Vote: vote}, err
		})
	})
	StepMethod.Handle(t, func(ctx context.Context, _ transport.NodeID, req *StepRequest) (*StepReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*StepReply, error) { return l.step(ctx, req) })
	})
	ReportMethod.Handle(t, func(ctx context.Context, _ transport.NodeID, req *ReportRequest) (*Report, error) {
		return atLeader(h, req.Shard, func(l *leader) (*Report, error) { return l.report(ctx, req) })
	})
	resolveMessage.Handle(t, h.serveResolve)
	releaseMessage.Handle(t, h.serveRelease)
}

// servePrepares proposes all the votes before it waits for any.
func (h *Host) servePrepares(ctx context.Context, _ transport.NodeID, prepares *Prepares) (*Votes, error) {
	pace.NoteRequest()
	fault.Reach("shard.before-vote")
	defer fault.Reach("shard.after-vote")
	verdicts := make([]*verdict, len(*prepares))
	for i := range *prepares {
		req := &(*prepares)[i]
		v, err := atLeader(h, req.Shard, func(l *leader) (*verdict, error) { return asVerdict(l.vote(ctx, &req.Attempt)) })
		if err != nil {
			return nil, err
		}
		verdicts[i] = v
	}
	votes := make(Votes, len(verdicts))
	for i, v := range slices.Backward(verdicts) { // once the last is in, the others mostly are
		votes[i] = *v.reply(ctx)
	}
	return &votes, nil
}

func (h *Host) serveRewrite(ctx context.Context, _ transport.NodeID, req *RewriteRequest) (*VoteReply, error) {
	pace.NoteRequest()
	defer fault.Reach("shard.after-vote")
	v, err := atLeader(h, req.Key.Shard, func(l *leader) (*verdict, error) { return l.rewrite(ctx, req) })
	if err != nil {
		return nil, err
	}
	return v.reply(ctx), nil
}

// Resolve tells the leaders of some shards, all on the given node, an attempt's
// outcome. The message may be lost.
func (h *Host) Resolve(node transport.NodeID, shards []store.ShardID, outcome Outcome) {
	if msg := (&resolution{shards, outcome}); node == h.transport.Self() {
		h.serveResolve(node, msg)
	} else {
		resolveMessage.Send(h.transport, node, msg)
	}
}

// Release frees a transaction's locks on a shard, in the same way.
func (h *Host) Release(node transport.NodeID, shard store.ShardID, txn ID) {
	if msg := (&Reference{shard, txn}); node == h.transport.Self() {
		h.serveRelease(node, msg)
	} else {
		releaseMessage.Send(h.transport, node, msg)
	}
}

func (h *Host) serveResolve(_ transport.NodeID, msg *resolution) {
	for _, id := range msg.Shards {
		if m := h.machine(id); m != nil {
			m.ifLeader(func(l *leader) { l.decide(msg.Outcome) })
		}
	}
}

func (h *Host) serveRelease(_ transport.NodeID, msg *Reference) {
	if m := h.machine(msg.Shard); m != nil {
		m.ifLeader(func(l *leader) { l.locks.release(msg.ID) })
	}
}

// A Reply is a pointer to a reply that embeds a Redirect.
type Reply[R any] interface {
	*R
	Redirection() *Redirect
}

// atLeader calls serve with the shard's mutex held, if this node leads it, and
// otherwise redirects the request.
func atLeader[R any, P Reply[R]](h *Host, shard store.ShardID, serve func(*leader) (*R, error)) (reply *R, err error) {
	err = errNotLeader
	m := h.enter(shard)
	if m != nil {
		defer m.workers.Done()
		m.ifLeader(func(l *leader) { reply, err = serve(l) })
		err = m.explain(err)
	}
	if redirect := m.redirectFor(err); redirect.Needed {
		reply = new(R)
		*P(reply).Redirection() = redirect
		return reply, nil
	}
	return reply, err
}

// explain turns the error of a damaged store into a redirect, since a damaged
// node hands over its leads. Only if there is nobody to take them is it shown.
func (m *machine) explain(err error) error {
	switch {
	case !store.IsCorrupt(err):
		return err
	case len(m.group.Voters()) > 1:
		return errNotLeader
	}
	return pgerr.New(pgerr.DataCorrupted, "the only copy of shard %d is damaged", m.id).WithDetail("%v", err)
}

// redirectFor returns the Redirect that an error calls for. m may be nil.
func (m *machine) redirectFor(err error) Redirect {
	switch {
	case err != errNotLeader && err != errImpatient:
		return Redirect{}
	case m == nil:
		return Redirect{Needed: true}
	}
	return Redirect{Needed: true, Leader: m.group.Leader()}
}

func (h *Host) serveRead(ctx context.Context, _ transport.NodeID, req *ReadRequest) (*ReadReply, error) {
	reply := &ReadReply{Parts: make([]ReadPartReply, len(req.Parts))}
	if len(req.Parts) > 0 && !req.Parts[0].isLong() { // a long one may be the background's own
		pace.NoteRequest()
	} else {
		transport.Linger(ctx)
	}
	if len(req.Parts) == 1 {
		return reply, h.readPart(ctx, req, reply, 0)
	}
	var parts errgroup.Group
	for i, part := range req.Parts {
		if part.isLong() {
			parts.Go(func() error { return h.readPart(ctx, req, reply, i) })
		} else if err := h.readPart(ctx, req, reply, i); err != nil {
			_ = parts.Wait() // one error is enough
			return nil, err
		}
	}
	return reply, parts.Wait()
}

func (part *ReadPart) isLong() bool {
	return part.Paging != nil && (part.Paging.MaxEntries == 0 || part.Paging.MaxEntries > smallPage)
}

func (h *Host) readPart(ctx context.Context, req *ReadRequest, reply *ReadReply, i int) error {
	err := errNotLeader
	m := h.enter(req.Parts[i].Shard)
	if m != nil {
		defer m.workers.Done()
		m.ifLeader(func(l *leader) { err = l.read(ctx, req.At, &req.Parts[i], &reply.Parts[i]) })
		err = m.explain(err)
	}
	if reply.Parts[i].Redirect = m.redirectFor(err); reply.Parts[i].Needed {
		return nil
	}
	return err
}
