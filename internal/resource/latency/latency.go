// Package latency keeps the last minutes of a node's latencies, second by second, for the console
// and for package vitals. Prometheus's histograms have no past, and their buckets are too wide to show
// whether a p99 has risen by half.
package latency

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Window is how far back a History goes.
	Window = 10 * time.Minute
	slots  = int64(Window / time.Second)

	// The buckets go from smallest to about a minute. Each is 19% wider than the one before.
	smallest         = 50 * time.Microsecond
	bucketsPerOctave = 4
	buckets          = 20 * bucketsPerOctave
)

// A History is a ring of histograms, one for each second. Its zero value is ready for use.
type History struct {
	mu   sync.Mutex // is held while a slot is given to a new second
	ring [slots]slot
}

type slot struct {
	second atomic.Int64
	counts [buckets]atomic.Uint32
}

// Observe records a statement that ended at a time.
func (h *History) Observe(ended time.Time, took time.Duration) {
	second := max(ended.Unix(), 0)
	s := &h.ring[second%slots]
	if s.second.Load() != second {
		h.reuse(s, second)
	}
	s.counts[bucketOf(took)].Add(1)
}

func bucketOf(took time.Duration) int {
	return min(int(bucketsPerOctave*math.Log2(float64(max(took, smallest))/float64(smallest))), buckets-1)
}

// Counts is one histogram that forgets nothing, and that several goroutines may add to.
type Counts [buckets]atomic.Uint64

// Observe records a statement.
func (c *Counts) Observe(took time.Duration) { c[bucketOf(took)].Add(1) }

// Histogram returns the counts so far.
func (c *Counts) Histogram() Histogram {
	h := Histogram{}
	for bucket := range c {
		if count := c[bucket].Load(); count > 0 {
			h[bucket] = count
		}
	}
	return h
}

func (h *History) reuse(s *slot, second int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.second.Load() != second {
		for i := range s.counts {
			s.counts[i].Store(0)
		}
		s.second.Store(second)
	}
}

// A Histogram has a count for each bucket that is not empty.
type Histogram map[int]uint64

// A Series has a histogram for each second of Unix time in which there were statements.
type Series map[int64]Histogram

// Since returns the given second and those after it.
func (h *History) Since(first int64) Series {
	series := Series{}
	for i := range h.ring {
		s := &h.ring[i]
		if second := s.second.Load(); second >= max(first, 1) {
			series[second] = Histogram{}
			for bucket := range s.counts {
				if count := s.counts[bucket].Load(); count > 0 {
					series[second][bucket] = uint64(count)
				}
			}
		}
	}
	return series
}

// Recent returns one histogram for the whole seconds of a window that ends now.
func (h *History) Recent(now time.Time, window time.Duration) Histogram {
	sum := Histogram{}
	for second, histogram := range h.Since(now.Add(-window).Unix()) {
		if second < now.Unix() {
			sum.Add(histogram)
		}
	}
	return sum
}

// Add merges another node's series into s.
func (s Series) Add(other Series) {
	for second, histogram := range other {
		if s[second] == nil {
			s[second] = Histogram{}
		}
		s[second].Add(histogram)
	}
}

// Add merges another histogram into h.
func (h Histogram) Add(other Histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// Count returns the number of statements.
func (h Histogram) Count() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// Quantile interpolates within a bucket. It returns 0 for an empty histogram.
func (h Histogram) Quantile(q float64) time.Duration {
	rank := q * float64(h.Count())
	for bucket := range buckets {
		count := float64(h[bucket])
		if count > 0 && rank <= count {
			return time.Duration(float64(smallest) * math.Exp2((float64(bucket)+rank/count)/bucketsPerOctave))
		}
		rank -= count
	}
	return 0
}
