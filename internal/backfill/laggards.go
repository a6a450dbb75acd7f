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
// Once half of a phase's tasks are done, they show how much work a node has, and
// how long one task takes a node that has no other. A node lags if, at its speed
// so far, it needs longer for the rest of that work than a rival needs to start afresh.
type laggards struct {
	known map[transport.NodeID]bool // for the rest of the job

	// Of the current phase:
	began     time.Time
	firstHalf time.Duration // how long half of the tasks took, once they are done
	tasks     int
	toHalf    int // tasks to go until then
	before    map[transport.NodeID]tally
	finishers map[transport.NodeID]bool
}

func (l *laggards) begin(now time.Time, tasks int, tallies map[transport.NodeID]tally) {
	if l.known == nil {
		l.known = make(map[transport.NodeID]bool)
	}
	l.began, l.tasks, l.toHalf = now, tasks, (tasks+1)/2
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
	elapsed := now.Sub(l.began)
	if l.toHalf > 0 || elapsed <= l.firstHalf+laggardGrace {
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
	done, usual := float64(work(node)), float64(peers[len(peers)/2])
	afresh := l.firstHalf.Seconds() / max(1, float64(l.tasks)/float64(max(1, len(tallies))))
	if elapsed.Seconds()*(usual-done) < afresh*done {
		return false
	}
	l.known[node] = true
	return true
}
