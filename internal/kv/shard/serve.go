package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/storage/store"
)

const (
	// smallPage is the most entries that a short scan asks for. Longer scans run concurrently.
	smallPage = 64
	// electionWait bounds a replica's wait for an election on behalf of a gateway. The replica may be
	// cut off from the others, and the gateway then has to ask one of those.
	electionWait = 150 * time.Millisecond
)

func (h *Host) handleRequests() {
	t := h.transport
	GetMethod.Handle(t, h.serveGet)
	ScanMethod.Handle(t, h.serveScan)
	fetchMethod.Handle(t, h.serveFetch)
	holdsMethod.Handle(t, h.serveHolds)
	LockMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *LockRequest) (*LockReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*LockReply, error) { return l.lock(ctx, req) })
	})
	WaitMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *WaitRequest) (*WaitReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*WaitReply, error) {
			if req.Break {
				return new(WaitReply), l.breakLocks(ctx, req.ID)
			}
			return &WaitReply{Holder: l.locks.Blocker(req.ID, req.Interrupt)}, nil
		})
	})
	PrepareMethod.HandleAsync(t, h.servePrepares)
	PushedUpdateMethod.HandleAsync(t, h.servePushedUpdate)
	LastAgentMethod.Handle(t, refuseLastAgent)
	ReplayMethod.HandleAsync(t, h.serveReplays)
	ValidateMethod.Handle(t, h.serveValidate)
	StatusOrAbortMethod.Handle(t, h.serveQuery((*leader).statusOrAbort))
	FinalizeOrAbortMethod.Handle(t, h.serveQuery((*leader).finalizeOrAbort))
	WithdrawMethod.Handle(t, h.serveQuery((*leader).withdraw))
	IndexOpMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *IndexOpRequest) (*IndexOpReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*IndexOpReply, error) { return l.runIndexOp(ctx, req) })
	})
	ReportMethod.Handle(t, func(_ context.Context, _ base.NodeID, req *ReportRequest) (*Report, error) {
		return atLeader(h, req.Shard, func(l *leader) (*Report, error) { return l.reportUnlocking(req) })
	})
	SampleMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *SampleRequest) (*Sample, error) {
		return atLeader(h, req.Shard, func(l *leader) (*Sample, error) { return l.sampleUnlocking(ctx, req) })
	})
	LocksMethod.Handle(t, func(_ context.Context, _ base.NodeID, req *LocksRequest) (*LocksReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*LocksReply, error) { return l.reportLocks(req), nil })
	})
	ActivateMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *ActivateRequest) (*Redirect, error) {
		return atLeader(h, req.Shard, func(l *leader) (*Redirect, error) { return new(Redirect), l.activate(ctx, &req.Inheritance) })
	})
	CompareMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *CompareRequest) (*CompareReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*CompareReply, error) { return l.compare(ctx, req) })
	})
	IsLeaderMethod.Handle(t, h.serveIsLeader)
	resolveMessage.Handle(t, h.serveResolve)
	releaseMessage.Handle(t, h.serveRelease)
}

// Resolve tells the leaders of some shards, all on the given node, an attempt's
// outcome. The message may be lost.
func (h *Host) Resolve(node base.NodeID, shards []base.ShardID, outcome Outcome) {
	if msg := (&resolution{shards, outcome}); node == h.transport.Self() {
		h.serveResolve(node, msg)
	} else {
		resolveMessage.Send(h.transport, node, msg)
	}
}

// Release tells a shard's leader, on the given node, to release a transaction's locks and
// validations. The message may be lost.
func (h *Host) Release(node base.NodeID, shard base.ShardID, txn ID) {
	if msg := (&Reference{shard, txn}); node == h.transport.Self() {
		h.serveRelease(node, msg)
	} else {
		releaseMessage.Send(h.transport, node, msg)
	}
}

func (h *Host) serveResolve(_ base.NodeID, msg *resolution) {
	for _, id := range msg.Shards {
		h.ifLeader(id, func(l *leader) { l.learnOutcome(msg.Outcome) })
	}
}

func (h *Host) serveRelease(_ base.NodeID, msg *Reference) {
	h.ifLeader(msg.Shard, func(l *leader) {
		l.locks.Release(msg.ID)
		l.validations.release(msg.ID)
	})
}

// A Reply is a pointer to a reply that embeds a Redirect.
type Reply[R any] interface {
	*R
	Redirection() *Redirect
}

// serveAsLeader calls serve with the shard's mutex held, if this node leads it. If it does
// not, or serve times out or is deposed, the result is a Redirect.
func (h *Host) serveAsLeader(shard base.ShardID, serve func(*leader) error) (redirect Redirect, err error) {
	err = h.withReplica(shard, func(m *machine) error {
		m.group.CountRequest()
		err := errNotLeader
		m.ifLeader(func(l *leader) { err = serve(l) })
		if err := m.redirectIfCorrupt(err); !needsRedirect(err) {
			return err
		}
		redirect = Redirect{Redirected: true, Leader: m.group.Leader()}
		return nil
	})
	if err != ErrNoReplica {
		return redirect, err
	}
	if h.elsewhere != nil {
		return Redirect{Redirected: true, Leader: h.elsewhere(shard)}, nil
	}
	return Redirect{Redirected: true}, nil
}

