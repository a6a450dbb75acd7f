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
	// A slow follower slows a load down, but never stops it.
	followerPatience = time.Second

	// Files that are made from bulk meet none of Pebble's brakes. So a load slows
	// down as they pile up, long before Pebble would stop every write on the node.
	easyDepth            = 24
	pausePerByteAndLayer = 50 * time.Nanosecond
	maxDepthPause        = 250 * time.Millisecond // a small part of a schema lease
)

var errBacklog = pgerr.New(pgerr.InsufficientResources, "a shard's disk cannot keep up with its writes").WithHint("Try again after a pause.")

func depthPause(depth, size int) time.Duration {
	return min(time.Duration(max(depth-easyDepth, 0)*size)*pausePerByteAndLayer, maxDepthPause)
}

// awaitBacklog holds a large attempt back while the log, the store or a follower is behind.
func (l *leader) awaitBacklog(ctx context.Context, a *Attempt) error {
	size := a.Size()
	if size >= bulkBytes {
		var pause time.Duration
		_ = l.unlocked(func() error { pause = depthPause(l.host.store.Depth(), size); return nil })
		if pause > 0 {
			depthPauses.Add(pause.Seconds())
			if err := l.await(ctx, nil, pause); err != errImpatient {
				return err
			}
		}
	}
	for polls := 0; size > smallAttemptBytes; polls++ {
		waited := time.Duration(polls) * backlogPoll
		if !l.group.Backlogged() && (waited >= followerPatience || !l.group.OutrunsFollower()) {
			break
		}
		if waited == backlogPatience {
			return errBacklog
		}
		if err := l.await(ctx, nil, backlogPoll); err != errImpatient {
			return err
		}
	}
	return nil
}
