package bulk

import (
	"testing"
	"testing/synctest"
	"time"
)

// A partialPacer gives its session a fixed percentage of a core.
type partialPacer struct {
	pacer
	percent  time.Duration
	readings int
}

func (p *partialPacer) worked(passed time.Duration) time.Duration {
	p.readings++
	return passed * p.percent / 100
}

func TestASessionReportsByItsWorkButNeverLate(t *testing.T) {
	for percent, want := range map[time.Duration]time.Duration{100: reportWork, 25: 4 * reportWork, 0: reportInterval} {
		synctest.Test(t, func(t *testing.T) {
			const step = 100 * time.Microsecond
			p := &partialPacer{percent: percent}
			s := &servedSession{server: new(server), pacer: p}
			for s.obey(new(command)); !s.isTimeToReport(); {
				time.Sleep(step)
			}
			if took := time.Since(s.reported); took != want || p.readings > int(took/step)/10 {
				t.Errorf("with %d%% of a core it reported after %v, not %v, and read its clock %d times", percent, took, want, p.readings)
			}
		})
	}
}
