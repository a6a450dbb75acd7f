//go:build simulation

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/tools/torture"
	"ledgerline/internal/tools/torture/history"
	"ledgerline/internal/tools/torture/nemesis"
)

const (
	faultyTime = 100 * time.Second
	// failoverBound is the promise of docs/OPERATIONS.md.
	failoverBound = 2 * time.Second
	// turns is the time for the goroutines' turns in one attempt of a write. Each takes up to 2 µs.
	turns = time.Millisecond
)

// harmlessSwitches make a node take paths that only a large cluster, a large table or an
// old format would.
var harmlessSwitches = []string{"change.no-side-log", "relay.always", "spool.spill", "store.flush-ingests", "store.flush-scans", "shard.small-validations"}

// seedsWithoutKeys are in seeds.txt for bugs that they found before there were foreign keys, so they keep the traffic that they had.
var seedsWithoutKeys = []uint64{7, 11, 1515, 5575, 12527, 31071, 32415, 34039}

// seedsWithoutTableLocks are the same for table locks.
var seedsWithoutTableLocks = []uint64{7, 4017, 12527, 80132}

// firstInvertedSeed is above those of seeds.txt, and below those that CI takes from the time.
const firstInvertedSeed = 1_799_000_000_000

// firstSeveredSeed is likewise above those of seeds.txt, and below CI's fresh ones.
const firstSeveredSeed = 1_800_000_000_000

// A design is all that a seed decides before its run begins.
type design struct {
	hardware
	torture.Config
	upgrade bool // the cluster begins at the previous format version, and is upgraded just before the faults
}

type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

func drawDesign(seed uint64) design {
	d := dice{rand.New(rand.NewPCG(seed, 1<<36))}
	h := hardware{
		delay:         pick(d, 100*time.Microsecond, 400*time.Microsecond, 400*time.Microsecond, 2*time.Millisecond),
		sync:          pick(d, 100*time.Microsecond, time.Millisecond, time.Millisecond, 5*time.Millisecond),
		socketBytes:   pick(d, 64<<10, 4<<20),
		powerCutShare: pick(d, 0.5, 1),
		preemptOneIn:  pick[uint32](d, 0, 20, 100),
	}
	c := torture.Config{
		Seed: seed, Duration: faultyTime, Light: true,
		Nodes:     pick(d, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 5, 5, 5, 5, 5, 6, 7, 9, 12),
		Shards:    pick(d, 1, 2, 3, 3, 4, 4, 6, 8),
		Lease:     pick(d, time.Second, time.Second, time.Second, 2*time.Second, 2*time.Second, 2*time.Second, 3*time.Second, 10*time.Second),
		Retention: pick(d, 2*time.Second, 2*time.Second, 10*time.Second),
		Rate:      pick(d, 10, 10, 20, 20, 60),
		HotRow:    d.oneIn(12),
		Rolling:   d.oneIn(12),
		Faults:    drawFaultKinds(d),
	}
	c.Fleet = c.Nodes <= 7 && d.oneIn(10) // five more may join
	c.Moves = c.Nodes > 3 && !d.oneIn(3)
	for _, name := range harmlessSwitches {
		if d.oneIn(4) {
			c.Switches = append(c.Switches, name)
		}
	}
	c.Simulation = &torture.Simulation{
		FirstPort: firstPort,
		Failovers: pick(d, 0, 0, 0, 0, 1), Experiments: d.oneIn(40),
		Slowdown: pick(d, 4, 16, 16, 32, 32), FaultGap: pick(d, 200*time.Millisecond, 400*time.Millisecond, 800*time.Millisecond),
		LongOneIn: pick(d, 0, 0, 5, 15),
	}
	c.Simulation.SkipCalm = c.Rate < 60 // it waits for a number of writes
	if seed%9 == 0 {                    // which leaves those of seeds.txt as they were
		drawTurnover(d, &c)
	}
	c.Ranged = seed%11 == 4 || seed%11 == 6 // a build with assertions cuts windows on few shards too
	c.Migrations = seed%4 == 0              // as above
	c.Splits = seed%8 == 0 || seed%8 == 2
	if c.Splits && d.oneIn(2) {
		c.Switches = append(c.Switches, "split.small-pages")
	}
	if c.Splits && !d.oneIn(4) {
		c.Switches = append(c.Switches, "split.late-seal")
	}
	keys := seed%4 == 3 && !slices.Contains(seedsWithoutKeys, seed)
	c.ForeignKeys = keys || c.Splits && seed%3 == 1
	if keys && seed%8 == 7 || c.Splits && seed%9 == 1 { // The commit's own checks otherwise matter only when a leader has lost its locks.
		c.Switches = append(c.Switches, "table.no-key-locks")
	}
	c.TableLocks = seed%5 == 2 && !slices.Contains(seedsWithoutTableLocks, seed)
	if seed%7 < 2 { // with no draw, which leaves the rest of each seed's design as it was
		c.Switches = append(c.Switches, "table.never-plain")
	}
	c.Inverted = seed >= firstInvertedSeed && seed%3 != 0
	c.Waits = seed >= firstSeveredSeed && seed%3 == 1
	drawn := design{hardware: h, Config: c}
	if seed%10 == 6 || seed%10 == 8 { // which leaves those of seeds.txt as they were
		drawn.add([]string{nemesis.Freeze})
	}
	if seed >= firstSeveredSeed && seed%3 == 2 {
		drawn.add([]string{nemesis.SeverLink})
	}
	return drawn
}

