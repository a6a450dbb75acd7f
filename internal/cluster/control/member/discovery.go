package member

import (
	"context"
	"slices"

	"ledgerline/internal/cluster/control/peerhttp"
)

// maxHops bounds how many times one discovery goes on to ask members that an answer has named.
const maxHops = 5

// A status is what a node tells the others about its etcd member, if it has one.
type status struct {
	Address    string
	ID         uint64     // the member ID of its disk or its server
	Membership membership // the newest that it knows to be committed
	Cluster    uint64     // etcd's own ID of the cluster; 0 with an empty disk
	Running    bool       // its server has been started, and so may vote
	Leader     bool

	// These are read from its log. A running member has them current only at logPath.
	Log        position
	Term       uint64 // the highest Raft term that it has stored
	Installing bool   // its database has yet to take in a snapshot, so Membership may be far behind Log

	Damaged     bool     `json:",omitempty"` // its files cannot be used, so it knows that it has forgotten its log
	Recovered   bool     // it runs, and filters no Raft messages (filter.go)
	CaughtUp    bool     `json:",omitempty"` // it runs, and has had a leader since it started
	Voters      []string `json:",omitempty"` // as its node last heard of them, whatever its own disk has
	FirstMember string   `json:",omitempty"` // as in its Config
	Home        uint64   `json:",omitempty"` // likewise
}

// holds reports whether the status comes from the given member, and not from an earlier member at the
// same address.
func (s status) holds(member memberInfo) bool {
	return s.Address == member.Address && (s.ID == member.ID || s.ID == 0 || member.ID == 0)
}

// isCopyOf reports whether two statuses are of one member. Only a lone node may change its address, so at
// two addresses they are separate databases that began as copies of one directory.
func (s status) isCopyOf(other status) bool {
	return s.ID != 0 && s.ID == other.ID && s.Cluster == other.Cluster
}

// isSoleVoter reports whether the member is the only voter of its own membership.
func (s status) isSoleVoter() bool {
	voters := s.Membership.voters()
	return len(voters) == 1 && voters[0].ID == s.ID
}

// A discovery holds the statuses that one node has just gathered.
type discovery struct {
	self   status
	others []status
	newest status // the status with the newest membership
	// witnesses have proved that the node's disk is current (clean_stop.go).
	witnesses []memberInfo
}

// discover asks every node that may be a member for its status, and then every member that those name.
// If it finds a cluster without a leader, it also asks the further nodes, which may know of later members.
func (m *Member) discover(ctx context.Context, further ...string) discovery {
	heard := discovery{self: m.status()}
	heard.newest = heard.self
	asked := []string{m.Address}
	for range maxHops {
		next := slices.Concat(addresses(heard.newest.Membership.Members), m.Known(), m.DiscoveredMembers(), m.callers())
		if len(heard.newest.Membership.voters()) == 1 {
			next = append(next, m.Peers...)
		}
		for _, s := range heard.others {
			next = slices.Concat(next, addresses(s.Membership.Members), s.Voters)
		}
		slices.Sort(next)
		next = slices.DeleteFunc(slices.Compact(next), func(address string) bool { return slices.Contains(asked, address) })
		if len(next) == 0 && heard.newest.Cluster != 0 && !heard.hasLeader() {
			next = slices.DeleteFunc(slices.Clone(further), func(address string) bool { return slices.Contains(asked, address) })
		}
		if len(next) == 0 {
			break
		}
		asked = append(asked, next...)
		heard.add(m.withoutForks(peerhttp.Gather[status](ctx, m.Dial, next, statusPath, statusTimeout)))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.discovered = addresses(heard.newest.Membership.Members)
	return heard
}

func (h *discovery) add(statuses []status) {
	for _, s := range statuses {
		if s.Address == h.self.Address || s.isCopyOf(h.self) {
			continue
		}
		h.others = append(h.others, s)
		if h.supersededBy(s) {
			h.newest = s
		}
	}
}

// supersededBy reports whether a status has a newer membership than any so far.
func (h *discovery) supersededBy(s status) bool {
	if s.Membership.Index == 0 {
		return false
	}
	if h.newest.Cluster == 0 || h.newest.Cluster == s.Cluster {
		return s.Membership.Index > h.newest.Membership.Index
	}
	// A node with an empty disk belongs to the cluster that lists it as a member.
	_, listed := s.Membership.find(h.self.Address)
	_, listedAlready := h.newest.Membership.find(h.self.Address)
	return h.self.Cluster == 0 && listed && !listedAlready
}

// hasLeader reports whether the newest membership's cluster has a leader.
func (h discovery) hasLeader() bool {
	return slices.ContainsFunc(h.others, func(s status) bool { return s.Leader && s.Cluster == h.newest.Cluster })
}

// voterReports returns the input of decide. This node must be a voter.
func (h discovery) voterReports() (self voterReport, others []voterReport) {
	voters := h.newest.Membership.voters()
	members := addresses(voters)
	for _, s := range append([]status{h.self}, h.others...) {
		i := slices.Index(members, s.Address)
		if i < 0 || h.newest.Membership.Index == 0 && s.Cluster == 0 && !slices.Equal(addresses(s.Membership.Members), members) {
			continue // not a voter, or given another list of founders
		}
		r := voterReport{Members: members, Self: i}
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

// mayBeFormerMember reports whether the node last knew of voters without itself, and half of
// them or more are silent. A former member empties its disk when it is added again, and so
// loses the proof that it was removed. It must not then follow an old disk that still names it.
func (h discovery) mayBeFormerMember(known []string) bool {
	return len(known) > 0 && !slices.Contains(known, h.self.Address) && 2*len(h.silentAmong(known)) >= len(known)
}

// silentAmong returns those of the addresses from which no status came.
func (h discovery) silentAmong(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return address == h.self.Address || slices.ContainsFunc(h.others, func(s status) bool { return s.Address == address })
	})
}
