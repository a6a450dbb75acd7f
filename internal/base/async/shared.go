package async

import (
	"context"
	"sync"
	"time"
)

// A Shared is a costly reading that many waiters need, and of which they make one at a time. Its zero value is ready.
type Shared[T any] struct {
	made  sync.Once
	turn  chan struct{} // a mutex whose wait can be cancelled
	began time.Time
	value T
}

// Since returns a reading that began after the given time, and calls get if there is none. The value must not be changed.
func (s *Shared[T]) Since(ctx context.Context, after time.Time, get func(context.Context) (T, error)) (value T, err error) {
	s.made.Do(func() { s.turn = make(chan struct{}, 1) })
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
	if !s.began.After(after) {
		began := time.Now()
		if value, err = get(ctx); err != nil {
			return value, err
		}
		s.began, s.value = began, value
	}
	return s.value, nil
}
