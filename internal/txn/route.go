package txn

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/shard"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

const (
	// leaderPatience is how long a request looks for a leader that will serve
	// it. It allows for several elections in a row.
	leaderPatience = 10 * time.Second

	// holdingPatience takes its place while an attempt holds keys on other
	// shards. Their readers are waiting too, and may not need this shard at all.
	holdingPatience = time.Second

	// A request follows its first few redirects at once. After that an
	// election must be going on, and it pauses for longer and longer.
	freeTries          = 3
	minPause, maxPause = time.Millisecond, 50 * time.Millisecond

	// maxFanOut bounds the calls that one request has outstanding.
	maxFanOut = 128
)

// byLeader reorders items, and yields each node with those whose shards it leads.
func byLeader[T any](db *DB, items []T, shardOf func(*T) store.ShardID) iter.Seq2[transport.NodeID, []T] {
	return func(yield func(transport.NodeID, []T) bool) {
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

// A search paces and bounds the tries of one request.
type search struct {
	tries int
	began time.Time
}

// backoff returns how long to pause for the nth time.
func backoff(nth int, most time.Duration) time.Duration { return min(minPause<<min(nth, 10), most) }

// pause comes between two tries. It returns 57P03 when patience runs out.
func (db *DB) pause(ctx context.Context, s *search, id store.ShardID) error {
	if db.transport.Closed() {
		return pgerr.New(pgerr.CannotConnectNow, "the node is shutting down")
	}
	if s.tries++; s.tries == 1 {
		s.began = time.Now()
	}
	if time.Since(s.began) > leaderPatience && s.tries > freeTries {
		return pgerr.New(pgerr.CannotConnectNow, "shard %d has no leader that can serve the request", id).
			WithHint("Try again, or try another node.")
	}
	if s.tries > freeTries {
		control.Sleep(ctx, backoff(s.tries-freeTries, maxPause))
	}
	return context.Cause(ctx)
}

func unreachable(err error) bool {
	return errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrLost)
}

// A manner says how route goes about a request.
type manner struct {
	repeatable bool // it may take effect twice
	holding    bool // others wait for it, so it ends with errLeaderless after holdingPatience
}

var errLeaderless = errors.New("the shard has no leader for now")

// A method is a call that a shard's leader answers.
type method[Req, Rep any] interface {
	Call(context.Context, *transport.Transport, transport.NodeID, *Req) (*Rep, error)
}

// errUnsure wraps the error of a call that may have had its effect.
var errUnsure = errors.New("the outcome of the call is not known")

// ask calls a shard's leader, wherever it is, as often as it takes.
func ask[Req, Rep any, P shard.Reply[Rep]](ctx context.Context, db *DB, id store.ShardID, m method[Req, Rep], req *Req) (*Rep, error) {
	return route[Req, Rep, P](ctx, db, id, m, req, manner{repeatable: true})
}

// askOnce is ask for a request that must not take effect twice. Unless its
// error is errUnsure, the request has had no effect and never will.
func askOnce[Req, Rep any, P shard.Reply[Rep]](ctx context.Context, db *DB, id store.ShardID, m method[Req, Rep], req *Req) (*Rep, error) {
	return route[Req, Rep, P](ctx, db, id, m, req, manner{})
}

func route[Req, Rep any, P shard.Reply[Rep]](ctx context.Context, db *DB, id store.ShardID, m method[Req, Rep], req *Req, how manner) (*Rep, error) {
	for s := (search{}); ; {
		node := db.leaderOf(id)
		reply, err := m.Call(ctx, db.transport, node, req)
		switch {
		case err == nil && !P(reply).Redirection().Needed:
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
		patience := leaderPatience
		if how.holding {
			patience = holdingPatience
		}
		db.awaitLeader(ctx, id, s.began.Add(patience))
		onlyBusy := err == nil && P(reply).Redirection().Leader == node
		if how.holding && !onlyBusy && time.Since(s.began) > patience {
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
