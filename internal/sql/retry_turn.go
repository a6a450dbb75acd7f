package sql

import (
	"context"
	"sync"
	"time"
)

// Statements that lock the same rows in different orders deadlock whenever two run at once, so scores of
// them would do little but retry. Those that have lost a deadlock therefore run one at a time on their node.

// maxRetryTurn bounds a turn. Its statement may be waiting for a block that has nothing to do with the others, or that waits for one of them.
const maxRetryTurn = 250 * time.Millisecond

// A retryTurn is held by sending to it.
type retryTurn chan struct{}

// take waits for the turn, or until ctx ends. end may be called repeatedly.
func (turn retryTurn) take(ctx context.Context) (end func()) {
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	end = sync.OnceFunc(func() { <-turn })
	time.AfterFunc(maxRetryTurn, end)
	return end
}
