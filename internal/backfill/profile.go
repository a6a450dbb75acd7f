package backfill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// A spent says where one task's time went.
type spent struct {
	Took     time.Duration
	Flushing time.Duration // of that, until its replica had all in its files
	Pulling  time.Duration // waiting for other nodes' entries
	Copying  time.Duration // until the replicas had ingested its files
	Resting  time.Duration // to keep to the pace
}

func (s *spent) Wire(c *wire.Codec) {
	for _, d := range []*time.Duration{&s.Took, &s.Flushing, &s.Pulling, &s.Copying, &s.Resting} {
		wire.Int(c, d)
	}
}

func (s spent) String() string {
	return fmt.Sprintf("%.2fs: flush %.2f, pull %.2f, copy %.2f, pace %.2f",
		s.Took.Seconds(), s.Flushing.Seconds(), s.Pulling.Seconds(), s.Copying.Seconds(), s.Resting.Seconds())
}

// addSince is to be deferred, with the time at which a wait begins.
func addSince(total *time.Duration, began time.Time) { *total += time.Since(began) }

// A timing is how long a phase took, and its typical and its slowest task.
type timing struct {
	step            step
	took            time.Duration
	median, slowest spent
	slowestShard    store.ShardID
	slowestNode     transport.NodeID
}

func newTiming(step step, took time.Duration, shards []store.ShardID, outcomes []outcome) timing {
	t := timing{step: step, took: took}
	if len(outcomes) > 0 {
		sorted := slices.SortedFunc(slices.Values(outcomes), func(a, b outcome) int { return cmp.Compare(a.Spent.Took, b.Spent.Took) })
		slowest := sorted[len(sorted)-1]
		t.median, t.slowest = sorted[len(sorted)/2].Spent, slowest.Spent
		t.slowestShard, t.slowestNode = shards[slices.Index(outcomes, slowest)], slowest.node
	}
	return t
}

// profile says in one line where the job's time went, and what it cost the nodes.
func (o *owner) profile() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	var parts []string
	for _, t := range o.timings {
		parts = append(parts, fmt.Sprintf("%s %.2fs (median task %s; slowest, shard %d on node %d, %s)",
			t.step, t.took.Seconds(), t.median, t.slowestShard, t.slowestNode, t.slowest))
	}
	var sum tally
	var most time.Duration
	for _, t := range o.tallies {
		sum.add(t)
		most = max(most, t.Worked)
	}
	return strings.Join(append(parts, fmt.Sprintf("%d nodes worked %.2fs (one %.2fs), pulled %s in %d calls, copied %s, answered %d polls",
		len(o.tallies), sum.Worked.Seconds(), most.Seconds(),
		humanize.Bytes(uint64(sum.PulledBytes)), sum.Pulls, humanize.Bytes(uint64(sum.CopiedBytes)), sum.Polls)), "; ")
}
