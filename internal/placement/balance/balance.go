// Package balance decides where replicas should move. It is a pure function of
// the nodes and the wishes, so it can be simulated at any size, and whoever
// takes over the balancer's role has nothing to recover.
//
// Invariants:
//
//   - An edit changes one replica of a shard, or only its home leader. A shard
//     makes one move at a time, which is sent elsewhere if its target is lost.
//   - Repair comes first: nothing is evened out while a repair waits its turn.
//   - It comes to rest. While the nodes stay as they are, each edit lowers the
//     first of these that it changes: replicas to repair, zones that shards lack,
//     the sum of the squares of the nodes' replicas, and that of their leads.
//   - A node that is merely down changes nothing. It keeps its replicas and
//     counts toward the mean, and its shards move only to be repaired.
package balance

import (
	"slices"

	"ledgerline/internal/transport"
)

// Copies is how many replicas a shard has, given that many nodes.
const Copies = 3

// A State says whether a node should have replicas.
type State uint8

// Only an Active node should.
const (
	Active   State = iota
	Draining       // by an operator's wish, until that is withdrawn
	Dead           // down for too long; it is Active again if it returns
	Removed        // gone for good, on an operator's word
)

func (s State) String() string { return [...]string{"active", "draining", "dead", "removed"}[s] }

// A Node is a member of the cluster.
type Node struct {
	ID    transport.NodeID
	Zone  string
	State State
	Live  bool
	Unfit bool // for another replica: its disk is full, or it has failed to catch up with one
}

// A Wish says where a shard belongs, and how far it may be from there.
type Wish struct {
	Nodes    []transport.NodeID // the home leader first
	Arriving []transport.NodeID // those of them that may have no replica yet
	Leaving  []transport.NodeID // others, that may still have one
}

// Moving reports whether the shard has yet to be seen where it belongs.
func (w Wish) Moving() bool { return len(w.Arriving)+len(w.Leaving) > 0 }

// Settled returns the wish once the shard has been seen there.
func (w Wish) Settled() Wish { return Wish{Nodes: w.Nodes} }

// Limits bound the moves in flight. Evening out leaves a quarter of each to repair.
type Limits struct {
	PerNode int // that one node sends or receives
	Total   int
}

// Plan returns the shards whose wishes should change now, with their new ones.
// Every node that a wish names must be among the nodes.
func Plan(nodes []Node, wishes []Wish, limits Limits) map[int]Wish {
	p := newPlanner(nodes, wishes, limits)
	if waiting := p.repair(); !waiting {
		p.limits = Limits{limits.PerNode - limits.PerNode/4, limits.Total - limits.Total/4}
		p.spanZones()
		p.evenReplicas()
		p.evenLeads()
	}
	return p.edits
}

// A host is a node, with what the wishes give it.
type host struct {
	Node
	replicas, leads int
	moves           int                      // in flight, to it or from it
	shared          map[transport.NodeID]int // how many shards it has with each peer
	band            band                     // of its zone's replicas
}

// usable reports whether the node may be given a replica, or a lead.
func (h *host) usable() bool { return h.State == Active && h.Live && !h.Unfit }

// A planner holds the wishes as edited so far, and the sums that follow from them.
type planner struct {
	hosts  map[transport.NodeID]*host
	usable []*host // in the order given, which breaks ties
	wishes []Wish
	edits  map[int]Wish

	limits Limits
	moves  int // in flight

	active int  // nodes
	zones  int  // that have an active node
	band   band // of all active nodes' replicas
}

func newPlanner(nodes []Node, wishes []Wish, limits Limits) *planner {
	p := &planner{hosts: map[transport.NodeID]*host{}, wishes: slices.Clone(wishes), edits: map[int]Wish{}, limits: limits}
	for _, node := range nodes {
		h := &host{Node: node, shared: map[transport.NodeID]int{}}
		if p.hosts[node.ID] = h; h.usable() {
			p.usable = append(p.usable, h)
		}
	}
	for _, wish := range wishes {
		p.count(wish, +1)
	}
	p.setBands()
	return p
}

// count adds a wish to the sums, or takes it out of them.
func (p *planner) count(w Wish, sign int) {
	p.hosts[w.Nodes[0]].leads += sign
	for _, id := range w.Nodes {
		h := p.hosts[id]
		h.replicas += sign
		for _, peer := range w.Nodes {
			h.shared[peer] += sign
		}
	}
	if busy := p.busiedBy(w); len(busy) > 0 {
		p.moves += sign
		for _, h := range busy {
			h.moves += sign
		}
	}
}

// busiedBy returns the nodes that a shard's move gives work: those that receive
// a snapshot, and the one that is likely to send it. A move that is stuck for
// want of live nodes gives none, so that it cannot keep others waiting.
func (p *planner) busiedBy(w Wish) (busy []*host) {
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
func (p *planner) hasMajority(w Wish) bool {
	held, live := 0, 0
	for _, id := range slices.Concat(w.Nodes, w.Leaving) {
		if !slices.Contains(w.Arriving, id) {
			if held++; p.hosts[id].Live {
				live++
			}
		}
	}
	return live > held/2
}

// fits reports whether a wish's move may start now.
func (p *planner) fits(w Wish) bool {
	full := func(h *host) bool { return h.moves >= p.limits.PerNode }
	return p.moves < p.limits.Total && !slices.ContainsFunc(p.busiedBy(w), full)
}

// atRest reports whether a shard is where it belongs, and all its nodes usable.
func (p *planner) atRest(w Wish) bool {
	return !w.Moving() && !slices.ContainsFunc(w.Nodes, func(id transport.NodeID) bool { return !p.hosts[id].usable() })
}

func (p *planner) edit(shard int, w Wish) {
	p.count(p.wishes[shard], -1)
	p.count(w, +1)
	p.wishes[shard], p.edits[shard] = w, w
}

// moved returns a wish with one node in place of another. Either may be nil. The
// newcomer goes last, as it cannot lead until it has the data.
func (p *planner) moved(w Wish, from, to *host) Wish {
	w = Wish{slices.Clone(w.Nodes), slices.Clone(w.Arriving), slices.Clone(w.Leaving)}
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

// leadsBetter compares two of a wish's nodes, by position, as its home leader.
func (p *planner) leadsBetter(w Wish, i, j int) bool {
	a, b := p.hosts[w.Nodes[i]], p.hosts[w.Nodes[j]]
	if ready := func(h *host) bool { return h.usable() && !slices.Contains(w.Arriving, h.ID) }; ready(a) != ready(b) {
		return ready(a)
	}
	return a.leads < b.leads
}

func without(nodes []transport.NodeID, node transport.NodeID) []transport.NodeID {
	return slices.DeleteFunc(nodes, func(id transport.NodeID) bool { return id == node })
}
