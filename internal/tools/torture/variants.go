package torture

import (
	"fmt"
	"slices"

	"ledgerline/internal/tools/torture/client"
	"ledgerline/internal/tools/torture/operator"
)

// spareNodes may join a fleet during a run.
const spareNodes = 5

// dependentCommit is the event that the hot-row variant must reach: an attempt that is logged on
// top of one that is still undecided.
const dependentCommit = "dependent-commit"

// A Variant changes what a run does. Any may be combined.
type Variant struct {
	Name    string // of its flag, and in a plan
	Meaning string
	On      *bool
	wants   []string // the events that a run with it must reach
}

// Variants returns the variants, each with a pointer to its field of c.
func (c *Config) Variants() []Variant {
	return []Variant{
		{"light", "no large commits and no TRUNCATE, and so no pauses between builds", &c.Light, nil},
		{"skew", "a further table, so large and uneven that its indexes divide common values among shards", &c.Skew, []string{client.DividedValue}},
		{"hot-row", "all writers write one row in periodic bursts, so that their commits depend on each other", &c.HotRow, []string{dependentCommit}},
		{"more-sql", "also joins, REINDEX of three indexes at once, and blocks whose updates have no RETURNING", &c.MoreSQL, []string{client.Reindexed, client.JoinAudit, client.UnseenUpdate}},
		{"migrations", "also ALTER TABLE of every kind under writes, and transactions with both DDL and rows", &c.Migrations, []string{client.Altered, client.Migrated, client.Staged}},
		{"foreign-keys", "also tables with foreign keys, keys that are added under traffic, and advisory locks", &c.ForeignKeys, []string{client.ChildRefused, client.OrphanAudit}},
		{"locks", "also row locks as mutexes, and statements of many shapes that lock or write several rows, or change their keys", &c.Locks, []string{client.NumberDrawn, client.MutexHeld}},
		{"table-locks", "also LOCK TABLE, and blocks with DDL that move or copy the rows of a table under writes", &c.TableLocks, []string{client.TableLocked, client.MixedBlock}},
		{"waits", "also lone writes that wait for a lock whose holder rolls back", &c.Waits, []string{client.WaitJudged}},
		{"ranged", "primary keys and indexes are routed by range, and audits read their first and last entries", &c.Ranged, []string{client.RangedAudit}},
		{"inverted", "about half of the indexes are inverted, on arrays, JSON, trigrams and lexemes", &c.Inverted, []string{client.InvertedAudit}},
		{"bulk", "also a table that is filled with rows that spill, and then changed by a bulk job", &c.Bulk, []string{client.Refilled, client.BulkDone}},
		{"moves", "keep draining and undraining nodes, and replace those that are down for seconds", &c.Moves, []string{mapEdit}},
		{"fleet", "as --moves, and nodes also join, are removed, stay away, are lost for good or transfer leadership for load", &c.Fleet, []string{mapEdit, operator.Joined}},
		{"grown", "the cluster grows from one node or two; an old disk may be from any stage of that, and after a kill of all the nodes start in any order", &c.Grown, []string{operator.Grown}},
		{"rolling", "before the faults, restart the nodes in turn, and allow no error on the others", &c.Rolling, []string{operator.Restarted}},
		{"splits", "keep splitting shards, and aim faults at the steps of a split; the first split comes before the faults, and allows no error", &c.Splits, []string{operator.SplitDone}},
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
