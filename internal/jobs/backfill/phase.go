package backfill

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/net/relay"
)

// retryPause separates tries once every replica of a shard has failed.
const retryPause = 200 * time.Millisecond

// assignInterval is how often the dispatcher looks for slow tasks.
const assignInterval = 50 * time.Millisecond

// deliveryGrace is how long a load may deliver its files before it can count as slow. The time goes
// mostly to the receivers and their pace, and a second try would only send them the files again.
const deliveryGrace = 15 * time.Second

// candidates returns the nodes that may run a shard's task, best first. The best is the given
// node, if it still has a replica, and otherwise the preferred leader, since those are spread
// evenly. The order of the others varies by shard, so that a lost node's tasks are spread too.
func candidates(p Placement, shard base.ShardID, first base.NodeID) []base.NodeID {
	nodes := slices.Clone(p.Replicas(shard))
	if mixed(shard) {
		slices.Reverse(nodes[1:])
	}
	start := max(0, slices.Index(nodes, first))
	return slices.Concat(nodes[start:], nodes[:start])
}

// A nodeResult is a task's result, and the node that produced it.
type nodeResult struct {
	*result
	node base.NodeID
}

// A phase is one task on each of the dispatcher's shards. The dispatcher's mutex guards it.
type phase struct {
	kind         taskKind
	scanners     []base.NodeID // see pollRequest
	results      []nodeResult
	pending      map[base.ShardID]*pendingTask // those that are not done
	extra        map[base.NodeID]int           // tasks that a node was given in another's place
	failure      error                         // the first permanent error
	changed      chan struct{}                 // a task has failed, a node has a queue, or the last task is done
	tries, moved int                           // for the profile; see steal
	began        time.Time
	tail         tail
	followed     map[base.NodeID]*groupPoller // see follow
}

// A pendingTask is the dispatcher's record of a shard's task. The task goes to one replica after
// another until one finishes it, and each such assignment is a try. A straggler keeps its try
// while the next replica starts another. The slower of the two is then cancelled, or it would use
// the next phase's CPU share.
type pendingTask struct {
	position        int        // in phase.results
	earlier         nodeResult // of the shard's task in the phase before, if there was one
	running         []assignment
	tryBegan        time.Time // the latest
	state           tryState
	moves           int       // see steal
	deliveringSince time.Time // zero unless its latest try is delivering
	failures        map[base.NodeID]int
	givenUp         []assignment // each node's last try that failed without ending
	notBefore       time.Time
	problem         string // why it is delayed, for waiting_for
}

// runPhase runs one task on each of the dispatcher's shards, and returns the results in the order of
// the shards. It fails only with a permanent error, or when ctx ends. If the phase depends on an
// earlier phase, earlier holds that phase's results. runPhase takes d.mu, and releases it whenever
// it waits.
func (d *dispatcher) runPhase(ctx context.Context, kind taskKind, earlier []nodeResult) ([]nodeResult, error) {
	p := &phase{kind: kind, results: make([]nodeResult, len(d.shards)), pending: make(map[base.ShardID]*pendingTask), changed: make(chan struct{}, 1)}
	p.extra, p.followed = make(map[base.NodeID]int), make(map[base.NodeID]*groupPoller)
	if kind.gathers() {
		p.scanners = scannersOf(d.shards, earlier)
	}
	for i, shard := range d.shards {
		p.pending[shard] = &pendingTask{position: i, earlier: nodeResult{result: new(result)}, failures: make(map[base.NodeID]int)}
		if earlier != nil {
			p.pending[shard].earlier = earlier[i]
		}
	}
	p.began = time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.connect(hosts(d.service.config.Placement, d.shards)...)
	d.stragglers.begin(p.began, len(d.shards), d.nodeCounters)
	d.phase = p
	defer func() { d.phase = nil }()
	for len(p.pending) > 0 {
		if p.failure != nil {
			return nil, p.failure
		} else if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		d.assign(time.Now())
		d.mu.Unlock()
		select {
		case <-p.changed:
		case <-time.After(assignInterval):
		case <-ctx.Done():
		}
		d.mu.Lock()
	}
	if i := slices.IndexFunc(p.results, func(r nodeResult) bool { return r.result == nil }); i >= 0 {
		invariant.Violated("the %s phase has ended without a result for shard %d", kind, d.shards[i])
	}
	d.timings = append(d.timings, describePhase(p, time.Since(p.began), d.shards))
	return p.results, nil
}

