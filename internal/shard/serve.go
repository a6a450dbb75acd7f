package shard

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/clock"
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
	GetMethod.HandleBriefly(t, h.serveGet)
	ScanMethod.HandleBriefly(t, h.serveScan)
	fetchMethod.Handle(t, h.serveFetch)
	holdsMethod.Handle(t, h.serveHolds)
	LockMethod.HandleBriefly(t, func(ctx context.Context, _ transport.NodeID, req *LockRequest) (*LockReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*LockReply, error) { return l.lock(ctx, req) })
	})
	PrepareMethod.HandleLater(t, h.servePrepares)
	RewriteMethod.HandleLater(t, h.serveRewrite)
	CastMethod.HandleLater(t, h.serveCast)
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
	LeadsMethod.HandleBriefly(t, func(_ context.Context, _ transport.NodeID, req *Reference) (*Redirect, error) {
		return atLeader(h, req.Shard, func(*leader) (*Redirect, error) { return &Redirect{}, nil })
	})
	resolveMessage.Handle(t, h.serveResolve)
	releaseMessage.Handle(t, h.serveRelease)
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
		m.group.Served()
		m.ifLeader(func(l *leader) { reply, err = serve(l) })
		err = m.explain(err)
	}
	if redirect := h.redirectFor(shard, m, err); redirect.Needed {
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
func (h *Host) redirectFor(shard store.ShardID, m *machine, err error) Redirect {
	switch {
	case err != errNotLeader && err != errImpatient:
		return Redirect{}
	case m == nil && h.elsewhere != nil:
		return Redirect{Needed: true, Leader: h.elsewhere(shard)}
	case m == nil:
		return Redirect{Needed: true}
	}
	return Redirect{Needed: true, Leader: m.group.Leader()}
}

// serveGet answers keys, shard by shard, until the reply is large.
func (h *Host) serveGet(ctx context.Context, _ transport.NodeID, req *ReadRequest[Key]) (*ReadReply[Entry], error) {
	pace.NoteRequest()
	if len(req.Questions) > smallPage {
		transport.Linger(ctx)
	}
	reply := newReadReply[Entry](len(req.Questions))
	for left, size := req.Questions, 0; len(left) > 0 && size <= maxGetBytes; {
		n := 1
		for n < len(left) && left[n].Shard == left[0].Shard {
			n++
		}
		var found []Answer[Entry]
		redirect, err := h.readAtLeader(left[0].Shard, func(l *leader) (err error) {
			found, err = l.readKeys(ctx, req.At, left[:n], reply.Answers[len(reply.Answers):])
			return err
		})
		if err != nil {
			return nil, err
		}
		if redirect.Needed {
			found = slices.Repeat([]Answer[Entry]{{Redirect: redirect}}, n)
		}
		for i := range found {
			size += len(found[i].Found.Value)
		}
		reply.Answers, left = append(reply.Answers, found...), left[len(found):]
	}
	return reply, nil
}

func (h *Host) serveScan(ctx context.Context, _ transport.NodeID, req *ReadRequest[Scan]) (*ReadReply[Page], error) {
	scans := req.Questions
	reply := newReadReply[Page](len(scans))
	reply.Answers = reply.Answers[:len(scans)]
	if len(scans) > 0 && !scans[0].isLong() { // a long one may be the background's own
		pace.NoteRequest()
	} else {
		transport.Linger(ctx)
	}
	if len(scans) == 1 {
		return reply, h.answerScan(ctx, req.At, &scans[0], &reply.Answers[0])
	}
	var long errgroup.Group
	for i := range scans {
		if scans[i].isLong() {
			long.Go(func() error { return h.answerScan(ctx, req.At, &scans[i], &reply.Answers[i]) })
		} else if err := h.answerScan(ctx, req.At, &scans[i], &reply.Answers[i]); err != nil {
			_ = long.Wait() // one error is enough
			return nil, err
		}
	}
	return reply, long.Wait()
}

func (s *Scan) isLong() bool { return s.MaxEntries == 0 || s.MaxEntries > smallPage }

func (h *Host) answerScan(ctx context.Context, at clock.Timestamp, scan *Scan, answer *Answer[Page]) (err error) {
	answer.Redirect, err = h.readAtLeader(scan.Shard, func(l *leader) error { return l.readPage(ctx, at, scan, answer) })
	return err
}

// readAtLeader is atLeader for one shard's part in a reply.
func (h *Host) readAtLeader(shard store.ShardID, read func(*leader) error) (Redirect, error) {
	err := errNotLeader
	m := h.enter(shard)
	if m != nil {
		defer m.workers.Done()
		m.group.Served()
		m.ifLeader(func(l *leader) { err = read(l) })
		err = m.explain(err)
	}
	if redirect := h.redirectFor(shard, m, err); redirect.Needed {
		return redirect, nil
	}
	return Redirect{}, err
}