func needsRedirect(err error) bool { return err == errNotLeader || err == errWaitTimeout }

// atLeader is serveAsLeader for a request whose whole reply comes from one shard.
func atLeader[R any, P Reply[R]](h *Host, shard base.ShardID, serve func(*leader) (*R, error)) (reply *R, err error) {
	redirect, err := h.serveAsLeader(shard, func(l *leader) (err error) { reply, err = serve(l); return err })
	if redirect.Redirected {
		reply = new(R)
		*P(reply).Redirection() = redirect
	}
	return reply, err
}

// redirectIfCorrupt turns the error of a corrupt store into a redirect, since such a node
// transfers its leaderships. The client sees the corruption only if there is no other voter.
func (m *machine) redirectIfCorrupt(err error) error {
	switch {
	case !store.IsCorrupt(err):
		return err
	case len(m.group.Voters()) > 1:
		return errNotLeader
	}
	return pgerr.New(pgerr.DataCorrupted, "the only copy of shard %d is damaged", m.id).WithDetail("%v", err)
}

// serveIsLeader answers a gateway that has lost a shard's leader. During an election it waits for the
// result, so that the gateway learns it at once and need not poll.
func (h *Host) serveIsLeader(ctx context.Context, _ base.NodeID, req *Reference) (*Redirect, error) {
	if m, ok := h.machines.Load(req.Shard); ok {
		ctx, cancel := context.WithTimeout(ctx, electionWait)
		defer cancel()
		m.(*machine).group.AwaitLeader(ctx)
	}
	return atLeader(h, req.Shard, func(*leader) (*Redirect, error) { return &Redirect{}, nil })
}

// serveGet answers keys, shard by shard, until the reply is large.
func (h *Host) serveGet(ctx context.Context, _ base.NodeID, req *ReadRequest[Key]) (*ReadReply[Entry], error) {
	pace.NoteRequest()
	reply := newReadReply[Entry](len(req.Questions))
	for left, size := req.Questions, 0; len(left) > 0 && size <= maxGetBytes; {
		n := 1
		for n < len(left) && left[n].Shard == left[0].Shard {
			n++
		}
		var found []Answer[Entry]
		redirect, err := h.serveAsLeader(left[0].Shard, func(l *leader) (err error) {
			found, err = l.readKeys(ctx, req.At, left[:n], reply.Answers[len(reply.Answers):])
			return err
		})
		if err != nil {
			return nil, err
		}
		if redirect.Redirected {
			found = slices.Repeat([]Answer[Entry]{{Redirect: redirect}}, n)
		}
		for i := range found {
			size += len(found[i].Found.Value)
		}
		reply.Answers, left = append(reply.Answers, found...), left[len(found):]
	}
	return reply, nil
}

func (h *Host) serveScan(ctx context.Context, _ base.NodeID, req *ReadRequest[Scan]) (*ReadReply[Page], error) {
	scans := req.Questions
	reply := newReadReply[Page](len(scans))
	reply.Answers = reply.Answers[:len(scans)]
	if len(scans) > 0 && !scans[0].isLong() { // a long scan may be background work itself
		pace.NoteRequest()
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

func (h *Host) answerScan(ctx context.Context, at base.Timestamp, scan *Scan, answer *Answer[Page]) (err error) {
	answer.Redirect, err = h.serveAsLeader(scan.Shard, func(l *leader) error { return l.readPage(ctx, at, scan, answer) })
	if scan.Ceiling > 0 && answer.Found.Size() > scan.Ceiling {
		answer.Found = Page{Withheld: answer.Found.Size()}
	}
	return err
}

func (h *Host) serveValidate(ctx context.Context, _ base.NodeID, req *ValidateRequest) (*ValidateReply, error) {
	reply, err := atLeader(h, req.Shard, func(l *leader) (*ValidateReply, error) { return l.advanceValidations(ctx, req) })
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return &ValidateReply{Refusal: refusal}, nil
	}
	return reply, err
}

// serveQuery makes a handler of one of the ways to ask a leader for its prepare result.
func (h *Host) serveQuery(ask func(*leader, context.Context, ID) (PrepareResult, error)) func(context.Context, base.NodeID, *Reference) (*PrepareReply, error) {
	return func(ctx context.Context, _ base.NodeID, req *Reference) (*PrepareReply, error) {
		reply, err := atLeader(h, req.Shard, func(l *leader) (*PrepareReply, error) {
			result, err := ask(l, ctx, req.ID)
			return &PrepareReply{PrepareResult: result}, err
		})
		if err == nil {
			h.addReceipt(reply, req.Shard)
		}
		return reply, err
	}
}
