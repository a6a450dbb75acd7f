package exec

import (
	"ledgerline/internal/sql/plan"
	"ledgerline/internal/table"
)

// A scan has overrun its estimate if it costs overrunFactor times as much, and overrunCost more.
const overrunFactor, overrunCost = 2, 200

// A tally adds up the runs of a scan that may have overrun. A probe runs many times, and for many keys at once.
type tally struct{ spent, runs, keys float64 }

// charge counts the work since an earlier moment as the scan's. A scan that runs once needs no tally unless it overruns.
func (s *scanner) charge(since float64) {
	cost := s.x.work() - since
	s.spent += cost
	if s.tally == nil && (s.x.probeKeys > 0 || s.spent > overrunFactor*s.node.Expected+overrunCost) {
		s.startTally(s.spent - cost)
	}
	if s.tally != nil {
		s.tally.spent += cost
	}
}

func (s *scanner) startTally(spent float64) {
	shared := s.x.share()
	if shared.tallies == nil {
		shared.tallies = map[*plan.Scan]*tally{}
	}
	if shared.tallies[s.node] == nil {
		shared.tallies[s.node] = new(tally)
	}
	s.tally = shared.tallies[s.node]
	keys := 1
	if s.node.ID.Probe {
		keys = max(s.x.probeKeys, 1)
	}
	*s.tally = tally{s.tally.spent + spent, s.tally.runs + 1, s.tally.keys + float64(keys)}
}

// Overruns returns the paths that have so far cost far more than the plan expected, with what each costs for one run and key.
func (x *Execution) Overruns() (observed map[plan.PathID]float64) {
	if x.shared == nil {
		return nil
	}
	for scan, t := range x.shared.tallies {
		if expected := t.runs*table.CallCost + t.keys*(scan.Expected-table.CallCost); t.spent > overrunFactor*expected+overrunCost {
			if observed == nil {
				observed = map[plan.PathID]float64{}
			}
			observed[scan.ID] = table.CallCost + (t.spent-t.runs*table.CallCost)/t.keys
		}
	}
	return observed
}
