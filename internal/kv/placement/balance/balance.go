// Package balance is the rebalancing policy: it decides where replicas and preferred leaders should move.
// It is a pure function of the nodes and the shards' assignments, so it can be simulated at any size, and
// a new balancer has no state to recover.
//
// Invariants:
//
//   - An edit changes one replica of a shard, or only the order of its nodes, and adds only a usable node.
//     A shard makes one move at a time, which is redirected if its target is lost.
//   - Repair comes first: nothing is rebalanced while a repair is waiting.
//   - It converges. While the nodes stay as they are, each edit lowers the first of these that it
//     changes: the replicas to repair, the zones that shards lack, the sum of the squares of the nodes'
//     replica counts, that of their leader counts, and that of the shards that each would inherit from each.
//   - A node that is merely down changes nothing. It keeps its replicas and counts toward the mean, and
//     its shards move only to be repaired.
package balance

import (
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
)

// Copies is how many replicas a shard has, if there are that many nodes.
const Copies = 3

// A State says whether a node should have replicas.
type State uint8

// Only an Active node should have replicas.
const (
	Active   State = iota
	Draining       // being emptied at an operator's request
	Dead           // down for too long; it is Active again if it returns
	Removed        // declared gone for good by an operator
)

func (s State) String() string { return [...]string{"active", "draining", "dead", "removed"}[s] }

// A Node is a member of the cluster.
type Node struct {
	ID    base.NodeID
	Zone  string
	State State
	Live  bool
	Unfit bool // it gets no new replica: its disk is full, or it has failed to catch up
}

// An Assignment is a shard's desired placement, with the move toward it that may be under way.
type Assignment struct {
	Nodes    []base.NodeID // the preferred leader first, and then its heir
	Arriving []base.NodeID // those of them that may have no replica yet
	Leaving  []base.NodeID // others, that may still have one
}

// Moving reports whether the shard's leader has yet to confirm the assignment.
func (w Assignment) Moving() bool { return len(w.Arriving)+len(w.Leaving) > 0 }

// Settled returns the assignment as it is after that confirmation.
func (w Assignment) Settled() Assignment { return Assignment{Nodes: w.Nodes} }

// Limits bound the moves in flight. Rebalancing leaves a quarter of each for repairs.
type Limits struct {
	PerNode int // that one node sends or receives
	Total   int
}

// Plan returns new assignments for the shards whose assignments should change now. Every node that an
// assignment names must be among the nodes.
func Plan(nodes []Node, assignments []Assignment, limits Limits) map[int]Assignment {
	p := newPlanner(nodes, assignments, limits)
	if waiting := p.repair(); !waiting {
		p.limits = Limits{limits.PerNode - limits.PerNode/4, limits.Total - limits.Total/4}
		p.spanZones()
		p.balanceReplicas()
		p.balanceLeaders()
		p.spreadHeirs()
	}
	return p.edits
}

// PlanRepairs is Plan without any rebalancing.
func PlanRepairs(nodes []Node, assignments []Assignment, limits Limits) map[int]Assignment {
	p := newPlanner(nodes, assignments, limits)
	p.repair()
	return p.edits
}

// A host is a node, with the counts of what is assigned to it.
type host struct {
	Node
	replicas, leaders int
	moves             int                 // in flight, to it or from it
	shared            map[base.NodeID]int // how many shards it has with each peer
	band              band                // of its zone's replicas
}

// usable reports whether the node may be given a replica, or a leadership.
func (h *host) usable() bool { return h.State == Active && h.Live && !h.Unfit }

// A planner holds the assignments as edited so far, and the counts that follow from them.
type planner struct {
	hosts       map[base.NodeID]*host
	usable      []*host // in the order given, which breaks ties
	assignments []Assignment
	edits       map[int]Assignment

	limits Limits
	moves  int // in flight

	active int  // nodes
	zones  int  // that have an active node
	band   band // of all active nodes' replicas
}

func newPlanner(nodes []Node, assignments []Assignment, limits Limits) *planner {
	p := &planner{hosts: map[base.NodeID]*host{}, assignments: slices.Clone(assignments), edits: map[int]Assignment{}, limits: limits}
	for _, node := range nodes {
		h := &host{Node: node, shared: map[base.NodeID]int{}}
		p.hosts[node.ID] = h
		if h.usable() {
			p.usable = append(p.usable, h)
		}
	}
	for _, assignment := range assignments {
		p.count(assignment, +1)
	}
	p.setBands()
	return p
}

