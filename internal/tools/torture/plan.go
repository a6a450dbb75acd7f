package torture

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"ledgerline/internal/tools/torture/nemesis"
)

// PlanFile is the name of the plan in a run's directory.
const PlanFile = "plan"

// A Plan is the cluster's shape and the fault schedule that a seed produced in one run. What a
// seed produces changes when the kinds of fault or their weights change. A plan does not, so a
// failing run is saved as a plan.
type Plan struct {
	Seed     uint64 // of the traffic
	Nodes    int
	Shards   int
	Lease    time.Duration
	Volatile bool // every kill is a power cut
	Variants []string
	Schedule []nemesis.ScheduledFault
}

// planHeading is the first line of a plan, up to the names of its variants. Each further line
// is one fault.
const planHeading = "seed %d nodes %d shards %d lease %s volatile %t"

// drawShape lets the seed decide what config leaves open of the cluster. Most
// leases are short, so that many faults outlast one.
func drawShape(config Config) *Plan {
	seed := config.Seed
	nodes, shards := []int{5, 3, 5}[seed%3], []int{4, 6, 8, 3}[seed%4]
	if config.Moves || config.Fleet || config.Skew {
		// Moves need spare nodes, and a skewed value needs enough shards to be divided among.
		nodes, shards = []int{7, 5, 12}[seed%3], []int{12, 24}[seed%2]
	}
	if config.Ranged {
		shards = 24 // on 16 or fewer, a scan asks them all
	}
	if config.Fleet && seed%4 == 0 {
		nodes = 3 // etcd grows as they join
	}
	return &Plan{
		Seed:     seed,
		Nodes:    cmp.Or(config.Nodes, nodes),
		Shards:   cmp.Or(config.Shards, shards),
		Lease:    cmp.Or(config.Lease, time.Second*[]time.Duration{10, 2, 2, 3, 2, 2, 3}[seed%7]),
		Volatile: seed%5 != 0,
		Variants: config.variantNames(),
	}
}

// Save writes the plan as text.
func (p *Plan) Save(path string) error {
	text := fmt.Appendf(nil, planHeading, p.Seed, p.Nodes, p.Shards, p.Lease, p.Volatile)
	text = fmt.Appendln(nil, strings.Join(append([]string{string(text)}, p.Variants...), " "))
	for _, fault := range p.Schedule {
		text = fmt.Appendln(text, fault)
	}
	return os.WriteFile(path, text, 0o644)
}

// LoadPlan reads what Save wrote.
func LoadPlan(path string) (*Plan, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := new(Plan)
	var lease string
	if _, err = fmt.Sscanf(string(text), planHeading, &p.Seed, &p.Nodes, &p.Shards, &lease, &p.Volatile); err == nil {
		p.Lease, err = time.ParseDuration(lease)
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	if words, fixed := strings.Fields(lines[0]), len(strings.Fields(planHeading)); err == nil && len(words) > fixed {
		p.Variants = words[fixed:]
		err = new(Config).adoptVariants(p.Variants)
	}
	if err != nil {
		return nil, fmt.Errorf("%s:1: %w", path, err)
	}
	for i, line := range lines[1:] {
		fault, err := nemesis.ParseFault(line)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, i+2, err)
		}
		p.Schedule = append(p.Schedule, fault)
	}
	return p, nil
}
