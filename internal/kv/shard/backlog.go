package shard

import (
	"context"
	"time"

	"ledgerline/internal/base/pgerr"
)

const (
	// An attempt of up to smallAttemptBytes never waits for the log. The number of client
	// connections bounds how many of those there are.
	smallAttemptBytes = 32 << 10

	backlogInterval = 5 * time.Millisecond
	backlogTimeout  = 10 * time.Second
	// A slow follower slows a load down, but never stops it. A large attempt waits for the fraction of
	// maxFollowerWait that the follower's lag is, so the load settles at the follower's speed.
	maxFollowerWait = 8 * time.Second

	// Bulk ingest bypasses Pebble's write throttling. So a load is slowed down here as L0
	// sublevels pile up, long before Pebble would stall every write on the node.
	freeSublevels           = 24
	pausePerByteAndSublevel = 50 * time.Nanosecond
	maxDepthPause           = 250 * time.Millisecond // a small part of a schema lease
)

var errBacklog = pgerr.New(pgerr.InsufficientResources, "a shard's disk cannot keep up with its writes").WithHint("Try again after a pause.")

func compactionPause(sublevels, size int) time.Duration {
	return min(time.Duration(max(sublevels-freeSublevels, 0)*size)*pausePerByteAndSublevel, maxDepthPause)
}

// awaitBacklog holds a large proposal back while the log, the store or a follower is behind.
func (l *leader) awaitBacklog(ctx context.Context, size int) error {
	if size >= bulkBytes {
		var pause time.Duration
		_ = l.runUnlocking(func() error { pause = compactionPause(l.host.store.L0Sublevels(), size); return nil })
		if pause > 0 {
			compactionPauses.Add(pause.Seconds())
			if err := l.waitUnlocking(ctx, nil, pause); err != errWaitTimeout {
				return err
			}
		}
	}
	for checks := 0; size > smallAttemptBytes; checks++ {
		waited := time.Duration(checks) * backlogInterval
		if !l.group.Backlogged() && waited.Seconds() >= l.group.FollowerLag()*maxFollowerWait.Seconds() {
			break
		}
		if waited == backlogTimeout {
			return errBacklog
		}
		if err := l.waitUnlocking(ctx, nil, backlogInterval); err != errWaitTimeout {
			return err
		}
	}
	return nil
}
