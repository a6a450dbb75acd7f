package backfill

import (
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/net/relay"
)

// A phase ends with its last task, and among many machines some are always slow. The tail of a phase begins
// when at most one node in tailShare still has a task. Two things change then:
//
//   - Those nodes are polled directly. A relay answers only when its whole group has, so the dispatcher
//     would hear late of the last tasks, and take a slow node's whole group for slow.
//   - A try may be judged once it has lasted twice as long as the median node needed for all its tasks,
//     without stragglerGrace. Nearly all nodes are idle, so a wrong guess costs little.
//
// A cluster of fewer than tailShare nodes has no tail. There a node that is passed over for the rest of the job
// is too large a part of the whole. Nor is there one while all nodes are slow alike.
const (
	tailShare = 5
	// minTailGrace is the least by which a try must outlast the median node.
	minTailGrace = 500 * time.Millisecond
	// tailHearing lets the direct polls correct what the relays have last said, before any node is judged.
	tailHearing = 100 * time.Millisecond
)

// A tail tracks when the nodes run out of work in one phase. It reads no clock, and the dispatcher's mutex guards it.
type tail struct {
	lastEnd  map[base.NodeID]time.Duration // of each node's last finished task, from the start of the phase
	began    time.Time                     // zero until the tail has
	patience time.Duration                 // how long a try may last in it
}

func (t *tail) finished(node base.NodeID, after time.Duration) {
	if t.lastEnd == nil {
		t.lastEnd = make(map[base.NodeID]time.Duration)
	}
	t.lastEnd[node] = max(t.lastEnd[node], after)
}

// update is told which nodes still have tasks, and reports whether the tail has begun.
func (t *tail) update(now time.Time, busy map[base.NodeID]bool) bool {
	if !t.began.IsZero() {
		return true
	}
	var ends []time.Duration
	for node, end := range t.lastEnd {
		if !busy[node] {
			ends = append(ends, end)
		}
	}
	nodes := len(ends) + len(busy)
	if len(busy) == 0 || len(busy)*tailShare > nodes {
		return false
	}
	slices.Sort(ends)
	median := ends[nodes/2]
	t.began, t.patience = now, median+max(median, minTailGrace)
	return true
}

// isOverdue reports whether a try that began at some time may be judged by now.
func (t *tail) isOverdue(now, tryBegan time.Time) bool {
	return !t.began.IsZero() && now.Sub(t.began) >= tailHearing && now.Sub(tryBegan) > t.patience
}

// followTail polls each node that has a task directly, once the tail has begun. It needs d.mu.
func (d *dispatcher) followTail(now time.Time) {
	busy := make(map[base.NodeID]bool)
	for _, pending := range d.phase.pending {
		for _, a := range pending.running {
			busy[a.Node] = true
		}
	}
	if d.phase.tail.update(now, busy) {
		for node := range busy {
			d.follow(node)
		}
	}
}

// follow returns a poller that reaches a node without a relay. If the node has a relay, that poller runs beside
// the group's until the node has no task left. It needs d.mu.
func (d *dispatcher) follow(node base.NodeID) *groupPoller {
	p := d.phase
	if l := d.pollers[node]; len(l.group) == 1 {
		return l
	} else if p.followed[node] != nil {
		return p.followed[node]
	}
	l := &groupPoller{group: relay.Group{node}, interrupt: func() {}}
	p.followed[node] = l
	d.polling.Go(func() {
		fault.Reach("backfill.follow")
		d.pollWhile(l, func() bool {
			d.mu.Lock()
			defer d.mu.Unlock()
			if d.phase != p || len(p.triesOf(l.group)) == 0 {
				delete(p.followed, node)
			}
			return p.followed[node] != nil
		})
	})
	return l
}

// pollerFor returns the poller that should tell a node of a change in its tasks. It needs d.mu.
func (d *dispatcher) pollerFor(node base.NodeID) *groupPoller {
	if d.phase.tail.began.IsZero() {
		return d.pollers[node]
	}
	return d.follow(node)
}
