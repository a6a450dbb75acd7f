package report

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Latencies are kept in microseconds, to two digits, up to a minute.
const (
	longestLatency    = time.Minute
	significantDigits = 2
)

// A Histogram counts latencies. One from another process stays packed, and can
// only be added to another: hundreds of clients send two for every second, and
// unpacked each is 20 KB.
type Histogram struct {
	counts *hdrhistogram.Histogram
	packed []byte // pairs of a step in latency and a count
}

func newHistogram() Histogram {
	return Histogram{counts: hdrhistogram.New(1, longestLatency.Microseconds(), significantDigits)}
}

// GobEncode lets a histogram pass between processes.
func (h Histogram) GobEncode() ([]byte, error) { return h.pack(), nil }

// GobDecode is the inverse of GobEncode.
func (h *Histogram) GobDecode(data []byte) error {
	h.packed = slices.Clone(data)
	return nil
}

func (h Histogram) pack() (packed []byte) {
	if h.counts == nil {
		return h.packed
	}
	var last int64
	for _, bar := range h.counts.Distribution() {
		if bar.Count > 0 {
			packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(bar.From-last)), uint64(bar.Count))
			last = bar.From
		}
	}
	return packed
}

func (h Histogram) add(other Histogram) {
	packed := other.pack()
	next := func() int64 {
		value, n := binary.Uvarint(packed)
		if n <= 0 {
			n = len(packed)
		}
		packed = packed[n:]
		return int64(value)
	}
	for latency := int64(0); len(packed) > 0; {
		latency += next()
		_ = h.counts.RecordValues(latency, next()) // It was in range where it was counted.
	}
}

func (h Histogram) milliseconds(percentile float64) float64 {
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}
