package vitals

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/schema/catalog"
)

const ms = time.Millisecond

// stalled returns what a node measures in a minute, if it is stopped at the start of every period.
func stalled(random *rand.Rand, stopped, period time.Duration) Stalls {
	var m stallMeter
	var start time.Time
	var now time.Duration
	for now < time.Minute {
		due := now + probeGap(random.ExpFloat64())
		now = due + max(stopped-due%period, 0)
		m.note(probe{start.Add(due), start.Add(now)})
	}
	return m.read(start.Add(now))
}

func TestTheStalledShareIsEstimated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range [][2]time.Duration{{80 * ms, 100 * ms}, {400 * ms, time.Second}, {2 * time.Second, 5 * time.Second}, {10 * ms, 100 * ms}} {
		const trials = 100
		var mean float64
		for range trials {
			mean += stalled(random, c[0], c[1]).Share() / trials
		}
		if want := max(c[0]-minLateness, 0).Seconds() / c[1].Seconds(); math.Abs(mean-want) > 0.07 {
			t.Errorf("stopped for %v in every %v: the share is %.2f, and not %.2f", c[0], c[1], mean, want)
		}
	}
}

func TestOnlyTheCulpritAmong400NodesIsNamed(t *testing.T) {
	seed := rand.NewPCG(3, 4)
	random := rand.New(seed)
	key := shardapi.Key{Shard: 7, Index: 1}
	names := Names{Index: func(base.IndexID) string { return "t" }, Key: func(shardapi.Key) string { return "k" }}
	names.Table = func(base.IndexID) catalog.TableID { return 1 }
	stall := func(stopped, period time.Duration) func(*Answer) {
		return func(a *Answer) { a.Stalls, a.SyncP90, a.JudgedSlow = stalled(random, stopped, period), stopped, true }
	}
	for name, c := range map[string]struct {
		all, one func(*Answer)
		want     []string
	}{
		"nothing":      {},
		"a CPU quota":  {one: stall(80*ms, 100*ms), want: []string{"stalling node 7 true"}},
		"short bursts": {one: stall(400*ms, 4*time.Second), want: []string{"stalling node 7 false"}},
		"many bursts":  {one: stall(400*ms, time.Second), want: []string{"stalling node 7 true"}},
		"long bursts":  {one: stall(2*time.Second, 4*time.Second), want: []string{"stalling node 7 true"}},
		"all starved":  {all: func(a *Answer) { a.Stalls = stalled(random, 80*ms, 100*ms) }},
		"one pause":    {one: func(a *Answer) { a.Stalls = Stalls{1, 20 * time.Second, 20 * time.Second, 0} }, want: []string{"silent node 7 false"}},
		"past stalls":  {one: func(a *Answer) { a.Stalls = Stalls{9, 20 * time.Second, ms, graveSinceLast} }, want: []string{"stalling node 7 false"}},
		"no answer":    {one: func(a *Answer) { a.Report = nil }, want: []string{"silent node 7 true"}},
		"a slow disk":  {one: func(a *Answer) { a.SyncP50, a.SyncP90 = 200*ms, 300*ms }, want: []string{"slow disk 7 true"}},
		"a slow disk among noisy ones": {want: []string{"slow disk 7 true"}, all: func(a *Answer) { a.SyncP90 = 40 * ms },
			one: func(a *Answer) { a.SyncP50, a.SyncP90, a.JudgedSlow = 60*ms, 100*ms, true }},
		"a disk's bad moment": {one: func(a *Answer) { a.Syncs, a.SyncP50, a.SyncP90 = 12, 60*ms, 90*ms }, want: []string{"slow disk 7 false"}},
		"a few slow syncs":    {one: func(a *Answer) { a.SyncP90, a.JudgedSlow = 90*ms, true }, want: []string{"slow disk 7 false"}},
		"all slow disks":      {all: func(a *Answer) { a.SyncP50, a.SyncP90 = 60*ms, 90*ms }},
		"a hung disk":         {one: func(a *Answer) { a.Syncs, a.Syncing = 0, time.Minute }, want: []string{"slow disk 7 false"}},
		"a slow network":      {one: func(a *Answer) { a.JudgedSlow = true }, want: []string{"slow node 7 false"}},
		"a cut link":          {one: func(a *Answer) { a.CutLinks = []base.NodeID{9} }, want: []string{"cut link 7 true"}},
		"a hot row": {want: []string{"hot key 7 false", "hot shard 7 false"}, one: func(a *Answer) {
			a.Traffic.Read, a.Traffic.Shards[0].Reads = []shard.KeyRate{{Key: key, Rate: 23_000}}, 26_000
		}},
		"no index":     {all: func(a *Answer) { a.Traffic.Discarded = []shard.KeyRate{{Key: key, Rate: 100}} }, want: []string{"scanned table 0 false"}},
		"a small scan": {one: func(a *Answer) { a.Traffic.Discarded = []shard.KeyRate{{Key: key, Rate: 5000}} }},
	} {
		seed.Seed(3, 4) // the cases come in any order
		var survey Survey
		for id := range 400 {
			rates := shard.Rates{Shard: base.ShardID(id + 1), Reads: 2000 + random.IntN(2000), Writes: 500 + random.IntN(500)}
			a := Answer{base.NodeID(id + 1), &Report{Syncs: 1000, SyncP50: ms, SyncP90: time.Duration(1+random.IntN(15)) * ms, Traffic: shard.Traffic{Shards: []shard.Rates{rates}}}}
			if c.all != nil {
				c.all(&a)
			}
			if c.one != nil && a.Node == 7 {
				c.one(&a)
			}
			survey = append(survey, a)
		}
		var got []string
		for _, f := range survey.Findings(names) {
			got = append(got, fmt.Sprintf("%s %d %v", f.Kind, f.Node, f.Degrades))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