// scannersOf returns the node that scanned each shard, or nil if no scan produced an entry.
func scannersOf(shards []base.ShardID, scans []nodeResult) (scanners []base.NodeID) {
	if totalOf(scans).Digest.Count > 0 {
		scanners = make([]base.NodeID, slices.Max(shards)+1)
		for i, out := range scans {
			scanners[shards[i]] = out.node
		}
	}
	return scanners
}

// totalOf adds up the rows and the digests of a phase.
func totalOf(results []nodeResult) (total result) {
	for _, out := range results {
		total.Rows += out.Rows
		total.Digest.Merge(out.Digest)
	}
	return total
}

// assign starts a new try of each pending task that needs one. It needs d.mu.
func (d *dispatcher) assign(now time.Time) {
	if d.controls().Paused {
		d.stragglers.restartClock(now)
		for _, pending := range d.phase.pending {
			pending.tryBegan = now
		}
	}
	d.followTail(now)
	// All are judged before any is chosen, so that no task goes from one straggler to another.
	var needy []base.ShardID
	for shard, pending := range d.phase.pending {
		if d.needsTry(now, pending) {
			needy = append(needy, shard)
		}
	}
	// A task with a choice of replicas goes last, and so leaves alone those that another task must have.
	options := func(shard base.ShardID) (sound int) {
		for _, node := range d.service.config.Placement.Replicas(shard) {
			if !d.stragglers.known[node] && !d.unreachable[node] {
				sound++
			}
		}
		return sound
	}
	slices.SortFunc(needy, func(a, b base.ShardID) int { return cmp.Or(options(a)-options(b), cmp.Compare(a, b)) })
	for _, shard := range needy {
		pending := d.phase.pending[shard]
		if node, ok := d.choose(shard, pending); ok {
			d.startTry(shard, pending, node)
		}
	}
	if kind := d.phase.kind; d.id.isBuild() && (kind == scanTask || kind == loadTask) && !d.controls().Paused {
		d.steal()
	}
}

func (d *dispatcher) startTry(shard base.ShardID, pending *pendingTask, node base.NodeID) {
	d.lastTry++
	d.phase.tries++
	pending.running = append(pending.running, assignment{Node: node, Shard: shard, Try: d.lastTry, HasSSTSet: pending.earlier.HasSSTSet})
	pending.tryBegan, pending.state, pending.deliveringSince = time.Now(), unheard, time.Time{}
	d.connect(node) // it may have got its replica just now
	d.pollerFor(node).interrupt()
}

// supersede has a try cancelled by the next poll of its node.
func (d *dispatcher) supersede(a assignment) {
	poller := d.pollers[a.Node]
	poller.superseded = append(poller.superseded, a.Try)
}

// needsTry reports whether a task is due to start, or runs only on stragglers.
func (d *dispatcher) needsTry(now time.Time, pending *pendingTask) bool {
	if len(pending.running) > 0 && pending.state != unheard && now.Sub(pending.tryBegan) > stragglerGrace {
		pending.problem = "" // the latest try is under way, so only a node that is still slow is named again below
	}
	if now.Before(pending.notBefore) || len(pending.running) > 0 && now.Sub(pending.deliveringSince) < deliveryGrace {
		return false
	}
	overdue := d.phase.tail.isOverdue(now, pending.tryBegan)
	for _, a := range pending.running {
		if !d.stragglers.isStraggler(now, a.Node, overdue, d.nodeCounters) {
			return false
		}
		pending.problem = fmt.Sprintf("node %d is slow", a.Node)
	}
	return true
}

