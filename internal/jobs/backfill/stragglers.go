package backfill

import (
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
)

// stragglerGrace keeps a brief stall in a short phase from counting as slowness.
const stragglerGrace = 2 * time.Second

// A stragglerDetector tells a slow node from one that has a large shard. Starting a slow node's
// task on another node saves time, while doing so for a large shard only wastes work. The detector
// reads no clock, and its dispatcher's mutex guards it.
//
// It judges nobody until stragglerGrace after half of a phase's tasks are done, or until a try is
// overdue in the phase's tail (tail.go). Then a node is a straggler if waiting
// for it would take at least as long as redoing a task elsewhere:
//
//	(usual - done) / (done / elapsed) >= redoSeconds
//
// Here done is the rows and entries that the node has processed in this phase, and usual is the
// median of that over the nodes that have finished a task. redoSeconds estimates one task on an
// idle node: the time that the first half took, divided by the tasks per node. A node with a large
// shard but a normal speed has done about the usual amount, so it is no straggler.
type stragglerDetector struct {
	known map[base.NodeID]bool // the stragglers, which stay so for the rest of the job

	// Of the current phase:
	began     time.Time
	firstHalf time.Duration // how long half of the tasks took, once they are done
	tasks     int
	toHalf    int // tasks to go until then
	before    map[base.NodeID]counters
	finishers map[base.NodeID]bool
	usual     int64 // as of usualAt
	usualAt   time.Time
}

func (l *stragglerDetector) begin(now time.Time, tasks int, nodeCounters map[base.NodeID]counters) {
	if l.known == nil {
		l.known = make(map[base.NodeID]bool)
	}
	l.began, l.tasks, l.toHalf = now, tasks, (tasks+1)/2
	l.before, l.finishers = maps.Clone(nodeCounters), make(map[base.NodeID]bool)
}

func (l *stragglerDetector) finished(now time.Time, node base.NodeID) {
	l.finishers[node] = true
	l.toHalf--
	if l.toHalf == 0 {
		l.firstHalf = now.Sub(l.began)
	}
}

// restartClock restarts the phase's clock, for a job that is paused.
func (l *stragglerDetector) restartClock(now time.Time) { l.began = now }

// isStraggler reports whether a node that still has a task is a straggler, and remembers it if so.
func (l *stragglerDetector) isStraggler(now time.Time, node base.NodeID, overdue bool, nodeCounters map[base.NodeID]counters) bool {
	elapsed := now.Sub(l.began)
	if l.toHalf > 0 || !overdue && elapsed <= l.firstHalf+stragglerGrace {
		return false
	}
	work := func(n base.NodeID) int64 {
		return nodeCounters[n].Scanned + nodeCounters[n].Handled - l.before[n].Scanned - l.before[n].Handled
	}
	if !l.usualAt.Equal(now) {
		var peers []int64
		for peer := range l.finishers {
			peers = append(peers, work(peer))
		}
		slices.Sort(peers)
		l.usual, l.usualAt = peers[len(peers)/2], now
	}
	done, usual := float64(work(node)), float64(l.usual)
	redoSeconds := l.firstHalf.Seconds() / max(1, float64(l.tasks)/float64(max(1, len(nodeCounters))))
	if elapsed.Seconds()*(usual-done) < redoSeconds*done {
		return false
	}
	l.known[node] = true
	return true
}
