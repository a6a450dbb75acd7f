package clock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/base/rawtime"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/cluster/control"
)

const (
	// Role names the timekeeper's election.
	Role     = "timekeeper"
	limitKey = "clock/limit"

	limitInterval = limitHeadroom / 3
	// retryInterval is the pause before asking silent nodes again, or retrying a write to etcd.
	retryInterval = 100 * time.Millisecond
	// maxIntervalRequests bounds the nodes that are being asked at one time.
	maxIntervalRequests = 64
	// maxUnprobed outlasts two rounds of every node's probes, and leaves a successor half of sampleLifetime.
	maxUnprobed = 2 * maxProbeInterval
	// An unfit timekeeper resigns at most once in resignInterval, in case no other node takes the role.
	resignInterval = 30 * time.Second
	// loggedStep is the least step that is worth a warning, and an early write of the limit.
	loggedStep = 100 * time.Millisecond
)

// A timekeeperTerm is a timekeeper together with the election term that it serves.
type timekeeperTerm struct {
	timekeeper
	term   control.Term
	resign context.CancelFunc
	// suspensions is what rawtime.Suspensions was before the term took its time.
	suspensions uint64
	stepped     chan struct{} // signals that the limit must be raised now
}

func (c *Clock) answerProbe(_ context.Context, from base.NodeID, _ *wire.Empty) (*reading, error) {
	if from != c.transport.Self() {
		probesAnswered.Inc()
		c.probedAt.Store(int64(rawtime.Now()))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.readAsTimekeeper()
	return &r, nil
}

// readAsTimekeeper returns the zero reading if this node cannot answer as the timekeeper. The caller holds mu.
func (c *Clock) readAsTimekeeper() reading {
	// In this order, or a stall between the two would pass for a clock that is behind.
	reached := c.reached.load()
	now := rawtime.Now()
	o := c.timekeeperTerm
	if o == nil {
		return reading{}
	}
	if c.countSuspensions() != o.suspensions {
		o.resign()
		return reading{}
	}
	if fault.On("clock.no-step") {
		reached = 0
	}
	if lag := o.stepTo(reached, now); lag > loggedStep {
		slog.Warn("cluster time steps forward: a machine was frozen, or most members of the time quorum have restarted", "by", lag)
		signal(o.stepped)
	}
	return o.read(now, o.term.Until())
}

// keepTime serves one term as timekeeper, and keeps raising the timestamp limit. The election
// guarantees that the previous term has ended.
func (c *Clock) keepTime(ctx context.Context, term control.Term) {
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	suspensions := c.checkSuspensions()
	stored, err := c.loadLimit(ctx)
	if err != nil {
		slog.Warn("the timekeeper cannot read the timestamp limit", "error", err)
		return
	}
	k, skipped, err := c.takeOver(ctx, term.Number, stored)
	if err != nil {
		return
	}
	firstWrites := skipped.recordColdStart()
	if stored == 0 || skipped.to != 0 {
		firstWrites = append(firstWrites, c.coldStartPoint(ctx, k, skipped)...)
	}
	o := &timekeeperTerm{timekeeper: k, term: term, resign: resign, suspensions: suspensions, stepped: make(chan struct{}, 1)}
	c.setTimekeeperTerm(o)
	defer c.setTimekeeperTerm(nil)
	isTimekeeper.Inc()
	defer isTimekeeper.Dec()
	defer async.Spawn(c.reviewMembers)()
	defer async.Spawn(c.plane.KeepMarking)()
	defer async.Spawn(func(ctx context.Context) { c.recordPoints(ctx, term) })()

	c.probedAt.Store(int64(rawtime.Now()))
	for pause := time.Duration(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-o.stepped:
		case <-time.After(pause):
		}
		sent := time.Now()
		c.mu.Lock()
		stored = max(stored, o.nextLimit(rawtime.Now()))
		c.mu.Unlock()
		reply, err := c.plane.Txn(ctx).If(term.Guard()).Then(append(firstWrites, raiseLimit(stored))...).Commit()
		if err != nil {
			pause = retryInterval
			continue
		}
		if !reply.Succeeded {
			return
		}
		c.mu.Lock()
		o.limit, firstWrites = stored, nil
		c.mu.Unlock()
		signal(c.probeNow)
		pause = limitInterval - time.Since(sent) // the headroom counts from then too
		if time.Since(c.resignedAt) <= resignInterval {
			continue
		}
		if why := c.unfitness(ctx); why != "" {
			slog.Warn("this node resigns as the timekeeper", "because", why)
			c.resignedAt = time.Now()
			return
		}
	}
}

// unfitness says why another node would be a better timekeeper, if one would.
func (c *Clock) unfitness(ctx context.Context) string {
	// Every node's interval is as wide as its round trip to the timekeeper, and so is every commit wait.
	if c.transport.Slow() {
		return "it is slow"
	}
	// etcd would let it keep the role for good, while all other nodes lose the time.
	unheard := func() bool { return rawtime.Now().Sub(rawtime.Instant(c.probedAt.Load())) > maxUnprobed }
	if len(c.Members()) < 2 || !unheard() {
		return ""
	}
	nodes, _ := c.plane.Nodes(ctx) // or the next turn does
	if slices.ContainsFunc(nodes, func(n control.Node) bool { return n.Live && n.ID != c.plane.Self() }) && unheard() {
		return "no other node reaches it"
	}
	return ""
}

