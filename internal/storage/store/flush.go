package store

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// gatherTime is how long a call of ensureFlushed waits for other calls. A node is asked to
	// scan all its shards at about the same moment.
	gatherTime = 3 * time.Millisecond
	// diskFullInterval is how often ensureFlushed checks whether its flush is waiting for disk space.
	diskFullInterval = 100 * time.Millisecond
)

// ErrDiskFull says that a flush is waiting for disk space. The flush completes when there is some.
var ErrDiskFull = errors.New("there is no disk space to flush the store")

// sharedFlush lets the callers of ensureFlushed share flushes, and runs one at a time. Each flush
// takes a memtable of its own, so a burst of them would stall every write.
type sharedFlush struct {
	mu      sync.Mutex
	flushed <-chan struct{} // closed once the last flush that ensureFlushed began has ended
}

// ensureFlushed returns once all that was stored before the call is in SST files. On a full disk
// it fails with ErrDiskFull.
func (s *Store) ensureFlushed(ctx context.Context) error {
	s.sharedFlush.mu.Lock()
	earlier := s.sharedFlush.flushed
	s.sharedFlush.mu.Unlock()
	time.Sleep(gatherTime)
	if err := s.await(ctx, earlier); err != nil {
		return err
	}
	flushed, err := s.flushAfter(earlier)
	if err != nil {
		return err
	}
	return s.await(ctx, flushed)
}

// flushAfter begins a flush, unless one has begun since the given one.
func (s *Store) flushAfter(earlier <-chan struct{}) (<-chan struct{}, error) {
	s.sharedFlush.mu.Lock()
	defer s.sharedFlush.mu.Unlock()
	if s.sharedFlush.flushed == earlier {
		if s.retrying.Waiting() { // so Pebble may have too many memtables to begin another
			return nil, ErrDiskFull
		}
		flushed, err := s.AsyncFlush()
		if err != nil {
			return nil, err
		}
		s.sharedFlush.flushed = flushed
	}
	return s.sharedFlush.flushed, nil
}

func (s *Store) await(ctx context.Context, flushed <-chan struct{}) error {
	for flushed != nil {
		select {
		case <-flushed:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(diskFullInterval):
			if s.retrying.Waiting() {
				return ErrDiskFull
			}
		}
	}
	return nil
}
