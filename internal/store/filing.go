package store

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// gatherTime is how long a call of File waits for others. A node is asked to
	// sweep all its shards at about the same moment.
	gatherTime = 3 * time.Millisecond
	// roomInterval is how often it looks whether its flush has found no room.
	roomInterval = 100 * time.Millisecond
)

// ErrNoRoom says that a flush waits for disk space. It ends when there is some.
var ErrNoRoom = errors.New("there is no room to flush the store")

// filing lets the callers of File share flushes, and runs one at a time. Each
// takes a memtable of its own, so a burst of them would stall every write.
type filing struct {
	mu      sync.Mutex
	flushed <-chan struct{} // closed once the last flush that File began has ended
}

// File returns once all that was stored before the call is in files. On a full
// disk it fails with ErrNoRoom.
func (s *Store) File(ctx context.Context) error {
	s.filing.mu.Lock()
	earlier := s.filing.flushed
	s.filing.mu.Unlock()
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
	s.filing.mu.Lock()
	defer s.filing.mu.Unlock()
	if s.filing.flushed == earlier {
		if s.patient.Waiting() { // so Pebble may have too many memtables to begin another
			return nil, ErrNoRoom
		}
		flushed, err := s.AsyncFlush()
		if err != nil {
			return nil, err
		}
		s.filing.flushed = flushed
	}
	return s.filing.flushed, nil
}

func (s *Store) await(ctx context.Context, flushed <-chan struct{}) error {
	for flushed != nil {
		select {
		case <-flushed:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(roomInterval):
			if s.patient.Waiting() {
				return ErrNoRoom
			}
		}
	}
	return nil
}
