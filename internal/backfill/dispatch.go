package backfill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/relay"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// retryPause separates tries once every replica of a shard has failed.
const retryPause = 200 * time.Millisecond

// candidates returns the nodes that may do a shard's tasks, best first: the one
// that is given, if it still has a replica, and else the preferred leader, since
// those are spread evenly. The rest take turns, so that a lost node's share is
// spread as well.
func candidates(p Placement, shard store.ShardID, first transport.NodeID) []transport.NodeID {
	nodes := slices.Clone(p.Replicas(shard))
	if bind(uint64(shard), 0)&1 == 1 {
		slices.Reverse(nodes[1:])
	}
	start := max(0, slices.Index(nodes, first))
	return slices.Concat(nodes[start:], nodes[:start])
}

// An outcome is a task's result, and the node that produced it.
type outcome struct {
	*result
	node transport.NodeID
}

// A phase is one step on each of the owner's shards. The owner's mutex guards it.
type phase struct {
	step     step
	scanners []transport.NodeID // see poll
	outcomes []outcome
	duties   map[store.ShardID]*duty  // those that are not done
	extra    map[transport.NodeID]int // tasks that a node was given in another's place
	failure  error                    // a final one
	changed  chan struct{}            // a task has failed, or the last is done
}

// A duty is one shard's task, which goes to one replica after another until
// one finishes it. A replica that lags keeps it, and races the next.
// The loser is stopped, or it would take from the next phase's pace.
type duty struct {
	position  int     // among the outcomes
	earlier   outcome // of the shard's task in the phase before, if there was one
	running   []assignment
	failures  map[transport.NodeID]int
	notBefore time.Time
	trouble   string // why it is not getting on
}

// runPhase has one step done for each of the owner's shards, and returns the
// outcomes in the same order. It fails only with a final error, or with ctx.
// A step that builds on another is given that one's outcomes, or else nil.
func (o *owner) runPhase(ctx context.Context, step step, earlier []outcome) ([]outcome, error) {
	p := &phase{step: step, outcomes: make([]outcome, len(o.shards)), duties: make(map[store.ShardID]*duty), changed: make(chan struct{}, 1)}
	p.extra = make(map[transport.NodeID]int)
	if step.gathers() {
		p.scanners = scannersOf(earlier)
	}
	for i, shard := range o.shards {
		p.duties[shard] = &duty{position: i, earlier: outcome{result: new(result)}, failures: make(map[transport.NodeID]int)}
		if earlier != nil {
			p.duties[shard].earlier = earlier[i]
		}
	}
	began := time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.connect(hosts(o.service.config.Placement, o.shards)...)
	o.laggards.begin(began, len(o.shards), o.tallies)
	o.phase = p
	defer func() { o.phase = nil }()
	for len(p.duties) > 0 {
		if p.failure != nil {
			return nil, p.failure
		} else if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		o.assign(time.Now())
		o.mu.Unlock()
		select {
		case <-p.changed:
		case <-time.After(retryPause):
		case <-ctx.Done():
		}
		o.mu.Lock()
	}
	o.timings = append(o.timings, newTiming(step, time.Since(began), o.shards, p.outcomes))
	return p.outcomes, nil
}

// scannersOf says where the scanned entries are, or nothing if there are none.
func scannersOf(scans []outcome) (scanners []transport.NodeID) {
	if totalOf(scans).Digest.Count > 0 {
		for _, out := range scans {
			scanners = append(scanners, out.node)
		}
	}
	return scanners
}

// totalOf adds up the rows and the digests of a phase.
func totalOf(outcomes []outcome) (total result) {
	for _, out := range outcomes {
		total.Rows += out.Rows
		total.Digest.merge(out.Digest)
	}
	return total
}

// assign gives each duty that needs one to another node. It needs o.mu.
func (o *owner) assign(now time.Time) {
	if o.steering().Paused {
		o.laggards.excuse(now)
	}
	for shard, d := range o.phase.duties {
		if node, ok := o.choose(now, shard, d); ok {
			o.lastTry++
			d.running = append(d.running, assignment{Node: node, Shard: shard, Try: o.lastTry, Installed: d.earlier.Installed})
			o.connect(node) // it may have got its replica just now
			o.lines[node].interrupt()
		}
	}
}

// choose returns the node that should start on a duty now, if any should: the
// first among those that have failed it least, and neither lag nor are silent.
// If that is not the best candidate, it is the one that stands in for others least.
func (o *owner) choose(now time.Time, shard store.ShardID, d *duty) (best transport.NodeID, ok bool) {
	if now.Before(d.notBefore) {
		return 0, false
	}
	for _, a := range d.running {
		if !o.laggards.judge(now, a.Node, o.tallies) {
			return 0, false
		}
		d.trouble = fmt.Sprintf("node %d is slow", a.Node)
	}
	penalty := func(node transport.NodeID) int {
		if o.laggards.known[node] || o.silent[node] {
			return 2*d.failures[node] + 1
		}
		return 2 * d.failures[node]
	}
	nodes, extra := candidates(o.service.config.Placement, shard, d.earlier.node), o.phase.extra
	slices.SortStableFunc(nodes[1:], func(a, b transport.NodeID) int { return extra[a] - extra[b] })
	for _, node := range nodes {
		running := slices.ContainsFunc(d.running, func(a assignment) bool { return a.Node == node })
		if !running && (!ok || penalty(node) < penalty(best)) {
			best, ok = node, true
		}
	}
	if ok && best != nodes[0] {
		extra[best]++
	}
	return best, ok
}

// conclude notes how a try has ended, unless that is no news. It needs o.mu.
func (o *owner) conclude(shard store.ShardID, try uint64, out outcome, err error) {
	p := o.phase
	if p == nil || p.duties[shard] == nil {
		return
	}
	d := p.duties[shard]
	i := slices.IndexFunc(d.running, func(a assignment) bool { return a.Try == try })
	if i < 0 {
		return
	}
	d.running = slices.Delete(d.running, i, i+1)
	switch {
	case err == nil:
		p.outcomes[d.position] = out
		for _, loser := range d.running {
			line := o.lines[loser.Node]
			line.beaten = append(line.beaten, loser.Try)
		}
		o.laggards.finished(time.Now(), out.node)
		if delete(p.duties, shard); len(p.duties) > 0 {
			return
		}
	case isFinal(err):
		p.failure = err
	default:
		d.trouble = fmt.Sprintf("node %d failed: %v", out.node, err)
		if d.failures[out.node]++; d.failures[out.node] > 1 {
			d.notBefore = time.Now().Add(retryPause)
		}
	}
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

// fill lists in a poll what a group should be doing.
func (p *phase) fill(request *poll, group relay.Group) {
	for _, d := range p.duties {
		for _, a := range d.running {
			if slices.Contains(group, a.Node) {
				request.Tasks = append(request.Tasks, a)
			}
		}
	}
	if len(request.Tasks) > 0 {
		request.Step, request.Scanners = p.step, p.scanners
	}
}

// trouble describes that of the first shard that has any.
func (p *phase) trouble() (text string) {
	var first store.ShardID
	for shard, d := range p.duties {
		if d.trouble != "" && (text == "" || shard < first) {
			first, text = shard, fmt.Sprintf("shard %d: %s", shard, d.trouble)
		}
	}
	return text
}