// add gives a design further variants and kinds of fault. A name that is neither is refused when the faults are drawn.
func (d *design) add(names []string) {
	variants := d.Variants()
	for _, name := range names {
		if i := slices.IndexFunc(variants, func(v torture.Variant) bool { return v.Name == name }); i >= 0 {
			*variants[i].On = true
		} else if name == "upgrade" {
			d.upgrade = true
		} else if name == "long-lead" { // which delays commits by more than the calm part allows
			d.Switches, d.Simulation.SkipCalm = append(d.Switches, "clock.long-lead"), true
		} else if !slices.Contains(d.Faults, name) {
			d.Faults = append(d.Faults, name)
		}
	}
	if slices.Contains(names, nemesis.Freeze) {
		d.upgrade = d.upgrade || d.Seed%7 < 2 && d.Nodes <= 7 && !d.Fleet && !d.Grown && !d.Migrations && !d.ForeignKeys && !d.Splits
		if d.Seed%3 == 1 {
			d.Switches = append(d.Switches, "clock.relays")
		}
		if d.Seed%6 == 1 {
			d.Switches = append(d.Switches, "clock.two-relays")
		}
	}
	if d.upgrade { // so that the first faults meet the switch to the time quorum
		d.Inverted, d.Bulk = false, false // the earlier version would refuse them
		d.Rolling, d.Simulation.SkipCalm, d.Simulation.Failovers = true, true, 0
	}
	if d.Grown { // which excludes those
		d.Fleet, d.Simulation.Turnover = false, false
	}
}

// drawTurnover makes the run one in which a small cluster has its nodes replaced, under bursts of three
// faults: one that leaves a node behind, one that makes a node forget, and one that does the former or
// takes a node down. It leaves out the other parts of a run, to make up for the time that joins take.
func drawTurnover(d dice, c *torture.Config) {
	down, behind, forget := faultFamilies[0], faultFamilies[1], faultFamilies[2]
	c.Faults = []string{pick(d, behind...), pick(d, pick(d, behind, behind, down)...), pick(d, "old-disk", pick(d, forget...))}
	c.Nodes, c.Shards, c.Rate = pick(d, 4, 4, 5), pick(d, 3, 4, 6), min(c.Rate, 20)
	c.Fleet, c.Moves, c.Rolling, c.HotRow = true, false, false, false
	s := c.Simulation
	s.Turnover, s.SkipCalm, s.Failovers, s.Experiments, s.Slowdown = true, true, 0, false, 32
}

// faultFamilies are the kinds of fault that take a node down, that leave it behind, and that make it forget.
var faultFamilies = [][]string{
	{"kill", "kill-at", "kill-at-any", "kill-all", "pause"},
	{"partition", "cut-peers", "isolate", "frozen-replicas", "hung-disk"},
	{"old-disk", "empty-disk", "corrupt-file"},
}

// drawFaultKinds leaves a seed with all kinds of fault, half of them, a few, or one of each family.
// A race that needs one kind three times in a row is rare in a mix of them all.
func drawFaultKinds(d dice) (kinds []string) {
	if d.oneIn(5) {
		for _, family := range faultFamilies {
			kinds = append(kinds, pick(d, family...))
		}
		return kinds
	}
	kinds = nemesis.Kinds()
	d.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	return slices.Clip(kinds[:pick(d, 4, 8, len(kinds)/2, len(kinds))])
}

// bounds returns the longest waits that the hardware explains.
//
// A write takes six round trips one after another: the client's, the row's lock, the lock on a unique
// value, the prepare, its replication, and the commit wait. It waits for one fsync that is under way
// and for its own. If its schema lease has just become stale, it does all that once more. That is the
// only delay that an index change may cause, so there is no term for one.
//
// A gateway without a replica of one of the shards then stores its receipt (replica.Witness). That takes
// two more fsyncs in the same way, but only once, and only a write that ends with such a sync is granted them.
// On three nodes, every gateway has every replica.
func (d design) bounds() history.Bounds {
	write := 2 * (12*d.delay + 2*d.sync + turns)
	bounds := history.Bounds{Write: write, WriteWithReceipt: write, Failover: failoverBound}
	if d.Nodes > 3 || d.Fleet {
		bounds.WriteWithReceipt += 2 * d.sync
	}
	return bounds
}

func (d design) String() string {
	words := []string{fmt.Sprintf("%d nodes, %d shards, lease %v, network %v, fsync %v", d.Nodes, d.Shards, d.Lease, d.delay, d.sync)}
	for _, v := range d.Variants() {
		if *v.On && v.Name != "light" {
			words = append(words, v.Name)
		}
	}
	if d.Simulation.Turnover {
		words = append(words, "turnover")
	}
	if d.upgrade {
		words = append(words, "upgrade")
	}
	if slices.Contains(d.Faults, nemesis.Freeze) {
		words = append(words, "freezes")
	}
	if len(d.Faults) <= 4 {
		words = append(words, "only "+strings.Join(d.Faults, " "))
	}
	return strings.Join(words, ", ")
}
