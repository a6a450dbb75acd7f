package report

import (
	"strings"
	"testing"
	"time"
)

func TestAFleetNamesItsBusiestMachine(t *testing.T) {
	machine := func(address string, busy float64) Machine {
		return Machine{Address: address, Measures: map[string]float64{Cores: 2, BusyCores: busy, ServerCores: 0.5, MessagesPerSec: 1000}}
	}
	withoutClient := Machine{Address: "d", Measures: map[string]float64{ServerCores: 0.5, MessagesPerSec: 1000}}
	f := NewFleet([]Machine{machine("a", 1), machine("b", 1.9), machine("c", 0.7), withoutClient}, 2000)
	if busy := f.Spreads[BusyCores]; busy != (Spread{0.7, 1, 1.2, 1.9, "b"}) || f.Busiest[0].Address != "b" ||
		f.RequestsPerCore != 250 || f.MessagesPerRequest != 2 || f.ServerMicros != 1000 {
		t.Errorf("got %+v", f)
	}
}

func TestWhatOverloadsAStage(t *testing.T) {
	for want, change := range map[string]func(*Phase){
		"":              func(p *Phase) { p.Failed = 1 },
		"500 requests":  func(p *Phase) { p.Failed = 500 },
		"still waiting": func(p *Phase) { p.Unsent = 1 },
		"p99 was":       func(p *Phase) { p.Writes.P99 = 101 },
		"p99.9 was":     func(p *Phase) { p.Reads.P999 = 1001 },
		"only 90,000":   func(p *Phase) { p.Rate = 90_000 },
	} {
		p := Phase{Seconds: 5, Offered: 100_000, Rate: 100_000}
		change(&p)
		if got := p.Overload(100 * time.Millisecond); !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
