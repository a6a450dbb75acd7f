package querystats

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestTheHistoryWeighsItsSamples(t *testing.T) {
	const fastEach, slowest = 2000, 1000 * time.Hour
	s := NewStore(1 << 20)
	fast, medium, slow := find(s, 1, "SELECT fast"), find(s, 2, "SELECT medium"), find(s, 3, "SELECT slow")
	record := func(ref *Ref, minute int, took time.Duration) {
		s.Record(ref, Execution{Ended: s.history.origin.Add(time.Duration(minute) * time.Minute), Took: took}, new(Tally))
	}
	const now = historyMinutes + 9
	for minute := range now { // the first ten are too old
		for i := range fastEach {
			record(fast, minute, time.Millisecond)
			if i%100 == 0 {
				record(medium, minute, 50*time.Millisecond)
			}
		}
		record(slow, minute, slowest)
	}
	for _, each := range []int{samplesAMinute, 24} {
		samples := s.history.read(s.history.origin.Add(now*time.Minute), each)
		for ref, aMinute := range map[*Ref]time.Duration{fast: 2 * time.Second, medium: time.Second, slow: slowest} {
			var sum float64
			for _, sample := range samples[ref.entry] {
				sum += sample.Weight.Seconds()
			}
			if ratio := sum / aMinute.Seconds() / (historyMinutes - 1); math.Abs(ratio-1) > 0.3 { // over seven deviations
				t.Errorf("with %d a minute, %s has %.2f times its time", each, ref.entry.text, ratio)
			}
		}
		if kept := len(samples[fast.entry]) + len(samples[medium.entry]); kept != (each-1)*(historyMinutes-1) {
			t.Errorf("with %d a minute, %d are kept beside the slowest", each, kept)
		}
	}
}

func TestPlansAreKeptApartAndSummedOverNodes(t *testing.T) {
	all := sums{byKey: map[Key]*Summary{}, capacity: 1 << 20}
	for range 2 {
		s := NewStore(1 << 20)
		ref := find(s, 1, "SELECT")
		record := func(indexes string, at, took time.Duration, calls int) {
			for range calls {
				s.Record(ref, Execution{Ended: s.history.origin.Add(at), Took: took, Indexes: indexes}, new(Tally))
			}
		}
		for i := range maxPlans + 1 { // the last finds no place
			record(fmt.Sprint("old", i), time.Duration(i)*time.Second, time.Millisecond, 1)
		}
		record("", time.Hour, 131*time.Millisecond, 200)
		record("by_buyer", 2*time.Hour, 2*time.Millisecond, 300)
		all.add(s.readStatements(statementsRequest{Plans: true}).Statements)
		s.reset(new(Reset))
		if s.bytes != 0 {
			t.Errorf("a reset leaves %d bytes", s.bytes)
		}
	}
	s := all.sorted()[0]
	var got []string
	for _, p := range s.Plans {
		got = append(got, fmt.Sprint(p.Indexes, ":", p.Times.Count()))
	}
	if fmt.Sprint(got) != "[by_buyer:600 :400 old3:2 old2:2]" {
		t.Fatal(got)
	}
	for want, got := range map[float64]time.Duration{2: s.Percentile(0.5, s.Plans[0]), 131: s.Percentile(0.99, s.Plans...)} {
		if math.Abs(1000*got.Seconds()/want-1) > 0.19 {
			t.Errorf("got %v, want %v ms", got, want)
		}
	}
}
