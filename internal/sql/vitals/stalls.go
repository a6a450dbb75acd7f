package vitals

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A process that is stopped or starved measures nothing meanwhile, but afterwards it sees that its timers were late.
// So a node sets timers at random moments, and the share of them that falls into stalls is the share of the time.
// Regular ones could always miss the part of each period in which a CPU quota is spent.
const (
	meanProbeGap = 200 * time.Millisecond
	// minLateness is more than a busy but sound process makes a goroutine wait.
	minLateness = 20 * time.Millisecond
	stallWindow = 30 * time.Second
)

// Stalls describes the times within stallWindow at which a node did not run.
type Stalls struct {
	Count     int           // of those that a probe has met
	Total     time.Duration // an estimate
	Longest   time.Duration // a lower bound
	SinceLast time.Duration
}

// Share returns the part of the time in which the node was stalled.
func (s Stalls) Share() float64 { return min(s.Total.Seconds()/stallWindow.Seconds(), 1) }

type stallMeter struct {
	mu   sync.Mutex
	late []probe // oldest first
}

type probe struct{ due, ran time.Time }

func probeGap(exponential float64) time.Duration {
	return time.Duration(exponential * float64(meanProbeGap))
}

func (m *stallMeter) run(ctx context.Context) {
	for {
		gap := probeGap(rand.ExpFloat64())
		due := time.Now().Add(gap)
		select {
		case <-ctx.Done():
			return
		case <-time.After(gap):
			m.note(probe{due, time.Now()})
		}
	}
}

func (m *stallMeter) note(p probe) {
	if p.ran.Sub(p.due) < minLateness {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.late = append(slices.DeleteFunc(m.late, func(old probe) bool { return p.ran.Sub(old.ran) > stallWindow }), p)
}

func (m *stallMeter) read(now time.Time) (s Stalls) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.late {
		if age, lateness := now.Sub(p.ran), p.ran.Sub(p.due); age < stallWindow {
			// A probe stands for one gap, and its lateness for the probes that could not be set meanwhile.
			s = Stalls{s.Count + 1, s.Total + min(meanProbeGap+lateness, stallWindow-age), max(s.Longest, lateness), age}
		}
	}
	return s
}