// count adds an assignment to the counts, or with a sign of -1 subtracts it.
func (p *planner) count(w Assignment, sign int) {
	p.hosts[w.Nodes[0]].leaders += sign
	for _, id := range w.Nodes {
		h := p.hosts[id]
		h.replicas += sign
		for _, peer := range w.Nodes {
			h.shared[peer] += sign
		}
	}
	if busy := p.involvedIn(w); len(busy) > 0 {
		p.moves += sign
		for _, h := range busy {
			h.moves += sign
		}
	}
}

// involvedIn returns the nodes that work on a shard's move: those that receive a snapshot, and the one
// that is likely to send it. A move that is stuck for lack of live nodes involves none, so that it cannot
// keep other moves waiting.
func (p *planner) involvedIn(w Assignment) (busy []*host) {
	if !w.Moving() || !p.hasMajority(w) {
		return nil
	}
	for _, id := range w.Arriving {
		if h := p.hosts[id]; h.Live && !h.Unfit {
			busy = append(busy, h)
		}
	}
	if len(busy) == 0 {
		return nil
	}
	for _, id := range w.Nodes {
		if h := p.hosts[id]; h.Live && !slices.Contains(w.Arriving, id) {
			return append(busy, h)
		}
	}
	return busy
}

// hasMajority reports whether enough of a shard's replicas are live for its
// members to change.
func (p *planner) hasMajority(w Assignment) bool {
	held, live := 0, 0
	for _, id := range slices.Concat(w.Nodes, w.Leaving) {
		if !slices.Contains(w.Arriving, id) {
			held++
			if p.hosts[id].Live {
				live++
			}
		}
	}
	return live > held/2
}

// fits reports whether the limits allow an assignment's move to start now.
func (p *planner) fits(w Assignment) bool {
	full := func(h *host) bool { return h.moves >= p.limits.PerNode }
	return p.moves < p.limits.Total && !slices.ContainsFunc(p.involvedIn(w), full)
}

// atRest reports whether a shard is where it belongs, and all its nodes usable.
func (p *planner) atRest(w Assignment) bool {
	return !w.Moving() && !slices.ContainsFunc(w.Nodes, func(id base.NodeID) bool { return !p.hosts[id].usable() })
}

func (p *planner) edit(shard int, w Assignment) {
	added := slices.DeleteFunc(slices.Clone(w.Nodes), func(id base.NodeID) bool { return slices.Contains(p.assignments[shard].Nodes, id) })
	if invariant.Enabled && (len(w.Nodes) == 0 || len(added) > 1 || len(added) == 1 && !p.hosts[added[0]].usable()) {
		invariant.Violated("the balancer would change shard %d from %v to %v", shard, p.assignments[shard], w)
	}
	p.count(p.assignments[shard], -1)
	p.count(w, +1)
	p.assignments[shard], p.edits[shard] = w, w
}

// moved returns an assignment with one node in place of another. Either may be nil. The new node goes
// last, since it cannot lead until it has the data.
func (p *planner) moved(w Assignment, from, to *host) Assignment {
	w = Assignment{slices.Clone(w.Nodes), slices.Clone(w.Arriving), slices.Clone(w.Leaving)}
	if from != nil {
		led := w.Nodes[0] == from.ID
		if from.Live || !slices.Contains(w.Arriving, from.ID) {
			w.Leaving = append(w.Leaving, from.ID)
		}
		w.Nodes, w.Arriving = without(w.Nodes, from.ID), without(w.Arriving, from.ID)
		if led && len(w.Nodes) == 2 && p.leadsBetter(w, 1, 0) {
			slices.Reverse(w.Nodes)
		}
	}
	if to != nil {
		w.Nodes, w.Arriving, w.Leaving = append(w.Nodes, to.ID), append(w.Arriving, to.ID), without(w.Leaving, to.ID)
	}
	return w
}

// leadsBetter reports whether an assignment's node i would be a better preferred leader than its node j.
func (p *planner) leadsBetter(w Assignment, i, j int) bool {
	a, b := p.hosts[w.Nodes[i]], p.hosts[w.Nodes[j]]
	if ready := func(h *host) bool { return h.usable() && !slices.Contains(w.Arriving, h.ID) }; ready(a) != ready(b) {
		return ready(a)
	}
	return a.leaders < b.leaders
}

func without(nodes []base.NodeID, node base.NodeID) []base.NodeID {
	return slices.DeleteFunc(nodes, func(id base.NodeID) bool { return id == node })
}
