package clock

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/net/transport"
)

// A timekeeper may have been frozen too, before its term or during it. But it knows how far any node can
// have got without it: to the end of the last sample that it gave that node, or to the timestamp limit
// that earlier terms left. So it vouches for a time only if every node that may be past it has answered.
// A freeze cannot shorten the wait for a silent node, since that is measured in the timekeeper's own time.
var vouchMethod = transport.NewMethod[wire.Empty, reading](3, "clock.vouch").FailFast()

// vouchTimeout bounds one round of the timekeeper's questions. No caller waits for longer.
const vouchTimeout = time.Second

// ConfirmByTimekeeper raises Latest above every time that had passed on any node when the call began, and
// reports whether it could. It asks the timekeeper that etcd names, so no later term had begun by then.
func (c *Clock) ConfirmByTimekeeper(ctx context.Context) bool {
	node, err := c.plane.CurrentLeader(ctx, Role)
	if err != nil || node == 0 {
		return false
	}
	r, err := vouchMethod.Call(ctx, c.transport, node, &wire.Empty{})
	if errors.Is(err, transport.ErrNoHandler) { // an older binary, which can only give its own time
		r, err = probeMethod.Call(ctx, c.transport, node, &wire.Empty{})
	}
	return err == nil && c.raiseLatest(ctx, r)
}

func (c *Clock) answerVouch(ctx context.Context, _ base.NodeID, _ *wire.Empty) (*reading, error) {
	r, err := c.vouches.await(ctx, c.vouch)
	return &r, err
}

// vouch returns the zero reading unless this node is the timekeeper, and all that may be ahead of it answer.
func (c *Clock) vouch() reading {
	ctx, cancel := context.WithTimeout(context.Background(), vouchTimeout)
	defer cancel()
	r, nodes, anyNode := c.mayBeAhead()
	if r.term == 0 {
		return reading{}
	}
	if anyNode {
		registered, err := c.plane.Nodes(ctx)
		if err != nil {
			return reading{}
		}
		nodes = nil
		for _, node := range registered {
			nodes = append(nodes, node.ID)
		}
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxIntervalRequests)
	for _, node := range nodes {
		calls.Go(func() error {
			answered := ctx.Err() == nil && c.askWitness(ctx, node)
			c.noteAnswer(node, answered)
			if !answered {
				return ErrNoTime
			}
			return nil
		})
	}
	if calls.Wait() != nil {
		return reading{}
	}
	r.Latest = max(r.Latest, c.floor())
	return r
}

// mayBeAhead returns the timekeeper's reading, and the nodes that can have derived a later time from its
// term. anyNode says that a later time can also have come from an earlier term.
func (c *Clock) mayBeAhead() (r reading, nodes []base.NodeID, anyNode bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := rawtime.Now()
	r = c.readAsTimekeeper(now)
	if r.term == 0 {
		return r, nil, false
	}
	c.vouchingUntil = now.Add(sampleLifetime)
	for node, highest := range c.timekeeperTerm.derivable {
		if highest >= r.Latest {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return r, nodes, c.timekeeperTerm.inheritedLimit >= r.Latest
}

func (c *Clock) noteAnswer(node base.NodeID, answered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unanswered[node] = !answered
}

// holdsUpVouching reports whether vouch is in use, and a node that did not answer it still does not. Such
// a node gets no new sample, or one that can call but cannot be called would stop all others for good.
func (c *Clock) holdsUpVouching(ctx context.Context, node base.NodeID) bool {
	c.mu.Lock()
	doubted := c.unanswered[node] && rawtime.Now() < c.vouchingUntil
	c.mu.Unlock()
	if !doubted {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	_, err := confirmMethod.Call(ctx, c.transport, node, &intervalRequest{})
	c.noteAnswer(node, err == nil)
	return err != nil
}
