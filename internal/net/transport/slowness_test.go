package transport

import (
	"slices"
	"testing"
	"time"
)

func TestASilenceIsJudgedByThoseThatEnded(t *testing.T) {
	var s silence
	ticksUntilSuspected := func() int {
		s := s
		for !s.isSuspicious(0) {
			s.ticks++
		}
		return s.ticks
	}
	for _, step := range []struct{ silent, heard, want int }{
		{1, 5, minSuspectTicks}, // a ping and its answer
		{2, 5, 4},
		{1, 5, 4},
		{4, forgetTicks, 6},
		{0, 5, minSuspectTicks},
	} {
		s.ticks = step.silent
		for range step.heard {
			s.end()
		}
		if got := ticksUntilSuspected(); got != step.want {
			t.Errorf("after %+v a peer is suspected in %d ticks", step, got)
		}
	}
}

func TestOnlyAnOutlierIsJudgedSlow(t *testing.T) {
	const ms, fast, slow = time.Millisecond, verdictFast, verdictSlow
	for _, c := range []struct {
		delays []delay
		want   []uint8
	}{
		{[]delay{{lasting: 2 * ms, tail: 4 * ms}, {lasting: 50 * ms, tail: 60 * ms}, {lasting: 6 * ms, tail: 12 * ms}}, []uint8{fast, slow, fast}},
		{[]delay{{lasting: 80 * ms, tail: 120 * ms}, {lasting: 200 * ms, tail: 300 * ms}}, []uint8{fast, fast}}, // all are overloaded
		{[]delay{{lasting: 3 * ms, tail: 30 * ms}, {lasting: 50 * ms, tail: 60 * ms}}, []uint8{fast, fast}},     // all are noisy
		{[]delay{{}, {lasting: 200 * ms, tail: 200 * ms}}, []uint8{fast, fast}},
	} {
		if got := judge(c.delays); !slices.Equal(got, c.want) {
			t.Errorf("the verdicts on %v are %v", c.delays, got)
		}
	}
}

func TestOnlyADelayInEveryPeriodIsLasting(t *testing.T) {
	var m delayMeter
	for range periods*periodTicks + 5 {
		m.add(time.Millisecond)
	}
	for period := 1; period <= periods; period++ {
		for range periodTicks / 2 {
			m.add(time.Millisecond)
			m.add(time.Second)
		}
		if d := m.delay(); (d.lasting == time.Second) != (period == periods) || d.tail != time.Second {
			t.Errorf("after %d slow periods the delay is %+v", period, d)
		}
	}
}

func TestANodeIsSlowOnlyIfMostPeersSaySo(t *testing.T) {
	var s standing
	now := time.Now()
	s.note(1, true, now)
	s.note(2, false, now)
	s.note(3, false, now)
	s.note(4, false, now)
	s.note(2, true, now)
	if s.isSlow(now) {
		t.Fatal("two peers of four are enough")
	}
	now = now.Add(2 * verdictLifetime)
	s.note(1, true, now)
	if s.isSlow(now) {
		t.Fatal("one peer is enough")
	}
	for _, step := range []struct{ pause, probation time.Duration }{
		{0, minProbation}, {time.Second, 2 * minProbation}, {time.Second, 4 * minProbation}, {maxProbation, minProbation},
	} {
		now = now.Add(step.pause)
		s.note(1, true, now)
		s.note(2, true, now)
		now = now.Add(step.probation)
		if !s.isSlow(now.Add(-1)) || s.isSlow(now) {
			t.Fatalf("the probation is %v, not %v", s.probation, step.probation)
		}
	}
}

// The log reports a write that has yet to begin as having taken a negative time.
func TestOnlyAPositiveDiskDelayLengthensARoundTrip(t *testing.T) {
	in := &inbound{t: &Transport{}, link: &link{peer: 2}}
	for diskDelay, want := range map[time.Duration]uint64{300: 700, -300: 1000} {
		in.t.Compare(nil, diskDelay)
		if got := in.echo(header{kind: kindPing, method: verdictFast, number: 1000}); got != want {
			t.Errorf("with a disk delay of %d the pong carries %d", diskDelay, got)
		}
	}
}

func TestAPeerThatStallsInBurstsIsSlow(t *testing.T) {
	// delayOf has so many bursts of round trips, a second apart, after a calm time.
	delayOf := func(bursts int, milliseconds ...time.Duration) delay {
		var m delayMeter
		for range periods * periodTicks {
			m.add(time.Millisecond)
		}
		for range bursts {
			for _, roundTrip := range append(milliseconds, make([]time.Duration, 10-len(milliseconds))...) {
				m.add((1 + roundTrip) * time.Millisecond)
			}
		}
		return m.delay()
	}
	for name, c := range map[string]struct {
		peer, others delay
		want         uint8
	}{
		"three stalls":               {delayOf(3, 150, 50), delayOf(9, 20), verdictSlow},
		"two stalls":                 {delayOf(2, 150, 50), delayOf(0), verdictFast},
		"one long stall":             {delayOf(1, 500, 400, 300, 200, 100), delayOf(0), verdictFast},
		"one long write to its disk": {delayOf(1, 100, 200, 300, 400), delayOf(0), verdictFast},
		"a machine that is as busy":  {delayOf(9, 150, 50), delayOf(1, 100), verdictFast},
	} {
		if got := judge([]delay{c.peer, c.others, c.others}); !slices.Equal(got, []uint8{c.want, verdictFast, verdictFast}) {
			t.Errorf("%s: the verdicts are %v", name, got)
		}
	}
}
