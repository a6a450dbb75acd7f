package admission

import (
	"context"
	"runtime"
	"time"

	"ledgerline/internal/resource/pace"
)

const (
	// sliceLength is how long a loop runs before it yields.
	sliceLength = time.Millisecond
	// After longSteps a loop counts as long work, which yields after each shortSlice, and to requests
	// that are still in the network too. A request meets one such slice at each of its hops.
	// Each such yield wakes threads, so it is made only while there are requests.
	longSteps  = 512
	shortSlice = 150 * time.Microsecond
	// A loop reads the clock after a number of steps within these bounds: seldom if the steps are
	// cheap, and never in a statement of a few rows.
	minStride, maxStride = 8, 256
)

// A TimeSlice makes a loop yield at least once a millisecond, whatever a step costs. Counting steps
// is not enough: a row takes 20 ns or a millisecond, depending on the client's expressions. The
// zero TimeSlice is ready for use.
type TimeSlice struct {
	steps, stride  int           // steps since the last check; steps beyond minStride until the next
	began, checked time.Duration // since the process began; 0 before the first check
	yielded        time.Duration // likewise, when a short slice last ended
	total          int           // steps, up to the last check
}

// Step counts one step of the loop, and yields if the slice has expired. It fails only if ctx has ended.
func (s *TimeSlice) Step(ctx context.Context) error {
	if s.Expired(ctx) {
		return s.Wait(ctx)
	}
	return nil
}

// Expired is the first half of Step, for a loop that must release something before it waits. If it
// reports true, the loop must call Wait.
func (s *TimeSlice) Expired(ctx context.Context) bool {
	s.steps++
	return s.steps >= minStride+s.stride && s.check(ctx)
}

// Wait waits until long work may go on. It fails only if ctx has ended.
func (s *TimeSlice) Wait(ctx context.Context) error {
	defer s.restart()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return process.Get().waitForCores(ctx)
}

func (s *TimeSlice) check(ctx context.Context) (over bool) {
	now := time.Since(began)
	if s.checked == 0 {
		s.began = now
	}
	s.stride = min(2*s.steps, maxStride) - minStride
	if took := now - s.checked; took > shortSlice/2 {
		s.stride = max(0, int(time.Duration(s.steps)*(shortSlice/2)/took)-minStride)
	}
	s.total += s.steps
	s.steps, s.checked = 0, now
	expired, long := now-s.began >= sliceLength, s.total >= longSteps && pace.RequestedLately()
	if expired || long && now-s.yielded >= shortSlice {
		switch c := process.Get(); {
		case c.saturated():
			// Long work then gets few slices, so they stay whole.
			s.yielded = now
			return expired || ctx.Err() != nil
		case long:
			c.cores.awaitIdle()
		default:
			runtime.Gosched()
		}
		s.restart()
	}
	return ctx.Err() != nil
}

func (s *TimeSlice) restart() {
	s.began = time.Since(began)
	s.checked, s.yielded = s.began, s.began
}
