package torture

import (
	"fmt"
	"slices"

	"ledgerline/internal/torture/client"
	"ledgerline/internal/torture/operator"
)

// spareNodes may join a fleet during a run.
const spareNodes = 5

// castingVote is what a crowd is there to reach.
const castingVote = "casting-vote"

// A Variant changes what a run does. Any may be combined.
type Variant struct {
	Name    string // of its flag, and in a plan
	Meaning string
	On      *bool
	wants   []string // what it is there to reach
}

// Variants returns the switches of a Config.
func (c *Config) Variants() []Variant {
	return []Variant{
		{"light", "no large commits and no TRUNCATE, and so no lulls between builds", &c.Light, nil},
		{"skew", "a further table, so large and uneven that its indexes divide common values among shards", &c.Skew, []string{client.DividedValue}},
		{"crowd", "now and then all writers rush at one row, and even one waiter makes a convoy", &c.Crowd, []string{castingVote}},
		{"moves", "drain nodes and undo it all the while, and replace those that are down for seconds", &c.Moves, []string{mapEdit}},
		{"fleet", "that, and nodes that join, are removed, stay away, are lost for good or lend leads", &c.Fleet, []string{mapEdit, operator.Joined}},
		{"rolling", "before the faults, restart the nodes in turn, and allow no error on the others", &c.Rolling, []string{operator.Restarted}},
	}
}

func (c *Config) variantNames() (names []string) {
	for _, v := range c.Variants() {
		if *v.On {
			names = append(names, v.Name)
		}
	}
	return names
}

func (c *Config) adoptVariants(names []string) error {
	variants := c.Variants()
	for _, name := range names {
		i := slices.IndexFunc(variants, func(v Variant) bool { return v.Name == name })
		if i < 0 {
			return fmt.Errorf("there is no variant %q", name)
		}
		*variants[i].On = true
	}
	return nil
}

func (c *Config) wanted() (wants []string) {
	for _, v := range c.Variants() {
		if *v.On {
			wants = append(wants, v.wants...)
		}
	}
	return wants
}

func (c *Config) spares() int {
	if c.Fleet {
		return spareNodes
	}
	return 0
}
