package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/resource/pace"
	"ledgerline/internal/storage/store"
)

const (
	// smallPage is the most entries that a short scan asks for.
	smallPage = 64
	// The scans of a call run concurrently once they have taken spreadDelay, or at once if they ask for more than firstPageBytes each.
	spreadDelay, firstPageBytes = 500 * time.Microsecond, 32 << 10
	// electionWait bounds a replica's wait for an election on behalf of a gateway. The replica may be
	// cut off from the others, and the gateway then has to ask one of those.
	electionWait = 150 * time.Millisecond
)

func (h *Host) handleRequests() {
	t := h.transport
	shardapi.GetMethod.Handle(t, h.serveGet)
	shardapi.GetMethod.HandleInline(t, h.tryGet)
	shardapi.ScanMethod.Handle(t, h.serveScan)
	shardapi.ScanMethod.HandleInline(t, h.tryScan)
	fetchMethod.Handle(t, forJobs(h, h.serveFetch))
	VacuumMethod.Handle(t, h.serveVacuum)
	holdsMethod.Handle(t, h.serveHolds)
	h.handleParts()
	shardapi.LockMethod.Handle(t, h.serveLock)
	shardapi.WaitMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *shardapi.WaitRequest) (*shardapi.WaitReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*shardapi.WaitReply, error) {
			if req.Break && fault.On("shard.keep-locks") {
				return new(shardapi.WaitReply), nil
			} else if req.Break {
				return new(shardapi.WaitReply), l.breakLocks(ctx, req.ID)
			}
			return &shardapi.WaitReply{Holder: l.locks.Blocker(req.ID, req.Interrupt)}, nil
		})
	})
	shardapi.PrepareMethod.HandleAsync(t, h.servePrepares)
	shardapi.PushedUpdateMethod.HandleAsync(t, h.servePushedUpdate)
	ReplayMethod.HandleAsync(t, h.serveReplays)
	shardapi.ValidateMethod.Handle(t, h.serveValidate)
	shardapi.StatusOrAbortMethod.Handle(t, h.serveQuery((*leader).statusOrAbort))
	shardapi.FinalizeOrAbortMethod.Handle(t, h.serveQuery((*leader).finalizeOrAbort))
	shardapi.WithdrawMethod.Handle(t, h.serveQuery((*leader).withdraw))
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
	ActivateMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *ActivateRequest) (*shardapi.Redirect, error) {
		return atLeader(h, req.Shard, func(l *leader) (*shardapi.Redirect, error) {
			return new(shardapi.Redirect), l.activate(ctx, &req.Inheritance)
		})
	})
	CoverMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *CoverRequest) (*CoverReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*CoverReply, error) { return l.cover(ctx, req.Through) })
	})
	ChangesMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *ChangesRequest) (*ChangesReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*ChangesReply, error) { return l.changes(ctx, req) })
	})
	CompareMethod.Handle(t, func(ctx context.Context, _ base.NodeID, req *CompareRequest) (*CompareReply, error) {
		return atLeader(h, req.Shard, func(l *leader) (*CompareReply, error) { return l.compare(ctx, req) })
	})
	shardapi.IsLeaderMethod.Handle(t, h.serveIsLeader)
	resolveMessage.Handle(t, h.serveResolve)
	releaseMessage.Handle(t, h.serveRelease)
	handOnMessage.Handle(t, h.serveHandOn)
}

// Resolve tells the leaders of some shards, all on the given node, an attempt's
// outcome. The message may be lost.
func (h *Host) Resolve(node base.NodeID, shards []base.ShardID, outcome shardapi.Outcome) {
	if msg := (&resolution{shards, outcome}); node == h.transport.Self() {
		h.serveResolve(node, msg)
	} else {
		resolveMessage.Send(h.transport, node, msg)
	}
}

