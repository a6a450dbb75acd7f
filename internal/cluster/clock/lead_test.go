package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAReadLeadsByWhatItsRoundFinds(t *testing.T) {
	const reads, ms = 20_000, time.Millisecond
	c, random := new(Clock), rand.New(rand.NewPCG(1, 1))
	c.lead.limit.Store(int64(4 * ms))
	for _, phase := range []struct {
		ahead  time.Duration // the most by which the registers are above Latest
		beside bool
	}{{3 * ms, true}, {100 * ms, false}, {ms, true}, {0, true}} {
		waited, repeated := 0, 0
		for range reads {
			if lead, pays := c.Lead(true); pays {
				covered := time.Duration(random.Int64N(int64(phase.ahead)+1)) <= lead
				repeated += oneIf(!covered)
				c.NoteCheck(covered)
			} else {
				waited++
			}
		}
		if repeated > reads/25 || phase.beside != (waited < reads/50) || c.lead.load() > min(phase.ahead*3/2, 5*ms) {
			t.Errorf("%+v: %d reads waited and %d were repeated, and the lead is %v", phase, waited, repeated, c.lead.load())
		}
	}
}

func TestWithSpareCoresReadsGoBesideRoundsThatHaveALongTail(t *testing.T) {
	const reads, limit = 20_000, 4 * time.Millisecond
	for _, c := range []struct {
		spare                   bool
		late                    float64 // the share of the rounds that outlast the longest lead
		waitedFrom, waitedUntil float64 // shares of the reads
		repeatedUntil           float64
	}{{false, 0.15, 0.7, 0.9, 0.04}, {true, 0.15, 0, 0.01, 0.16}, {true, 1, 0.6, 0.7, 0.34}} {
		clock, random := new(Clock), rand.New(rand.NewPCG(1, 1))
		clock.lead.limit.Store(int64(limit))
		clock.lead.spare.Store(c.spare)
		var waited, repeated float64
		for range reads {
			lead, pays := clock.Lead(true)
			if lead > limit {
				t.Fatalf("%+v: a read leads by %v", c, lead)
			}
			if !pays {
				waited += 1.0 / reads
				continue
			}
			covered := random.Float64() >= c.late
			repeated += float64(oneIf(!covered)) / reads
			clock.NoteCheck(covered)
		}
		if waited < c.waitedFrom || waited > c.waitedUntil || repeated > c.repeatedUntil {
			t.Errorf("%+v: %.2f of the reads waited, and %.2f were repeated", c, waited, repeated)
		}
	}
}
