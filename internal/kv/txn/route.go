package txn

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
)

const (
	// leaderTimeout is how long a request looks for a leader that will serve
	// it. It allows for several elections in a row.
	leaderTimeout = 10 * time.Second

	// maxCountedRound is the most that one round of a read counts toward leaderTimeout. A node that
	// cannot serve a read says so, or is suspected, in about this time. A round that takes longer
	// has been at a leader that was serving it: an overloaded node can take a minute over a scan.
	maxCountedRound = time.Second

	// blockingTimeout replaces leaderTimeout while an attempt blocks keys on other shards.
	// The readers of those keys are waiting too, and may not need this shard at all.
	blockingTimeout = time.Second

	// A request follows its first few redirects at once. After that an
	// election must be going on, and it pauses for longer and longer.
	freeTries          = 3
	minPause, maxPause = time.Millisecond, 50 * time.Millisecond

	// maxFanOut bounds the calls that one request has outstanding.
	maxFanOut = 128
)

// byLeader reorders items, and yields each node with those whose shards it leads.
func byLeader[T any](db *DB, items []T, shardOf func(*T) base.ShardID) iter.Seq2[base.NodeID, []T] {
	return func(yield func(base.NodeID, []T) bool) {
		for len(items) > 0 {
			node, n := db.leaderOf(shardOf(&items[0])), 1
			for i := 1; i < len(items); i++ {
				if db.leaderOf(shardOf(&items[i])) == node {
					items[n], items[i] = items[i], items[n]
					n++
				}
			}
			if !yield(node, items[:n]) {
				return
			}
			items = items[n:]
		}
	}
}

// retries paces and bounds the tries of one request.
type retries struct {
	tries int
	began time.Time
}

// discount postpones the request's deadline by what a round took beyond maxCountedRound.
func (s *retries) discount(round time.Duration) {
	s.began = s.began.Add(max(0, round-maxCountedRound))
}

// backoff returns how long to pause for the nth time.
func backoff(nth int, most time.Duration) time.Duration { return min(minPause<<min(nth, 10), most) }

// pause comes between two tries. It returns 57P03 after leaderTimeout.
func (db *DB) pause(ctx context.Context, s *retries, id base.ShardID) error {
	if db.transport.Closed() {
		return pgerr.New(pgerr.CannotConnectNow, "the node is shutting down")
	}
	s.tries++
	if s.tries == 1 {
		s.began = time.Now()
	}
	if time.Since(s.began) > leaderTimeout && s.tries > freeTries {
		return errNoLeader(id)
	}
	if s.tries > freeTries {
		async.Sleep(ctx, backoff(s.tries-freeTries, maxPause))
	}
	return context.Cause(ctx)
}

func unreachable(err error) bool {
	return errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrLost)
}

// routeOptions say how route retries a request.
type routeOptions struct {
	repeatable   bool // it may take effect twice
	blocksOthers bool // others wait for it, so it fails with errLeaderless after blockingTimeout
	evenRetired  bool // it asks for an attempt's result, which a shard still answers after it has been split
	refusable    bool // a client is not kept waiting for a shard that is down: see breaker.go
}

var errLeaderless = errors.New("the shard has no leader for now")

// A method is a call that a shard's leader answers.
type method[Req, Rep any] interface {
	Call(context.Context, *transport.Transport, base.NodeID, *Req) (*Rep, error)
}

// errUnsure wraps the error of a call that may have had its effect.
var errUnsure = errors.New("the outcome of the call is not known")

// ask sends a repeatable request to a shard's leader, wherever that is.
func ask[Req, Rep any, P shardapi.Reply[Rep]](ctx context.Context, db *DB, id base.ShardID, m method[Req, Rep], req *Req) (*Rep, error) {
	return route[Req, Rep, P](ctx, db, id, m, req, routeOptions{repeatable: true})
}

// askForTxn is ask for a step of a transaction.
func askForTxn[Req, Rep any, P shardapi.Reply[Rep]](ctx context.Context, db *DB, id base.ShardID, m method[Req, Rep], req *Req) (*Rep, error) {
	return route[Req, Rep, P](ctx, db, id, m, req, routeOptions{repeatable: true, refusable: true})
}

// route calls a shard's leader, following redirects. If the request is not repeatable,
// any error but errUnsure means that it has had no effect and never will.
func route[Req, Rep any, P shardapi.Reply[Rep]](ctx context.Context, db *DB, id base.ShardID, m method[Req, Rep], req *Req, how routeOptions) (*Rep, error) {
	for s := (retries{}); ; {
		if !how.evenRetired && db.Layout().IsRetired(id) {
			return nil, ErrRetired
		}
		node, call := db.leaderOf(id), db.beginCall(id)
		reply, err := m.Call(ctx, db.transport, node, req)
		call.end(ctx, err)
		switch {
		case err == nil && !P(reply).Redirection().Redirected:
			return reply, nil
		case err == nil:
			db.missed(id, node, P(reply).Redirection().Leader)
		case errors.Is(err, transport.ErrNotSent), how.repeatable && unreachable(err):
			db.missed(id, node, 0)
		case !how.repeatable:
			return nil, errors.Join(errUnsure, err)
		default:
			return nil, err
		}
		if err := db.pause(ctx, &s, id); err != nil {
			return nil, err
		}
		timeout := leaderTimeout
		if how.blocksOthers {
			timeout = blockingTimeout
		}
		if !how.refusable {
			db.awaitLeader(ctx, id, s.began.Add(timeout))
		} else if err := db.awaitLeaderUnlessDown(ctx, &s, id, s.began.Add(timeout)); err != nil {
			return nil, err
		}
		onlyBusy := err == nil && P(reply).Redirection().Leader == node
		if how.blocksOthers && !onlyBusy && time.Since(s.began) > timeout {
			return nil, errLeaderless
		}
	}
}

// inParallel calls do for 0 to n-1, and returns when all have. The caller's
// goroutine does its share, so a single call costs no hand-off.
func inParallel(n int, do func(i int)) {
	if n == 1 {
		do(0)
		return
	}
	width := min(n, maxFanOut)
	share := func(first int) {
		for i := first; i < n; i += width {
			do(i)
		}
	}
	var others sync.WaitGroup
	for first := 1; first < width; first++ {
		others.Go(func() { share(first) })
	}
	share(0)
	others.Wait()
}
