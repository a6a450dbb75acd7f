package workload

import (
	"context"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/tools/workload/report"
)

// beginTimeout is how long a phase waits for the slowest client to begin it.
const beginTimeout = time.Second

// phase sends traffic until change has ended, and for at least the given time.
// The traffic goes on until the next call, or stop.
func (c *coordinator) phase(ctx context.Context, name string, rate float64, least time.Duration, change func(context.Context) error) error {
	live := c.clients.live()
	if len(live) == 0 {
		return errNoClients
	}
	c.closePhase()
	began := time.Now()
	spec := PhaseSpec{Number: len(c.result.Phases), Rate: rate / float64(len(live)), Writes: c.Writes, Busiest: c.Busiest, ToFloor: c.toFloor}
	spec.ByBuyer = c.byBuyer && name != report.SameMix
	c.result.Phases = append(c.result.Phases, report.Phase{Name: name, Began: began, Offered: rate})
	select {
	case <-startCall[struct{}](live, "Begin", c.ClientTimeout, same(spec), nil):
	case <-time.After(beginTimeout):
	}
	c.startProfiles(ctx, name)
	if change != nil {
		if err := change(ctx); err != nil {
			return err
		}
	}
	return sleep(ctx, least-time.Since(began))
}

// closePhase notes the length of the phase under way, if any.
func (c *coordinator) closePhase() {
	if n := len(c.result.Phases); n > 0 && c.result.Phases[n-1].Seconds == 0 {
		c.result.Phases[n-1].Seconds = time.Since(c.result.Phases[n-1].Began).Seconds()
	}
}

// stop stops the traffic, and only then gathers what the clients saw, so that this disturbs no
// measurement. Queued requests may wait for a connection for the length of grace.
func (c *coordinator) stop(grace time.Duration) {
	if c.collected == len(c.result.Phases) {
		return
	}
	c.closePhase()
	call[struct{}](c.clients, "Stop", c.ClientTimeout, same(struct{}{}), nil)
	for ; c.collected < len(c.result.Phases); c.collected++ {
		g := phaseCollector{counters: make(map[string]float64), heard: make(map[string]bool)}
		call(c.clients, "Collect", longestDrain+c.ClientTimeout, same(Collection{c.collected, grace}), g.add)
		g.summarize(&c.result.Phases[c.collected], c.server.nodes)
	}
}

// A phaseCollector merges the clients' results of one phase as they come.
type phaseCollector struct {
	stats      report.Stats
	machines   []report.Machine
	roles      []report.Machine
	counters   map[string]float64
	cpuSeconds float64
	heard      map[string]bool
}

func (g *phaseCollector) add(r *remote, outcome *Outcome) {
	for i := range outcome.Stats.Examples {
		outcome.Stats.Examples[i] += ", by " + r.address
	}
	g.stats.Merge(&outcome.Stats)
	host := outcome.Host
	for _, node := range outcome.Nodes {
		if hostOf(node.Address) == hostOf(r.address) {
			maps.Copy(node.Measures, host)
			host = nil
		}
		g.machines = append(g.machines, node.Machine)
		if len(node.Holds) > 0 {
			g.roles = append(g.roles, node.Machine)
		}
		for name, rise := range node.Counters {
			g.counters[name] += rise
		}
		g.cpuSeconds += node.CPUSeconds
		g.heard[node.Address] = true
	}
	if host != nil {
		g.machines = append(g.machines, report.Machine{Address: r.address, Measures: host})
	}
}

func (g *phaseCollector) summarize(phase *report.Phase, nodes []string) {
	g.stats.Summarize(phase)
	phase.Silent = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return g.heard[node] })
	if g.cpuSeconds > 0 {
		phase.Usage = usageOf(g.counters, g.cpuSeconds)
	}
	phase.Fleet = report.NewFleet(g.machines, phase.Rate)
	phase.Fleet.Counters, phase.Fleet.Roles = g.counters, g.roles
}
