package backfill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/base"
)

// maxMoves is how often one task may be moved, so that none moves for ever.
const maxMoves = 2

// steal is work stealing, done by the dispatcher on the nodes' behalf. A node runs only a few tasks
// at a time, and reports the others as queued. When a node has none queued, it gets some that are
// queued on a node with more left to do. So a phase ends when the cluster has done its work, and
// not when the slowest node has done an equal part. steal needs d.mu.
func (d *dispatcher) steal() {
	p := d.phase
	left, hasQueue := make(map[base.NodeID]int), make(map[base.NodeID]bool)
	var queued []base.ShardID
	for _, shard := range slices.Sorted(maps.Keys(p.pending)) {
		pending := p.pending[shard]
		if len(pending.running) == 1 && !pending.deliveringSince.IsZero() {
			continue // it waits for the replicas, and leaves its node free
		}
		for _, a := range pending.running {
			left[a.Node]++
			// Until a node has answered about a try, that may be queued.
			hasQueue[a.Node] = hasQueue[a.Node] || pending.state != begun
		}
		if len(pending.running) == 1 && pending.state == waiting && pending.moves < maxMoves {
			queued = append(queued, shard)
		}
	}
	holder := func(shard base.ShardID) base.NodeID { return p.pending[shard].running[0].Node }
	slices.SortStableFunc(queued, func(a, b base.ShardID) int { return cmp.Compare(left[holder(b)], left[holder(a)]) })
	for _, shard := range queued {
		pending, from := p.pending[shard], holder(shard)
		thieves := slices.DeleteFunc(slices.Clone(d.service.config.Placement.Replicas(shard)), func(node base.NodeID) bool {
			return hasQueue[node] || left[node]+1 >= left[from] || pending.failures[node] > 0 || d.unreachable[node] || d.stragglers.known[node]
		})
		if len(thieves) == 0 {
			continue
		}
		to := slices.MinFunc(thieves, func(a, b base.NodeID) int { return cmp.Compare(left[a], left[b]) })
		d.supersede(pending.running[0])
		d.pollerFor(from).interrupt()
		pending.running, pending.moves = nil, pending.moves+1
		d.startTry(shard, pending, to)
		left[from], left[to] = left[from]-1, left[to]+1
		p.moved++
	}
}

// A tryState is what the dispatcher has last heard of a task's latest try.
type tryState uint8

const (
	unheard tryState = iota
	waiting          // for a slot on its node
	begun
)

// noteQueue records which of the tries that a node was asked about are queued there, and which
// are delivering.
func (p *phase) noteQueue(node base.NodeID, asked []assignment, reply *pollReply) {
	for _, a := range asked {
		pending := p.pending[a.Shard]
		if a.Node != node || pending == nil || len(pending.running) == 0 || pending.running[len(pending.running)-1].Try != a.Try {
			continue
		}
		pending.state = begun
		if slices.Contains(reply.Queued, a.Try) {
			pending.state = waiting
		}
		if !slices.Contains(reply.Delivering, a.Try) {
			pending.deliveringSince = time.Time{}
		} else if pending.deliveringSince.IsZero() {
			pending.deliveringSince = time.Now()
		}
	}
}
