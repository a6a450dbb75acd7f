package report

import (
	"fmt"
	"slices"
	"time"
)

// What "unharmed" means. bench/README.md has it in words.
const (
	heldShare = 0.98 // of the offered rate; the rest allows for requests at a phase's boundaries

	// DefaultCeiling bounds p99 in every phase, on one machine.
	DefaultCeiling = 20 * time.Millisecond
)

var judgedPhases = []string{Before, During, Settle, After, Drop, Free}

// A rise says how far a phase's p99 may be above that of an earlier one: by the factor or by the margin, whichever is more.
type rise struct {
	above                string
	factor, marginMillis float64
}

// A drop is compared with the time just before it, which has the new index too. That time
// has a limit of its own, or a build could hide its harm by leaving work for later.
var allowedRises = map[string]rise{
	During: {Before, 1.25, 2},
	After:  {Before, 1.5, 3},
	Drop:   {After, 1.25, 2},
	Free:   {After, 1.25, 2},
}

// A kind is reads or writes, which are judged apart.
type kind struct {
	name string
	of   func(*Phase) *Latency
}

var kinds = []kind{
	{"reads", func(p *Phase) *Latency { return &p.Reads }},
	{"writes", func(p *Phase) *Latency { return &p.Writes }},
}

// limit returns the highest p99 that one of some phases may have.
func (k kind) limit(phases []Phase, name string, ceiling float64) float64 {
	allowed := allowedRises[name]
	earlier := findPhase(phases, allowed.above)
	if earlier == nil {
		return ceiling
	}
	p99 := k.of(earlier).P99
	return min(ceiling, max(p99*allowed.factor, p99+allowed.marginMillis))
}

// exceeds returns the harm, if there is such a phase and its p99 is above a limit.
func (k kind) exceeds(p *Phase, limit float64) []string {
	if p == nil || k.of(p).P99 <= limit {
		return nil
	}
	return []string{fmt.Sprintf("%s: p99 of %s was %.1f ms, above the limit of %.1f ms", p.Name, k.name, k.of(p).P99, limit)}
}

// undelivered returns the harms that no latency makes up for.
func (r *Run) undelivered() (harms []string) {
	for _, p := range r.Phases {
		if !slices.Contains(judgedPhases, p.Name) {
			continue
		}
		if p.Failed > 0 {
			harms = append(harms, fmt.Sprintf("%s: %d requests failed", p.Name, p.Failed))
		}
		// Each client process may lose one request at the boundary of a phase.
		if p.Unsent > 0 || p.Rate+float64(r.Processes)/p.Seconds < heldShare*r.Rate {
			harms = append(harms, fmt.Sprintf("%s: %.0f requests a second were answered, of %.0f offered", p.Name, p.Rate, r.Rate))
		}
	}
	return harms
}

// harms judges a run by its own requests alone. That is only a hint: see JudgeSeries.
func (r *Run) harms() []string {
	harms := r.undelivered()
	for _, name := range judgedPhases {
		for _, k := range kinds {
			harms = append(harms, k.exceeds(r.Phase(name), k.limit(r.Phases, name, r.CeilingMillis))...)
		}
	}
	return harms
}
