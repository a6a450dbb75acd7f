package clock

import (
	"context"
	"sync"
)

// rounds runs one round of questions at a time. Callers that arrive during one share the next.
type rounds[T any] struct {
	mu      sync.Mutex
	running bool
	next    *round[T] // which has not begun; nil if nobody waits for one
}

type round[T any] struct {
	done   chan struct{}
	result T
}

// await returns the result of a call of ask that began after this one. It fails only if ctx ends.
func (s *rounds[T]) await(ctx context.Context, ask func() T) (result T, err error) {
	s.mu.Lock()
	if s.next == nil {
		s.next = &round[T]{done: make(chan struct{})}
	}
	r := s.next
	if !s.running {
		s.running = true
		go s.run(ask)
	}
	s.mu.Unlock()
	select {
	case <-r.done:
		return r.result, nil
	case <-ctx.Done():
		return result, context.Cause(ctx)
	}
}

// run returns when nobody waits.
func (s *rounds[T]) run(ask func() T) {
	for {
		s.mu.Lock()
		r := s.next
		s.next, s.running = nil, r != nil
		s.mu.Unlock()
		if r == nil {
			return
		}
		r.result = ask()
		close(r.done)
	}
}