// Release tells a shard's leader, on the given node, to release a transaction's locks and
// validations. The message may be lost.
func (h *Host) Release(node base.NodeID, shard base.ShardID, txn shardapi.ID) {
	if msg := (&shardapi.Reference{Shard: shard, ID: txn}); node == h.transport.Self() {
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

func (h *Host) serveRelease(_ base.NodeID, msg *shardapi.Reference) {
	h.ifLeader(msg.Shard, func(l *leader) { l.releaseUncommitted(msg.ID) })
}

// serveAsLeader calls serve with the shard's mutex held, if this node leads it. If it does
// not, or serve times out or is deposed, the result is a Redirect.
func (h *Host) serveAsLeader(shard base.ShardID, serve func(*leader) error) (redirect shardapi.Redirect, err error) {
	err = h.withReplica(shard, func(m *machine) error {
		m.group.CountRequest()
		err := errNotLeader
		if !m.group.FollowsAnother() { // the machine learns that only between entries, which a disk can hold up
			m.ifLeader(func(l *leader) { err = serve(l) })
		}
		if err := m.redirectIfCorrupt(err); !needsRedirect(err) {
			return err
		}
		redirect = shardapi.Redirect{Redirected: true, Leader: m.group.Leader()}
		return nil
	})
	if err != ErrNoReplica {
		return redirect, err
	}
	if h.elsewhere != nil {
		return shardapi.Redirect{Redirected: true, Leader: h.elsewhere(shard)}, nil
	}
	return shardapi.Redirect{Redirected: true}, nil
}

func needsRedirect(err error) bool {
	return err == errNotLeader || err == errWaitTimeout || err == errOverdue
}

// atLeader is serveAsLeader for a request whose whole reply comes from one shard.
func atLeader[R any, P shardapi.Reply[R]](h *Host, shard base.ShardID, serve func(*leader) (*R, error)) (reply *R, err error) {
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
func (h *Host) serveIsLeader(ctx context.Context, _ base.NodeID, req *shardapi.Reference) (*shardapi.Redirect, error) {
	if m, ok := h.machines.Load(req.Shard); ok {
		ctx, cancel := context.WithTimeout(ctx, electionWait)
		defer cancel()
		m.(*machine).group.AwaitLeader(ctx)
	}
	return atLeader(h, req.Shard, func(*leader) (*shardapi.Redirect, error) { return &shardapi.Redirect{}, nil })
}

// serveGet answers keys, shard by shard, until the reply is large.
func (h *Host) serveGet(ctx context.Context, _ base.NodeID, req *shardapi.ReadRequest[shardapi.Key]) (*shardapi.ReadReply[shardapi.Entry], error) {
	pace.NoteRequest()
	reply := shardapi.NewReadReply[shardapi.Entry](len(req.Questions))
	at := beginVote(req, reply, h.clock)
	defer endVote(reply, h.clock)
	for left, size := req.Questions, 0; len(left) > 0 && size <= maxGetBytes; {
		n := 1
		for n < len(left) && left[n].Shard == left[0].Shard {
			n++
		}
		var found []shardapi.Answer[shardapi.Entry]
		redirect, seen, err := h.serveRead(left[0].Shard, func(l *leader) (err error) {
			found, err = l.readKeys(ctx, at, left[:n], reply.Answers[len(reply.Answers):], &reply.Values)
			return err
		})
		if err != nil {
			return nil, err
		}
		if redirect.Redirected {
			found = slices.Repeat([]shardapi.Answer[shardapi.Entry]{{Redirect: redirect, Seen: seen}}, n)
		}
		for i := range found {
			size += len(found[i].Found.Value)
		}
		reply.Answers, left = append(reply.Answers, found...), left[len(found):]
	}
	return reply, nil
}

func (h *Host) serveScan(ctx context.Context, _ base.NodeID, req *shardapi.ReadRequest[shardapi.Scan]) (*shardapi.ReadReply[shardapi.Page], error) {
	ctx, scans := withDeadline(ctx, req.TimeLeft), req.Questions
	reply := shardapi.NewReadReply[shardapi.Page](len(scans))
	at := beginVote(req, reply, h.clock)
	defer endVote(reply, h.clock)
	reply.Answers = reply.Answers[:len(scans)]
	if len(scans) > 0 && !isLong(&scans[0]) { // a long scan may be background work itself
		pace.NoteRequest()
	}
	if len(scans) == 1 {
		return reply, h.answerScan(ctx, at, &scans[0], &reply.Answers[0])
	}
	if isBatch(scans) {
		return reply, h.answerBatch(ctx, at, scans, reply.Answers)
	}
	// A first page is often short, whatever its bound. Such pages take less time than new goroutines take to grow their stacks.
	delay := spreadDelay
	if slices.ContainsFunc(scans, func(s shardapi.Scan) bool { return isLong(&s) && s.MaxBytes > firstPageBytes }) {
		delay = 0
	}
	return reply, spreadAfter(delay, len(scans), func(i int) error { return h.answerScan(ctx, at, &scans[i], &reply.Answers[i]) })
}

// spreadAfter calls do for 0 to n-1 in turn, up to the first error. What is left after a delay is done concurrently.
func spreadAfter(delay time.Duration, n int, do func(i int) error) (err error) {
	var taken atomic.Int64
	take := func() int { return int(taken.Add(1)) - 1 }
	others := make(chan error, 1)
	timer := time.AfterFunc(delay, func() {
		var group errgroup.Group
		for i := take(); i < n; i = take() {
			group.Go(func() error { return do(i) })
		}
		others <- group.Wait()
	})
	for err == nil {
		i := take()
		if i >= n {
			break
		}
		err = do(i)
	}
	if timer.Stop() {
		return err
	}
	return cmp.Or(err, <-others)
}

// beginVote comes before a read, and returns its timestamp.
func beginVote[Q, T any](req *shardapi.ReadRequest[Q], r *shardapi.ReadReply[T], c *clock.Clock) base.Timestamp {
	if req.WantsVote {
		r.Vote = c.BeginVote()
	}
	return req.Snapshot(r.Vote)
}

// endVote completes a reply that has its answers.
func endVote[T any](r *shardapi.ReadReply[T], c *clock.Clock) {
	var seen base.Timestamp
	for i := range r.Answers {
		seen = max(seen, r.Answers[i].Seen)
	}
	r.Vote = c.EndVote(r.Vote, seen)
}

func isLong(s *shardapi.Scan) bool { return s.MaxEntries == 0 || s.MaxEntries > smallPage }

func (h *Host) answerScan(ctx context.Context, at base.Timestamp, scan *shardapi.Scan, answer *shardapi.Answer[shardapi.Page]) error {
	redirect, seen, err := h.serveRead(scan.Shard, func(l *leader) error { return l.readPage(ctx, at, scan, answer) })
	if redirect.Redirected {
		answer.Redirect, answer.Seen = redirect, seen
	}
	withholdIfWide(scan, answer)
	return err
}

func withholdIfWide(scan *shardapi.Scan, answer *shardapi.Answer[shardapi.Page]) {
	if scan.Ceiling > 0 && answer.Found.Size() > scan.Ceiling {
		answer.Found = shardapi.Page{Withheld: answer.Found.Size()}
	}
}

func (h *Host) serveValidate(ctx context.Context, _ base.NodeID, req *shardapi.ValidateRequest) (*shardapi.ValidateReply, error) {
	reply, err := atLeader(h, req.Shard, func(l *leader) (*shardapi.ValidateReply, error) { return l.advanceValidations(ctx, req) })
	if refusal, ok := errors.AsType[*shardapi.Refusal](err); ok {
		return &shardapi.ValidateReply{Refusal: refusal}, nil
	}
	return reply, err
}

// serveQuery makes a handler of one of the ways to ask a leader for its prepare result.
func (h *Host) serveQuery(ask func(*leader, context.Context, shardapi.ID) (shardapi.PrepareResult, error)) func(context.Context, base.NodeID, *shardapi.Reference) (*shardapi.PrepareReply, error) {
	return func(ctx context.Context, _ base.NodeID, req *shardapi.Reference) (*shardapi.PrepareReply, error) {
		reply, err := atLeader(h, req.Shard, func(l *leader) (*shardapi.PrepareReply, error) {
			result, err := ask(l, ctx, req.ID)
			return &shardapi.PrepareReply{PrepareResult: result}, err
		})
		if err == nil {
			h.addReceipt(reply, req.Shard)
		}
		return reply, err
	}
}
