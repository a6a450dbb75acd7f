package querystats

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base/stage"
	"ledgerline/internal/base/wire"
)

// The history is a priority sample of each minute's executions (Duffield, Lund and Thorup). An execution's priority is its
// time divided by a random fraction, and those with the highest are kept. So a quiet node keeps all, a busy one keeps
// those that stand out, and most executions are turned down after one comparison. If the highest priority that is left out
// is T, an execution of time t stands for max(1, T/t), and sums with that weight have no bias.
const (
	historyMinutes, samplesAMinute = 60, 32
	// clusterSamplesAMinute bounds a reading of many nodes. The first few of a priority sample are one too.
	clusterSamplesAMinute = 512
)

// A Sample is one execution of a statement.
type Sample struct {
	PID    int32
	Ended  int64 // in microseconds of its node's wall clock
	Took   time.Duration
	Waits  stage.Totals
	Weight time.Duration // the time of all the executions that it stands for
}

// Wire implements wire.Message.
func (s *Sample) Wire(c *wire.Codec) {
	wire.Int(c, &s.PID)
	wire.Int(c, &s.Ended)
	wire.Int(c, &s.Took)
	for cause := range s.Waits {
		wire.Int(c, &s.Waits[cause])
	}
	wire.Int(c, &s.Weight)
}

type history struct {
	origin time.Time

	// These repeat what the latest minute asks of a candidate, for a test without the mutex.
	latest atomic.Int64
	bar    atomic.Uint64 // a float

	mu      sync.Mutex
	minutes [historyMinutes]minute
}

type minute struct {
	number int64
	count  int
	best   [samplesAMinute + 1]candidate // the highest priority first; the last only sets the weights
}

type candidate struct {
	priority  float64
	statement *entry
	pid       int32
	ended     time.Time
	took      time.Duration
	waits     stage.Totals
}

func newHistory() *history { return &history{origin: time.Now()} }

func (h *history) minuteOf(t time.Time) int64 { return int64(max(t.Sub(h.origin), 0) / time.Minute) }

func (h *history) offer(statement *entry, x *Execution) {
	number, priority := h.minuteOf(x.Ended), float64(x.Took)/(1-rand.Float64())
	if number == h.latest.Load() && priority <= math.Float64frombits(h.bar.Load()) {
		return
	}
	_, waits := x.Waits.Read(x.Ended)
	h.mu.Lock()
	defer h.mu.Unlock()
	m := &h.minutes[number%historyMinutes]
	if m.number != number {
		*m = minute{number: number}
	}
	at, _ := slices.BinarySearchFunc(m.best[:m.count], priority, func(c candidate, p float64) int { return cmp.Compare(p, c.priority) })
	if at < len(m.best) {
		copy(m.best[at+1:], m.best[at:])
		m.best[at], m.count = candidate{priority, statement, x.PID, x.Ended, x.Took, waits}, min(m.count+1, len(m.best))
	}
	if number >= h.latest.Load() {
		h.bar.Store(math.Float64bits(m.best[samplesAMinute].priority))
		h.latest.Store(number)
	}
}

// read returns up to so many samples of each minute of the last hour.
func (h *history) read(now time.Time, each int) map[*entry][]Sample {
	each = min(max(each, 0), samplesAMinute)
	samples := map[*entry][]Sample{}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.minutes {
		m := &h.minutes[i]
		if m.number <= h.minuteOf(now)-historyMinutes {
			continue
		}
		threshold := time.Duration(min(m.best[each].priority, 1<<62))
		for _, c := range m.best[:min(each, m.count)] {
			samples[c.statement] = append(samples[c.statement], Sample{c.pid, wallMicros(c.ended), c.took, c.waits, max(c.took, threshold)})
		}
	}
	return samples
}

// wallMicros dates a reading of the monotonic clock by the wall clock as it is now, which may have been set since.
func wallMicros(t time.Time) int64 { return time.Now().Add(-time.Since(t)).UnixMicro() }