// choose returns the node that should start another try of a task, if any can. It prefers the
// nodes that have failed the task least often, and then those that are neither stragglers nor
// unreachable. A tie goes to the best candidate, or else to the node that has taken over the
// fewest tasks from others.
func (d *dispatcher) choose(shard base.ShardID, pending *pendingTask) (best base.NodeID, ok bool) {
	penalty := func(node base.NodeID) int {
		if d.stragglers.known[node] || d.unreachable[node] {
			return 2*pending.failures[node] + 1
		}
		return 2 * pending.failures[node]
	}
	nodes, extra := candidates(d.service.config.Placement, shard, pending.earlier.node), d.phase.extra
	slices.SortStableFunc(nodes[1:], func(a, b base.NodeID) int { return extra[a] - extra[b] })
	for _, node := range nodes {
		running := slices.ContainsFunc(pending.running, func(a assignment) bool { return a.Node == node })
		if !running && (!ok || penalty(node) < penalty(best)) {
			best, ok = node, true
		}
	}
	if ok && best != nodes[0] {
		extra[best]++
	}
	return best, ok
}

// recordTry records how a try has ended, and ignores one that is no longer running. It needs d.mu.
func (d *dispatcher) recordTry(shard base.ShardID, try uint64, out nodeResult, err error) {
	p := d.phase
	if p == nil || p.pending[shard] == nil {
		return
	}
	pending := p.pending[shard]
	i := slices.IndexFunc(pending.running, func(a assignment) bool { return a.Try == try })
	if i < 0 {
		return
	}
	ended := pending.running[i]
	pending.running = slices.Delete(pending.running, i, i+1)
	switch {
	case err == nil:
		p.results[pending.position] = out
		if d.onResult != nil {
			d.onResult(out.result)
		}
		for _, loser := range slices.Concat(pending.running, pending.givenUp) {
			d.supersede(loser)
		}
		d.stragglers.finished(time.Now(), out.node)
		// The news may be a whole poll old, so the node's own measure is better.
		p.tail.finished(out.node, min(time.Since(p.began), pending.tryBegan.Sub(p.began)+out.Times.Took))
		delete(p.pending, shard)
		if len(p.pending) > 0 {
			return
		}
	case isPermanent(err):
		p.failure = err
	default:
		pending.problem = fmt.Sprintf("node %d failed: %v", out.node, err)
		pending.failures[out.node]++
		if err.Error() == errSidelined.Error() { // a report has only the text
			pending.givenUp = append(slices.DeleteFunc(pending.givenUp, func(a assignment) bool { return a.Node == ended.Node }), ended)
		}
		if pending.failures[out.node] > 1 {
			pending.notBefore = time.Now().Add(retryPause)
		}
	}
	p.wake()
}

func (p *phase) wake() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

// triesOf returns the tries that the nodes of a group should be running.
func (p *phase) triesOf(group relay.Group) (tries []assignment) {
	for _, pending := range p.pending {
		for _, a := range pending.running {
			if slices.Contains(group, a.Node) {
				tries = append(tries, a)
			}
		}
	}
	return tries
}

// fill adds a group's tries to a poll.
func (p *phase) fill(request *pollRequest, group relay.Group) {
	request.Tasks = p.triesOf(group)
	if len(request.Tasks) > 0 {
		request.Kind, request.Scanners = p.kind, p.scanners
	}
}

// problem describes why the lowest delayed shard is delayed, or returns "" if none is.
func (p *phase) problem() (text string) {
	var first base.ShardID
	for shard, pending := range p.pending {
		if pending.problem != "" && (text == "" || shard < first) {
			first, text = shard, fmt.Sprintf("shard %d: %s", shard, pending.problem)
		}
	}
	return text
}

// mixed is true for about half of the shards, in no pattern. Nodes of every version must agree on it.
func mixed(shard base.ShardID) bool {
	high, low := bits.Mul64(uint64(shard), 0x9e3779b97f4a7c15)
	return (high^low)&1 == 1
}
