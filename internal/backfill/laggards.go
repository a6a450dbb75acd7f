package backfill

import (
	"maps"
	"slices"
	"time"

	"ledgerline/internal/transport"
)

// laggardGrace keeps a hiccup in a short phase from counting as slowness.
const laggardGrace = 2 * time.Second

// laggards tells a slow node from one with a large shard. Giving the first
// one's task to another node saves time; doing so for the second only wastes
// work. It is handed the time, and guarded by its owner's mutex.
//
// A node lags if it still has a task when the phase has lasted twice as long
// as its first half did, and has done less than half as much work as the
// median of the nodes that have finished a task.
type laggards struct {
	known map[transport.NodeID]bool // for the rest of the job

	// Of the current phase:
	began     time.Time
	firstHalf time.Duration // how long half of the tasks took, once they are done
	toHalf    int           // tasks to go until then
	before    map[transport.NodeID]tally
	finishers map[transport.NodeID]bool
}

func (l *laggards) begin(now time.Time, tasks int, tallies map[transport.NodeID]tally) {
	if l.known == nil {
		l.known = make(map[transport.NodeID]bool)
	}
	l.began, l.toHalf = now, (tasks+1)/2
	l.before, l.finishers = maps.Clone(tallies), make(map[transport.NodeID]bool)
}

func (l *laggards) finished(now time.Time, node transport.NodeID) {
	l.finishers[node] = true
	if l.toHalf--; l.toHalf == 0 {
		l.firstHalf = now.Sub(l.began)
	}
}

// excuse restarts the phase's clock, for a job that is paused.
func (l *laggards) excuse(now time.Time) { l.began = now }

// judge reports whether a node that still has a task lags.
func (l *laggards) judge(now time.Time, node transport.NodeID, tallies map[transport.NodeID]tally) bool {
	if l.toHalf > 0 || now.Sub(l.began) < 2*l.firstHalf+laggardGrace {
		return false
	}
	work := func(n transport.NodeID) int64 {
		return tallies[n].Scanned + tallies[n].Handled - l.before[n].Scanned - l.before[n].Handled
	}
	var peers []int64
	for peer := range l.finishers {
		peers = append(peers, work(peer))
	}
	slices.Sort(peers)
	if 2*work(node) > peers[len(peers)/2] {
		return false
	}
	l.known[node] = true
	return true
}
