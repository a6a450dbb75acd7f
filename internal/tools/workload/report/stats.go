package report

import "time"

// A Second holds the latencies of the requests that were due in one second.
type Second struct {
	Reads, Writes Histogram
	Missed        int64 // requests that got no right answer
}

// Stats are what clients saw in one phase. Those of many processes merge with no loss of accuracy.
type Stats struct {
	Seconds  []Second // of the requests that were answered rightly
	Unsent   int64    // requests that waited too long for a connection
	Failed   int64
	Wrong    int64
	Examples []string // the first failures and wrong answers
}

// maxExamples keeps a report readable when everything fails.
const maxExamples = 3

func (t *Stats) second(i int) *Second {
	for len(t.Seconds) <= i {
		t.Seconds = append(t.Seconds, Second{Reads: newHistogram(), Writes: newHistogram()})
	}
	return &t.Seconds[i]
}

// Record counts a right answer to a request that was due this long into the phase.
func (t *Stats) Record(due, latency time.Duration, write bool) {
	second := t.second(int(due / time.Second))
	histogram := second.Reads
	if write {
		histogram = second.Writes
	}
	_ = histogram.counts.RecordValue(min(latency, longestLatency).Microseconds()) // It is in range.
}

// Miss notes when a request was due that was unsent, failed or was wrong.
func (t *Stats) Miss(due time.Duration) { t.second(int(due/time.Second)).Missed++ }

// RecordError counts a request that failed, or was answered wrongly.
func (t *Stats) RecordError(err error, wrong bool) {
	count := &t.Failed
	if wrong {
		count = &t.Wrong
	}
	*count++
	if *count <= maxExamples {
		t.Examples = append(t.Examples, err.Error())
	}
}

// Merge adds other to t.
func (t *Stats) Merge(other *Stats) {
	for i, second := range other.Seconds {
		t.second(i).Reads.add(second.Reads)
		t.second(i).Writes.add(second.Writes)
		t.second(i).Missed += second.Missed
	}
	t.Unsent += other.Unsent
	t.Failed += other.Failed
	t.Wrong += other.Wrong
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, other.Examples...)
	}
}

// Latency sums up the reads, or the writes, of a phase. Times are in
// milliseconds, from when each request was due.
type Latency struct {
	Count       int64     `json:"count"`
	P50         float64   `json:"p50_ms"`
	P99         float64   `json:"p99_ms"`
	P999        float64   `json:"p99_9_ms"`
	Max         float64   `json:"max_ms"`
	WorstSecond float64   `json:"worst_second_p99_ms"`
	BySecond    []int64   `json:"count_by_second"`
	P50BySecond []float64 `json:"p50_ms_by_second"`
	P99BySecond []float64 `json:"p99_ms_by_second"`
	Histogram   []byte    `json:"histogram"` // packed, so that runs can be pooled
}

func (t *Stats) latency(of func(Second) Histogram) Latency {
	var l Latency
	all := newHistogram()
	for _, second := range t.Seconds {
		h := of(second)
		all.counts.Merge(h.counts)
		l.BySecond = append(l.BySecond, h.counts.TotalCount())
		l.P50BySecond = append(l.P50BySecond, h.milliseconds(50))
		l.P99BySecond = append(l.P99BySecond, h.milliseconds(99))
		l.WorstSecond = max(l.WorstSecond, h.milliseconds(99))
	}
	l.summarize(all)
	return l
}

func (l *Latency) summarize(all Histogram) {
	l.Count, l.Histogram = all.counts.TotalCount(), all.pack()
	l.P50, l.P99, l.P999, l.Max = all.milliseconds(50), all.milliseconds(99), all.milliseconds(99.9), all.milliseconds(100)
}

// poolLatencies sums up the requests of several phases, without their single seconds.
func poolLatencies(parts []Latency) (pooled Latency) {
	all := newHistogram()
	for _, part := range parts {
		all.add(Histogram{packed: part.Histogram})
		pooled.WorstSecond = max(pooled.WorstSecond, part.WorstSecond)
	}
	pooled.summarize(all)
	return pooled
}

// Reads sums up the reads.
func (t *Stats) Reads() Latency { return t.latency(func(s Second) Histogram { return s.Reads }) }

// Summarize fills in a phase's figures from the stats.
func (t *Stats) Summarize(phase *Phase) {
	phase.Reads = t.Reads()
	phase.Writes = t.latency(func(s Second) Histogram { return s.Writes })
	phase.Rate = float64(phase.Reads.Count+phase.Writes.Count) / phase.Seconds
	phase.Unsent, phase.Failed, phase.Wrong, phase.Examples = t.Unsent, t.Failed, t.Wrong, t.Examples
	for _, second := range t.Seconds {
		phase.MissedBySecond = append(phase.MissedBySecond, second.Missed)
	}
}
