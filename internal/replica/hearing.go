package replica

import (
	"slices"

	"ledgerline/internal/transport"
)

// A replica that may have forgotten cannot trust even its idea of whom to ask.
// The rule rests on two facts. A change of members is in the logs of a majority
// of the voters before it. And whoever logs a change knows the one before to be
// committed. So from any old set of voters there is a trail to the present one:
//
//  1. A report proves that its members were committed. The newest count, and so
//     do the voters of any later change that some log holds, since that may have
//     been committed too.
//  2. Of each such set that has the replica, it must hear from all. Any of them
//     may be a leader that still counts its acknowledgements. Of a set that does
//     not, a majority will do: one of those would know of its promotion.
//  3. A replica that moves away keeps a note of the members that it left. So to
//     be erased is not to forget: the trail goes on, and the note is its floor.
//  4. A node that has lost data, or has been removed, proves nothing. If the
//     trail may have gone through it, the shard map stands in: every node that
//     the map has for the shard must report.
//
// hearing_model_test.go checks this against every history of two moves.

// A hearing is all that a replica has to go by.
type hearing struct {
	self    transport.NodeID
	own     report
	reports map[transport.NodeID]report
	mapped  []transport.NodeID // by the shard map: wanted, or leaving
	removed func(transport.NodeID) bool
}

// members returns the latest that are known to be committed.
func (h hearing) members() appliedState {
	newest := h.own.members
	for _, r := range h.reports {
		if r.members.index > newest.index {
			newest = r.members
		}
	}
	return newest
}

// electorates returns each set of voters that may be the present one.
func (h hearing) electorates() [][]transport.NodeID {
	members := h.members()
	sets := [][]transport.NodeID{members.voters}
	if h.own.logged.index > members.index {
		sets = append(sets, h.own.logged.voters)
	}
	for _, r := range h.reports {
		if r.logged.index > members.index {
			sets = append(sets, r.logged.voters)
		}
	}
	return sets
}

// witnesses returns the nodes to ask.
func (h hearing) witnesses() []transport.NodeID {
	return without(union(append(h.electorates(), h.mapped)...), h.self)
}

// awaited returns the nodes that have yet to vouch, or none if enough have.
func (h hearing) awaited() (nodes []transport.NodeID) {
	for _, voters := range h.electorates() {
		nodes = union(nodes, h.awaitedOf(voters))
	}
	return nodes
}

func (h hearing) awaitedOf(voters []transport.NodeID) []transport.NodeID {
	others := without(voters, h.self)
	if len(others) == 0 && h.own.amnesic {
		return without(h.mapped, h.self) // until one of them names other members
	}
	var silent []transport.NodeID
	excused := 0
	for _, node := range others {
		switch r, heard := h.reports[node]; {
		case h.removed(node), heard && r.amnesic && !h.own.amnesic:
			excused++
		case !heard, r.amnesic:
			silent = append(silent, node)
		}
	}
	spare := 0
	if !slices.Contains(voters, h.self) {
		spare = (len(voters) - 1) / 2
	} else if h.own.amnesic {
		excused++
	}
	switch {
	case len(silent) > spare:
		return silent
	case len(silent)+excused > spare, len(others) == 0:
		return slices.DeleteFunc(without(h.mapped, h.self), func(node transport.NodeID) bool {
			_, heard := h.reports[node]
			return heard || h.removed(node)
		})
	}
	return nil
}

// highest counts only what some candidate is sure to reach. So it leaves out the
// log of a node that has been removed: the operator has given up what only it
// had. And of a node that cannot stand, it takes only what is committed.
func (h hearing) highest() (term uint64, logEnd entryID) {
	voters := h.members().voters
	term, logEnd = h.own.members.term, h.own.members.entryID // its note, if it has been away
	for node, r := range h.reports {
		if !slices.Contains(voters, node) {
			r.logEnd = r.members.entryID
		}
		if term = max(term, r.term); logEnd.before(r.logEnd) && !h.removed(node) {
			logEnd = r.logEnd
		}
	}
	return term, logEnd
}
