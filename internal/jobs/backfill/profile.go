package backfill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/base/wire"
)

// taskTimes say where one task's time went.
type taskTimes struct {
	Took       time.Duration
	CatchingUp time.Duration // of that, waiting for the replica to reach the snapshot
	Queued     time.Duration // waiting for a slot
	Pulling    time.Duration // waiting for other nodes' entries
	Copying    time.Duration // until the replicas had ingested its files
	Throttled  time.Duration // waiting for a core, for the disk, or for its share of either
}

func (s *taskTimes) Wire(c *wire.Codec) {
	for _, d := range []*time.Duration{&s.Took, &s.CatchingUp, &s.Pulling, &s.Copying, &s.Throttled} {
		wire.Int(c, d)
	}
	if c.Since(wire.V3, s.Queued != 0) {
		wire.Int(c, &s.Queued)
	}
}

func (s taskTimes) String() string {
	return fmt.Sprintf("%.2fs: catch-up %.2f, queue %.2f, pull %.2f, copy %.2f, pace %.2f",
		s.Took.Seconds(), s.CatchingUp.Seconds(), s.Queued.Seconds(), s.Pulling.Seconds(), s.Copying.Seconds(), s.Throttled.Seconds())
}

var taskSeconds = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "ledgerline_backfill_task_seconds_total", Help: "Time of this node's tasks: all of it, and the parts spent waiting."}, []string{"task", "part"})

func (s taskTimes) export(kind taskKind) {
	parts := map[string]time.Duration{"all": s.Took, "catch-up": s.CatchingUp, "queue": s.Queued, "pull": s.Pulling, "copy": s.Copying, "pace": s.Throttled}
	for part, d := range parts {
		taskSeconds.WithLabelValues(kind.String(), part).Add(d.Seconds())
	}
}

// addSince adds the time since began to total. Defer it at the start of a wait.
func addSince(total *time.Duration, began time.Time) { *total += time.Since(began) }

// describePhase says how long a phase took, and how long its median and its slowest task did.
func describePhase(p *phase, took time.Duration, shards []base.ShardID) string {
	results := p.results
	sorted := slices.SortedFunc(slices.Values(results), func(a, b nodeResult) int { return cmp.Compare(a.Times.Took, b.Times.Took) })
	median, slowest := sorted[len(sorted)/2], sorted[len(sorted)-1]
	return fmt.Sprintf("%s %.2fs (median task %s; slowest, shard %d on node %d, %s; %d moved, %d repeated)",
		p.kind, took.Seconds(), median.Times, shards[slices.Index(results, slowest)], slowest.node, slowest.Times, p.moved, p.tries-p.moved-len(shards))
}

// profile says in one line where the job's time went, and what it cost the nodes.
func (d *dispatcher) profile() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	var sum counters
	var most time.Duration
	for _, t := range d.nodeCounters {
		sum.add(t)
		most = max(most, t.Worked)
	}
	return strings.Join(append(d.timings, fmt.Sprintf("%d nodes worked %.2fs (one %.2fs), pulled %s in %d calls, copied %s, answered %d polls",
		len(d.nodeCounters), sum.Worked.Seconds(), most.Seconds(),
		humanize.Bytes(uint64(sum.PulledBytes)), sum.Pulls, humanize.Bytes(uint64(sum.CopiedBytes)), sum.Polls)), "; ")
}
