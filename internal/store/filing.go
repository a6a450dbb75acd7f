package store

import (
	"context"
	"sync"
	"time"
)

// gatherTime is how long a call of File waits for others. A node is asked to
// sweep all its shards at about the same moment.
const gatherTime = 3 * time.Millisecond

// filing lets the callers of File share flushes, and runs one at a time. Each
// takes a memtable of its own, so a burst of them would stall every write.
type filing struct {
	mu      sync.Mutex
	flushed <-chan struct{} // closed once the last flush that File began has ended
}

// File returns once all that was stored before the call is in files.
func (s *Store) File(ctx context.Context) error {
	s.filing.mu.Lock()
	earlier := s.filing.flushed
	s.filing.mu.Unlock()
	time.Sleep(gatherTime)
	if err := await(ctx, earlier); err != nil {
		return err
	}
	flushed, err := s.flushAfter(earlier)
	if err != nil {
		return err
	}
	return await(ctx, flushed)
}

// flushAfter begins a flush, unless one has begun since the given one.
func (s *Store) flushAfter(earlier <-chan struct{}) (<-chan struct{}, error) {
	s.filing.mu.Lock()
	defer s.filing.mu.Unlock()
	if s.filing.flushed == earlier {
		flushed, err := s.AsyncFlush()
		if err != nil {
			return nil, err
		}
		s.filing.flushed = flushed
	}
	return s.filing.flushed, nil
}

func await(ctx context.Context, flushed <-chan struct{}) error {
	if flushed == nil {
		return nil
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
