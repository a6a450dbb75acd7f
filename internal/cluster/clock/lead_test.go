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