func (c *Clock) setTimekeeperTerm(o *timekeeperTerm) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if o != nil && c.timekeeperTerm != nil {
		invariant.Violated("timekeeper term %d began during term %d", o.term.Number, c.timekeeperTerm.term.Number)
	}
	c.timekeeperTerm = o
}

// raiseLimit returns a write that never lowers the timestamp limit, because a write that timed out
// may be applied after a later one. The digits are padded, since etcd compares values as text.
func raiseLimit(limit base.Timestamp) clientv3.Op {
	value := fmt.Sprintf("%019d", limit)
	higher := clientv3.Compare(clientv3.Value(limitKey), ">", value)
	return clientv3.OpTxn([]clientv3.Cmp{higher}, nil, []clientv3.Op{clientv3.OpPut(limitKey, value)})
}

// loadLimit returns 0 if no timekeeper has ever answered a probe.
func (c *Clock) loadLimit(ctx context.Context) (base.Timestamp, error) {
	reply, err := c.plane.Get(ctx, limitKey)
	if err != nil || len(reply.Kvs) == 0 {
		return 0, err
	}
	limit, err := strconv.ParseInt(string(reply.Kvs[0].Value), 10, 64)
	return base.Timestamp(limit), err
}

// takeOver returns the timekeeper of a new term, which continues from any node's valid interval. It
// makes a cold start only when no node can have one: no timekeeper has ever answered, or all nodes
// have said that they have none, or sampleLifetime has passed.
func (c *Clock) takeOver(ctx context.Context, term uint64, limit base.Timestamp) (timekeeper, skip, error) {
	expiry := rawtime.Now().Add(atMost(sampleLifetime))
	unasked := []base.NodeID{c.plane.Self()}
	listed := false
	var expired expiredSamples
	for limit != 0 && rawtime.Now() < expiry {
		var found *sample
		found, unasked = c.collectSample(ctx, term, limit, unasked, &expired)
		if found != nil {
			now := rawtime.Now()
			return newTimekeeper(term, found.at(now), now), skip{}, nil
		}
		if listed && len(unasked) == 0 {
			break
		}
		if !listed {
			// A node that registers after this read cannot have a sample of an earlier term.
			nodes, err := c.plane.Nodes(ctx)
			for _, node := range nodes {
				unasked = append(unasked, node.ID)
			}
			listed = err == nil
			if listed {
				continue
			}
		}
		if !async.Sleep(ctx, retryInterval) {
			return timekeeper{}, skip{}, context.Cause(ctx)
		}
	}
	if last := c.follower.Load().sample; last.term != 0 {
		expired.add(last.at(rawtime.Now()).Earliest)
	}
	wall := max(wallSeed(), expired.now())
	if limit != 0 && c.countSuspensions() != 0 {
		wall = 0 // it has jumped, and to follow it would end every open snapshot
	}
	start := coldStart(limit, wall)
	return newTimekeeper(term, start, rawtime.Now()), skipPast(limit, start.Earliest), nil
}

// expiredSamples follows the latest time that some nodes' expired samples lead to. A cold start begins no earlier, or
// a time that is ahead of the wall clock would stand still, and leases with it.
type expiredSamples struct {
	latest base.Timestamp
	at     rawtime.Instant
}

func (e *expiredSamples) add(t base.Timestamp) {
	if t > e.now() {
		e.latest, e.at = t, rawtime.Now()
	}
}

// now returns 0 if nothing has been added.
func (e *expiredSamples) now() base.Timestamp {
	if e.latest == 0 {
		return 0
	}
	return e.latest.Add(rawtime.Now().Sub(e.at))
}

// lastSeed leaves cluster time some decades before it overflows, which it does in 2262.
var lastSeed = time.Date(2200, time.January, 1, 0, 0, 0, 0, time.UTC)

// wallSeed returns the wall clock's time, or 0 if that is absurd. Cluster time could never come back from it.
func wallSeed() base.Timestamp {
	wall := time.Now()
	switch {
	case fault.On("clock.wall-ahead"):
		wall = wall.Add(2 * time.Hour)
	case fault.On("clock.wall-at-end"):
		wall = time.Unix(0, math.MaxInt64).Add(-time.Second)
	}
	if wall.Unix() < 0 || wall.After(lastSeed) {
		slog.Warn("the wall clock is absurd, so cluster time does not follow it", "wall", wall)
		return 0
	}
	return base.Timestamp(wall.UnixNano())
}

var errFound = errors.New("a node has the time")

// collectSample asks nodes for their intervals. It returns the first sample that it gets, or else
// the nodes that did not answer. A node that is plainly behind counts as one of those.
func (c *Clock) collectSample(ctx context.Context, term uint64, limit base.Timestamp, nodes []base.NodeID, expired *expiredSamples) (found *sample, silent []base.NodeID) {
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxIntervalRequests)
	for _, node := range nodes {
		calls.Go(func() error {
			sent := rawtime.Now()
			r, err := intervalMethod.Call(ctx, c.transport, node, &intervalRequest{term})
			mu.Lock()
			defer mu.Unlock()
			if err != nil || r.term != 0 && isFarBehind(r.Interval, limit) {
				silent = append(silent, node)
			} else if r.term != 0 {
				f := newSample(*r, sent, rawtime.Now())
				found = &f
				return errFound
			} else {
				expired.add(r.Earliest)
			}
			return nil
		})
	}
	calls.Wait()
	return found, silent
}
