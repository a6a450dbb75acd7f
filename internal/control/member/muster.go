package member

import (
	"context"
	"slices"

	"ledgerline/internal/control/inquiry"
)

// maxHops bounds how often one muster follows a roster to members that it has
// not asked yet.
const maxHops = 4

// A status is what a node tells the others about its part in etcd, if it has any.
type status struct {
	Address string
	ID      uint64 // of the seat that its disk or its server is for
	Roster  roster // the newest that it has applied
	Cluster uint64 // etcd's own ID of the cluster; 0 with an empty disk
	Running bool   // its server has been started, and so may vote
	Leader  bool
	Log     position // on its disk, if it is not running
}

// holds reports whether the status is that of a seat's holder, and not of one who
// had an earlier seat at the same address.
func (s status) holds(seat seat) bool {
	return s.Address == seat.Address && (s.ID == seat.ID || s.ID == 0 || seat.ID == 0)
}

// A muster is all that one node has just heard.
type muster struct {
	self   status
	others []status
	newest status // whose roster counts
}

// muster asks whoever may be a member, and then whoever they name.
func (m *Member) muster(ctx context.Context) muster {
	heard := muster{self: m.status()}
	heard.newest = heard.self
	asked := []string{m.Address}
	for range maxHops {
		next := slices.Concat(addresses(heard.newest.Roster.Seats), m.Known(), m.callers())
		for _, s := range heard.others {
			next = append(next, addresses(s.Roster.Seats)...)
		}
		slices.Sort(next)
		next = slices.DeleteFunc(slices.Compact(next), func(address string) bool { return slices.Contains(asked, address) })
		if len(next) == 0 {
			break
		}
		asked = append(asked, next...)
		heard.add(inquiry.Gather[status](ctx, next, statusPath, statusTimeout))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.heardOf = addresses(heard.newest.Roster.Seats)
	return heard
}

func (h *muster) add(statuses []status) {
	for _, s := range statuses {
		// The membership never shrinks to one. A lone leader is an old copy of the
		// first member, that has started while the others were down.
		forked := s.Leader && len(s.Roster.voters()) == 1 && h.self.Roster.Index > 0 && len(h.self.Roster.voters()) > 2
		if s.Address == h.self.Address || forked {
			continue
		}
		if h.others = append(h.others, s); h.supersededBy(s) {
			h.newest = s
		}
	}
}

// supersededBy reports whether a status has a better claim to name the members.
func (h *muster) supersededBy(s status) bool {
	if s.Roster.Index == 0 {
		return false
	}
	if h.newest.Cluster == 0 || h.newest.Cluster == s.Cluster {
		return s.Roster.Index > h.newest.Roster.Index
	}
	// With an empty disk, a node belongs to the cluster that has a seat for it.
	_, seated := s.Roster.find(h.self.Address)
	_, seatedAlready := h.newest.Roster.find(h.self.Address)
	return h.self.Cluster == 0 && seated && !seatedAlready
}

// isLed reports whether the newest roster's cluster has a leader.
func (h muster) isLed() bool {
	return slices.ContainsFunc(h.others, func(s status) bool { return s.Leader && s.Cluster == h.newest.Cluster })
}

// reports returns what the voters have said, for decide. This node must be one.
func (h muster) reports() (self report, others []report) {
	voters := h.newest.Roster.voters()
	members := addresses(voters)
	for _, s := range append([]status{h.self}, h.others...) {
		i := slices.Index(members, s.Address)
		if i < 0 || h.newest.Roster.Index == 0 && s.Cluster == 0 && !slices.Equal(addresses(s.Roster.Seats), members) {
			continue // not a voter, or given another list of founders
		}
		r := report{Members: members, Self: i}
		if s.holds(voters[i]) || s.Cluster != h.newest.Cluster {
			r.Cluster, r.Running, r.Leader, r.Log = s.Cluster, s.Running, s.Leader, s.Log
		}
		if s.Address == h.self.Address {
			self = r
		} else {
			others = append(others, r)
		}
	}
	return self, others
}

// isDivided reports whether a majority of the voters run, but some go by another
// roster. They may then need the vote of one more: see rule 4.
func (h muster) isDivided() bool {
	voters := h.newest.Roster.voters()
	running, divided := 0, false
	for _, s := range h.others {
		if s.Running && s.Cluster == h.newest.Cluster && slices.ContainsFunc(voters, s.holds) {
			running++
			divided = divided || s.Roster.Index > 0 && !slices.Equal(s.Roster.voters(), voters)
		}
	}
	return divided && running > len(voters)/2
}

// silent returns the addresses of the other voters that sent no status.
func (h muster) silent() []string {
	return slices.DeleteFunc(addresses(h.newest.Roster.voters()), func(address string) bool {
		return address == h.self.Address || slices.ContainsFunc(h.others, func(s status) bool { return s.Address == address })
	})
}
