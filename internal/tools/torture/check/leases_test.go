package check

import (
	"testing"
	"time"

	. "ledgerline/internal/tools/torture/history"
)

func TestALeaseEndsInTheClustersTime(t *testing.T) {
	read := func(node int, second, snapshot float64) *Transaction {
		s := span(second, second+0.1)
		return &Transaction{Span: s, Node: node, Steps: []*Step{{Span: s, Answered: true, Snapshot: int64(snapshot * 1e9)}}}
	}
	write := func(commit float64) *Transaction {
		return &Transaction{Span: span(11, 16), Node: 1, Commit: int64(commit * 1e9)}
	}
	for _, c := range []struct {
		name    string
		freezes []Span
		served  *Transaction
		late    bool
	}{
		{"no freeze", nil, read(1, 13, 11), true},
		{"freezes before and after", []Span{span(5, 9), span(12.5, 18)}, read(1, 13, 11), true},
		{"time has stood still", []Span{span(11, 13)}, read(1, 13, 11), false},
		{"time has gone on", []Span{span(11, 13)}, read(1, 13, 13), true},
		{"overlapping freezes count once", []Span{span(11, 13), span(11, 13)}, read(1, 15, 11), true},
		{"a commit within the lease", []Span{span(11, 13)}, write(11.5), false},
		{"a commit beyond it", []Span{span(11, 13)}, write(12.5), true},
	} {
		t.Run(c.name, func(t *testing.T) {
			h := &History{
				Lease: 2 * time.Second, Faults: []*Fault{{Span: span(10, 20), Kind: CutEtcd, Nodes: []int{1}}},
				Transactions: []*Transaction{read(2, 10.1, 10.1), read(2, 13, 11), c.served},
			}
			for _, frozen := range c.freezes {
				h.Faults = append(h.Faults, &Fault{Span: frozen, Kind: Freeze})
			}
			judge := &checker{History: h, counts: map[string]int{}}
			judge.checkCut(h.Faults[0])
			if late := len(judge.violations) > 0; late != c.late {
				t.Errorf("got the violations %v, want one: %v", judge.violations, c.late)
			}
		})
	}
}

func TestASkipOfTimeEndsALeaseBetweenTwoReadings(t *testing.T) {
	read := func(node int, second, snapshot float64) *Transaction {
		s := span(second, second+0.1)
		return &Transaction{Span: s, Node: node, Steps: []*Step{{Span: s, Answered: true, Snapshot: int64(snapshot * 1e9)}}}
	}
	for _, c := range []struct {
		name            string
		earlier, skip   float64
		leased, refused bool
	}{
		{"a lease and a skip", 0, 8, true, false},
		{"no lease", 0, 8, false, true},
		{"no skip", 0, 0, true, true},
		{"a short skip", 0, 2, true, true},
		{"an earlier skip", 8, 0, true, true},
	} {
		served := read(1, 11, 11+c.earlier)
		h := &History{
			Lease:         10 * time.Second,
			Transactions:  []*Transaction{read(2, 1, 1), read(2, 9, 9+c.earlier), served, read(2, 13, 13+c.earlier+c.skip)},
			LeaseReadings: []*LeaseReading{{Span: span(10, 10.1), Unleased: []int{1}}, {Span: span(12, 12.1), Unleased: []int{1}}},
		}
		if c.leased {
			h.LeaseStarts = []*LeaseStart{{Node: 1, At: span(10.5, 10.5).Call, Left: h.Lease}}
		}
		judge := &checker{History: h, counts: map[string]int{}}
		judge.checkAgainstReadings(served, served.Steps[0])
		if refused := len(judge.violations) > 0; refused != c.refused {
			t.Errorf("%s: got the violations %v", c.name, judge.violations)
		}
	}
}
