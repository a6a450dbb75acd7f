package admission

import (
	"context"
	"runtime"
	"time"
)

const (
	// stintLength is how long a loop runs before it yields.
	stintLength = time.Millisecond
	// A loop looks at the clock after so many steps: seldom if they are cheap,
	// and never in a statement of a few rows.
	minStride, maxStride = 8, 256
)

// A Stint makes a loop yield about once a millisecond, whatever a step costs. A
// count of steps would not do: a row takes 20 ns or a millisecond, by the
// expressions that a client has written. The zero Stint is ready for use.
type Stint struct {
	steps, stride int           // since the last look, and beyond minStride to the next
	began, looked time.Duration // since the process began; 0 before the first look
}

// Step counts one step of the loop, and gives way if that is due. It fails only if ctx has ended.
func (s *Stint) Step(ctx context.Context) error {
	if s.Over(ctx) {
		return s.Rest(ctx)
	}
	return nil
}

// Over is the first half of Step, for a loop that has something to put down
// before it waits. If it reports true, the loop must call Rest.
func (s *Stint) Over(ctx context.Context) bool {
	s.steps++
	return s.steps >= minStride+s.stride && s.look(ctx)
}

// Rest waits until long work may go on. It fails only if ctx has ended.
func (s *Stint) Rest(ctx context.Context) error {
	defer s.restart()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return process.standBack(ctx)
}

func (s *Stint) look(ctx context.Context) (over bool) {
	now := time.Since(began)
	if s.looked == 0 {
		s.began = now
	}
	if s.stride = min(2*s.steps, maxStride) - minStride; now-s.looked > stintLength/4 {
		s.stride = 0
	}
	s.steps, s.looked = 0, now
	if now-s.began >= stintLength {
		if process.crowded() {
			return true
		}
		runtime.Gosched()
		s.restart()
	}
	return ctx.Err() != nil
}

func (s *Stint) restart() {
	s.began = time.Since(began)
	s.looked = s.began
}
