package clock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// The timekeeper is also a timestamp oracle, as in Percolator. Reads and
// commits take their timestamps from it, so none is ahead of its time, and no
// commit needs waiting out. The interval remains for leases.

const (
	// oraclePatience is how long a request waits for there to be an oracle.
	oraclePatience = fixLifetime
	// oracleRetryInterval spaces out a node's calls while there is none.
	oracleRetryInterval = 20 * time.Millisecond
)

var timestampMethod = transport.NewMethod[wire.Empty, reading](3, "clock.timestamp")

// A round is one call to the oracle. All who joined it before it was sent
// share its timestamp.
type round struct {
	done chan struct{}
	time Timestamp // zero if no oracle answered
}

// A queue holds a node's requests for a timestamp while a round is under way.
type queue struct {
	oracle atomic.Uint32 // the node that last answered a probe
	wake   chan struct{}

	mu   sync.Mutex
	next *round // nil if nobody waits
}

func (q *queue) join() *round {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &round{done: make(chan struct{})}
		q.wake <- struct{}{}
	}
	return q.next
}

func (q *queue) take() (r *round) {
	q.mu.Lock()
	defer q.mu.Unlock()
	r, q.next = q.next, nil
	return r
}

// Timestamp returns the oracle's time at some moment during the call.
func (c *Clock) Timestamp(ctx context.Context) (Timestamp, error) {
	if c.plane == nil {
		now, err := c.Now()
		return now.Latest, err
	}
	if own, _ := c.answerProbe(ctx, 0, nil); own.term != 0 {
		return own.Latest, nil
	}
	for began := time.Now(); time.Since(began) < oraclePatience; {
		r := c.queue.join()
		select {
		case <-r.done:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
		if r.time != 0 {
			return r.time, nil
		}
	}
	return 0, ErrNoTime
}

// askOracle sends rounds, one at a time, until ctx ends.
func (c *Clock) askOracle(ctx context.Context) {
	for {
		select {
		case <-c.queue.wake:
		case <-ctx.Done():
			return
		}
		r := c.queue.take()
		if oracle := transport.NodeID(c.queue.oracle.Load()); oracle != 0 {
			if answer, err := timestampMethod.Call(ctx, c.transport, oracle, &wire.Empty{}); err == nil {
				r.time = answer.Latest
			}
		}
		close(r.done)
		if r.time == 0 {
			c.requestProbe()
			control.Sleep(ctx, oracleRetryInterval)
		}
	}
}
