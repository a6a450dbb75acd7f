package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
)

// A surge offers a Gate statements of two pages, in simulated time. The pages that run share the cores evenly.
type surge struct {
	gate              Gate
	tellsDeadline     bool
	running           atomic.Int32
	answered, refused atomic.Int32
	statements        sync.WaitGroup
}

const (
	surgePages, surgeSlices = 2, 4
	surgePatience           = time.Second
	surgeCores              = 2
	// surgeSlice makes the capacity 100 statements a second.
	surgeSlice = surgeCores * 10 * time.Millisecond / (surgePages * surgeSlices)
)

func (s *surge) page(ctx context.Context, snapshot base.Timestamp) (err error) {
	var deadline time.Time
	if s.tellsDeadline {
		deadline, _ = ctx.Deadline()
	}
	began := time.Now()
	defer func() {
		if ctx.Err() != nil {
			s.gate.NoteGiveUp(time.Since(began))
		}
	}()
	var leave func()
	for range surgeSlices {
		if leave == nil && s.gate.IsClosed() {
			if leave, err = s.gate.Enter(ctx, snapshot, deadline); err != nil {
				return err
			}
			defer leave()
		}
		sharers := max(float64(s.running.Add(1))/float64(surgeCores), 1)
		async.Sleep(ctx, time.Duration(sharers*float64(surgeSlice)))
		s.running.Add(-1)
	}
	return ctx.Err()
}

// offer returns how many statements a second were answered meanwhile.
func (s *surge) offer(perSecond int, period time.Duration) int {
	before := s.answered.Load()
	for began := time.Now(); time.Since(began) < period; time.Sleep(time.Second / time.Duration(perSecond)) {
		s.statements.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), surgePatience)
			defer cancel()
			snapshot := base.Timestamp(time.Now().UnixNano())
			for range surgePages {
				if err := s.page(ctx, snapshot); err != nil {
					if ctx.Err() == nil {
						s.refused.Add(1)
					}
					return
				}
			}
			s.answered.Add(1)
		})
	}
	return int(float64(s.answered.Load()-before) / period.Seconds())
}

func TestAGateKeepsItsGoodputInAnOverload(t *testing.T) {
	for _, tellsDeadline := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := &surge{gate: Gate{cores: surgeCores}, tellsDeadline: tellsDeadline}
			defer s.statements.Wait()
			s.offer(1000, 50*time.Millisecond) // a burst, whose queue is longer than an overload's may be
			s.offer(70, 5*time.Second)
			if s.gate.IsClosed() || s.refused.Load() > 0 {
				t.Error("the gate has closed although the shard was only busy")
			}
			s.offer(300, 3*time.Second)
			if got := s.offer(300, 10*time.Second); got < 90 || tellsDeadline != (s.refused.Load() > 0) {
				t.Errorf("with deadlines %t: %d of 100 a second are answered, and %d were refused", tellsDeadline, got, s.refused.Load())
			}
			s.offer(60, 2*time.Second)
			refused := s.refused.Load()
			if got := s.offer(60, 5*time.Second); got < 59 || s.refused.Load() > refused || s.gate.IsClosed() {
				t.Errorf("with deadlines %t: %d of 60 a second are answered after the overload", tellsDeadline, got)
			}
		})
	}
}

func TestAQueueThatDoesNotMoveRefusesNobody(t *testing.T) {
	var c Congestion
	now := time.Now()
	for range rateTurns {
		now = now.Add(10 * time.Millisecond)
		c.NoteTurn(now)
	}
	giveUp := func() {
		for range minGiveUps {
			c.NoteGiveUp(now, time.Second)
		}
	}
	if c.Refuses(now, 1000, time.Second) {
		t.Error("a caller is refused before any has given up")
	}
	giveUp()
	if !c.Refuses(now, 100, time.Second) || c.Refuses(now, 10, time.Second) || c.Refuses(now, 100, time.Minute) {
		t.Error("the refusals do not follow the expected wait")
	}
	now = now.Add(maxRateAge)
	giveUp()
	if c.Refuses(now, 1000, time.Second) {
		t.Error("a caller is refused behind a holder that is stuck")
	}
}
