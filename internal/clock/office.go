package clock

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"ledgerline/internal/control"
	"ledgerline/internal/rawtime"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// Role names the timekeeper's election.
	Role       = "timekeeper"
	ceilingKey = "clock/ceiling"

	ceilingInterval = ceilingLead / 3
	// retryInterval spaces out surveys, and attempts to reach etcd.
	retryInterval = 100 * time.Millisecond
	// maxSurveyCalls bounds the nodes that are being asked at one time.
	maxSurveyCalls = 64
)

// An office is a keeper in its term.
type office struct {
	keeper
	term   control.Term
	resign context.CancelFunc
}

func (c *Clock) answerProbe(context.Context, transport.NodeID, *wire.Empty) (*reading, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var r reading
	if c.office != nil {
		r = c.office.read(rawtime.Now(), c.office.term.Until())
	}
	return &r, nil
}

// keepTime serves one term. The election has already waited out the last.
func (c *Clock) keepTime(ctx context.Context, term control.Term) {
	ctx, resign := context.WithCancel(ctx)
	defer resign()
	stored, err := c.loadCeiling(ctx)
	if err != nil {
		slog.Warn("the timekeeper cannot read the ceiling", "error", err)
		return
	}
	k, err := c.succeed(ctx, term.Number, stored)
	if err != nil {
		return
	}
	o := &office{keeper: k, term: term, resign: resign}
	c.setOffice(o)
	defer c.setOffice(nil)
	inOffice.Inc()
	defer inOffice.Dec()

	for pause := time.Duration(0); control.Sleep(ctx, pause); {
		stored = max(stored, k.nextCeiling(rawtime.Now()))
		reply, err := c.plane.Txn(ctx).If(term.Guard()).Then(raiseCeiling(stored)).Commit()
		if err != nil {
			pause = retryInterval
			continue
		}
		if !reply.Succeeded {
			return
		}
		c.mu.Lock()
		o.ceiling = stored
		c.mu.Unlock()
		c.requestProbe()
		pause = ceilingInterval
	}
}

func (c *Clock) setOffice(o *office) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.office = o
}

// raiseCeiling never lowers it, as a write that was given up on may land after
// a later one. The digits are padded, since etcd compares values as text.
func raiseCeiling(ceiling Timestamp) clientv3.Op {
	value := fmt.Sprintf("%019d", ceiling)
	higher := clientv3.Compare(clientv3.Value(ceilingKey), ">", value)
	return clientv3.OpTxn([]clientv3.Cmp{higher}, nil, []clientv3.Op{clientv3.OpPut(ceilingKey, value)})
}

// loadCeiling returns 0 if no timekeeper has ever answered a probe.
func (c *Clock) loadCeiling(ctx context.Context) (Timestamp, error) {
	reply, err := c.plane.Get(ctx, ceilingKey)
	if err != nil || len(reply.Kvs) == 0 {
		return 0, err
	}
	ceiling, err := strconv.ParseInt(string(reply.Kvs[0].Value), 10, 64)
	return Timestamp(ceiling), err
}

// succeed returns the keeper of a new term. It goes on from any node's time. It
// starts cold once no node can have any: because none ever had, or all have
// said so, or a fix's lifetime has passed.
func (c *Clock) succeed(ctx context.Context, term uint64, ceiling Timestamp) (keeper, error) {
	expiry := rawtime.Now().Add(atMost(fixLifetime))
	unasked := []transport.NodeID{c.plane.Self()}
	listed := false
	for ceiling != 0 && rawtime.Now() < expiry {
		var found *fix
		if found, unasked = c.survey(ctx, term, unasked); found != nil {
			now := rawtime.Now()
			return newKeeper(term, found.at(now), now), nil
		}
		if listed && len(unasked) == 0 {
			break
		}
		if !listed {
			// A node that registers after this can have no earlier keeper's time.
			nodes, err := c.plane.Nodes(ctx)
			for _, node := range nodes {
				unasked = append(unasked, node.ID)
			}
			if listed = err == nil; listed {
				continue
			}
		}
		if !control.Sleep(ctx, retryInterval) {
			return keeper{}, context.Cause(ctx)
		}
	}
	return newKeeper(term, coldStart(ceiling, Timestamp(time.Now().UnixNano())), rawtime.Now()), nil
}

var errFound = errors.New("a node has the time")

// survey asks nodes for the time. It returns the first fix that it gets, or
// else the nodes that did not answer.
func (c *Clock) survey(ctx context.Context, term uint64, nodes []transport.NodeID) (found *fix, silent []transport.NodeID) {
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxSurveyCalls)
	for _, node := range nodes {
		calls.Go(func() error {
			sent := rawtime.Now()
			r, err := surveyMethod.Call(ctx, c.transport, node, &survey{term})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silent = append(silent, node)
			} else if r.term != 0 {
				f := newFix(*r, sent, rawtime.Now())
				found = &f
				return errFound
			}
			return nil
		})
	}
	calls.Wait()
	return found, silent
}
