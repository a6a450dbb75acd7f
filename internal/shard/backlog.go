package shard

import (
	"context"
	"time"

	"ledgerline/internal/pgerr"
)

const (
	// An attempt of up to smallAttemptBytes never waits for the log: the number
	// of connections bounds those.
	smallAttemptBytes = 32 << 10

	backlogPoll     = 5 * time.Millisecond
	backlogPatience = 10 * time.Second
)

var errBacklog = pgerr.New(pgerr.InsufficientResources, "a shard's disk cannot keep up with its writes").WithHint("Try again after a pause.")

// awaitBacklog holds a large attempt back while the log is behind.
func (l *leader) awaitBacklog(ctx context.Context, a *Attempt) error {
	size := a.Size()
	for polls := 0; size > smallAttemptBytes && l.group.Backlogged(); polls++ {
		if polls == int(backlogPatience/backlogPoll) {
			return errBacklog
		}
		if err := l.await(ctx, nil, backlogPoll); err != errImpatient {
			return err
		}
	}
	return nil
}
