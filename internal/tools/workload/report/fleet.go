package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// What is measured of a Machine. The first six are its client's, and are
// missing where none runs. Cores are averages, and memory is that at the end.
const (
	Cores           = "cores"
	BusyCores       = "busy_cores" // of the whole machine
	StolenCores     = "stolen_cores"
	MachineMB       = "machine_mb"
	ClientCores     = "client_cores"
	ClientMB        = "client_mb"
	ReadP99         = "read_p99_ms" // of its client's requests
	ServerCores     = "server_cores"
	ServerMB        = "server_mb"
	TemporaryMB     = "temporary_mb"
	MessagesPerSec  = "messages_per_s" // sent, with replies
	MegabytesPerSec = "sent_mb_per_s"
)

// busiestKept is how many machines a phase names.
const busiestKept = 5

// A Machine is what a node, and the machine under it, did in a phase.
type Machine struct {
	Address  string             `json:"address"`
	Measures map[string]float64 `json:"measures"`
	Holds    []string           `json:"holds,omitempty"` // its roles, the shards that it leads and its busy orders
}

// A Spread sums up one measure over the machines that have it.
type Spread struct {
	Min    float64 `json:"min"`
	Median float64 `json:"median"`
	Mean   float64 `json:"mean"`
	Max    float64 `json:"max"`
	MaxAt  string  `json:"max_at"`
}

// A Fleet sums up the machines, in a size that does not depend on their number.
type Fleet struct {
	Machines int                `json:"machines"`
	Spreads  map[string]Spread  `json:"spreads"`
	Busiest  []Machine          `json:"busiest"`
	Roles    []Machine          `json:"roles"`    // those that hold one
	Counters map[string]float64 `json:"counters"` // what each of the nodes' counters rose by, in all

	RequestsPerCore    float64 `json:"requests_per_core"` // busy or not
	ServerMicros       float64 `json:"server_cpu_us_per_request"`
	MachineMicros      float64 `json:"machine_cpu_us_per_request"`
	MessagesPerRequest float64 `json:"messages_per_request"`
}

// NewFleet sums up machines that answered so many requests a second.
func NewFleet(machines []Machine, rate float64) *Fleet {
	f := &Fleet{Machines: len(machines), Spreads: make(map[string]Spread)}
	having := make(map[string][]Machine)
	for _, m := range machines {
		for name, value := range m.Measures {
			m.Measures[name] = round(value)
			having[name] = append(having[name], m)
		}
	}
	for name, have := range having {
		slices.SortFunc(have, func(a, b Machine) int { return cmp.Compare(a.Measures[name], b.Measures[name]) })
		sum, last := 0.0, have[len(have)-1]
		for _, m := range have {
			sum += m.Measures[name]
		}
		f.Spreads[name] = Spread{
			have[0].Measures[name], have[len(have)/2].Measures[name], round(sum / float64(len(have))), last.Measures[name], last.Address,
		}
	}
	load := func(m Machine) float64 { return max(m.Measures[BusyCores], m.Measures[ServerCores]) }
	slices.SortFunc(machines, func(a, b Machine) int { return cmp.Compare(load(b), load(a)) })
	f.Busiest = slices.Clone(machines[:min(len(machines), busiestKept)])

	total := func(name string) float64 { return f.Spreads[name].Mean * float64(f.Machines) }
	if rate > 0 && total(Cores) > 0 {
		f.RequestsPerCore, f.MessagesPerRequest = round(rate/total(Cores)), round(total(MessagesPerSec)/rate)
		f.ServerMicros, f.MachineMicros = round(1e6*total(ServerCores)/rate), round(1e6*total(BusyCores)/rate)
	}
	return f
}

func round(value float64) float64 { return math.Round(value*1000) / 1000 }

// printFleet has a line for each phase, and lists the busiest machines of the most informative phases.
func (r *Run) printFleet(w io.Writer) {
	const row = "%-11s%12s%12s%12s%12s%12s%9s%10s%9s\n"
	var detailed []*Phase
	for i := range r.Phases {
		p := &r.Phases[i]
		if i == 0 {
			fmt.Fprintf(w, "\n"+row, "median/max", "busy cores", "stolen", "server", "client", "machine MB", "req/core", "us/req", "msg/req")
		}
		if f := p.Fleet; f != nil {
			both := func(format, name string) string {
				return fmt.Sprintf(format+"/"+format, f.Spreads[name].Median, f.Spreads[name].Max)
			}
			fmt.Fprintf(w, row, p.Name, both("%.2f", BusyCores), both("%.2f", StolenCores),
				both("%.2f", ServerCores), both("%.2f", ClientCores), both("%.0f", MachineMB),
				count(f.RequestsPerCore), count(f.MachineMicros), fmt.Sprintf("%.2f", f.MessagesPerRequest))
			if p.Name == During || p.Name == Failing || p.Name == Steady || p.Name != WarmUp && p.NotHeld == "" && p.Offered == r.Held {
				detailed = append(detailed, p)
			}
		}
	}
	if overloaded := r.LowestNotHeld(); overloaded != nil && overloaded.Fleet != nil {
		detailed = append(detailed, overloaded)
	}
	for _, p := range detailed {
		p.printMachines(w)
	}
	for _, profile := range r.JobProfiles {
		fmt.Fprintf(w, "\n%s\n", profile)
	}
	fmt.Fprintln(w)
}

// LowestNotHeld returns the stage of a ramp that bounds its peak, if any does.
func (r *Run) LowestNotHeld() (lowest *Phase) {
	for i := range r.Phases {
		if p := &r.Phases[i]; p.NotHeld != "" && p.Offered > r.Held && (lowest == nil || p.Offered <= lowest.Offered) {
			lowest = p
		}
	}
	return lowest
}

func (p *Phase) printMachines(w io.Writer) {
	slowest := p.Fleet.Spreads[ReadP99]
	fmt.Fprintf(w, "\nIn %q, the clients' p99 of reads was %s ms at the median, and %s at %s. The busiest machines:\n",
		p.Name, millis(slowest.Median), millis(slowest.Max), slowest.MaxAt)
	for _, m := range p.Fleet.Busiest {
		fmt.Fprintf(w, "  %-16s %.2f busy, %.2f server, %s messages/s, p99 %s ms; %s\n", m.Address, m.Measures[BusyCores],
			m.Measures[ServerCores], count(m.Measures[MessagesPerSec]), millis(m.Measures[ReadP99]), strings.Join(m.Holds, ", "))
	}
	if len(p.Silent) > 0 {
		fmt.Fprintf(w, "  %d nodes gave no figures, or restarted: %s\n", len(p.Silent), strings.Join(p.Silent[:min(len(p.Silent), busiestKept)], " "))
	}
	for _, name := range slices.Sorted(maps.Keys(p.Fleet.Counters)) {
		if warningCounters[name] {
			fmt.Fprintf(w, "  %s rose by %s\n", name, count(p.Fleet.Counters[name]))
		}
	}
}

// warningCounters are counters that do not rise in a healthy cluster.
var warningCounters = map[string]bool{
	"admission_refusals_total": true, "lease_failed_renewals_total": true, "replica_elections_total": true,
	"replica_leadership_changes_total": true, "replica_snapshots_installed_total": true, "txn_recoveries_total": true,
}
