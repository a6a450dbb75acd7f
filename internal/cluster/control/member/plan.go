package member

import (
	"cmp"
	"slices"
)

// maxVoters lets two members fail. More would only slow every write.
const maxVoters = 5

// InitialVoters returns the founders that run an etcd member: both of two, or else the first one, three or five.
func InitialVoters(founders []string) []string { return founders[:votersFor(len(founders))] }

// votersFor prefers an odd number. But two nodes both vote, or one old disk could take the control data
// back. Their shards need both nodes anyway.
func votersFor(nodes int) int {
	n := max(1, min(nodes, maxVoters))
	if n == 2 {
		return n
	}
	return n - 1 + n%2
}

// A Node is a node of the cluster that runs an etcd member or could run one.
type Node struct {
	Address, Zone string
	Live          bool
	// Leaving says that it has been dead for long, or is drained or removed.
	Leaving bool
	absent  bool // it has not been live for absenceTimeout
}

// A change adds, promotes or removes one member.
type change struct {
	action action
	member memberInfo
}

type action int

const (
	noChange action = iota
	addMember
	promoteMember
	removeMember
)

// A clusterView is what the leader knows when it chooses the next membership change.
type clusterView struct {
	membership membership
	leader     string
	nodes      []Node          // in the order of preference as new members
	up         map[string]bool // the members that have just answered, and run
	caughtUp   bool            // the learner has caught up
}

// node returns what is known of an address. A founder that has yet to register
// counts as staying.
func (s clusterView) node(address string) (_ Node, registered bool) {
	if i := slices.IndexFunc(s.nodes, func(n Node) bool { return n.Address == address }); i >= 0 {
		return s.nodes[i], true
	}
	return Node{Address: address}, false
}

// leaving reports whether a member is to be replaced. While two voters are absent, as when a zone is lost, no
// other may fail. A member is cheap to move, so they are not given the time that their replicas get.
func (s clusterView) leaving(member memberInfo) bool {
	n, _ := s.node(member.Address)
	return n.Leaving || n.absent && slices.ContainsFunc(s.membership.voters(), func(voter memberInfo) bool {
		other, _ := s.node(voter.Address)
		return voter != member && other.absent
	})
}

func (s clusterView) down(member memberInfo) bool { return !s.up[member.Address] }

func (s clusterView) stayingVoters() []memberInfo {
	return slices.DeleteFunc(s.membership.voters(), s.leaving)
}

// size returns how many voters there should be. Once there have been several, it is never one, so that
// the control data does not depend on a single disk again.
func (s clusterView) size() int {
	staying := 0
	for _, n := range s.nodes {
		if !n.Leaving {
			staying++
		}
	}
	for _, member := range s.membership.Members {
		if _, registered := s.node(member.Address); !registered {
			staying++
		}
	}
	if len(s.membership.voters()) > 1 {
		staying = max(staying, 3)
	}
	return votersFor(staying)
}

func (s clusterView) needsVoter() bool { return s.size() > 1 && len(s.stayingVoters()) < s.size() }

// wants reports whether a node that is no voter should become one: because one is lacking, or because
// some zone has two voters more than the node's own. The fullest zone then loses one.
func (s clusterView) wants(address string) bool {
	if s.needsVoter() {
		return true
	}
	fullest := 0
	for _, voter := range s.membership.voters() {
		if n, _ := s.node(voter.Address); !n.Live {
			return false
		}
		fullest = max(fullest, s.votersInZone(voter.Address))
	}
	return fullest >= s.votersInZone(address)+2
}

// settled reports whether no change is due, whichever members are up.
func (s clusterView) settled() bool {
	n, found := s.candidate()
	return len(s.membership.Members) == len(s.membership.voters()) && len(s.membership.Members) <= s.size() && !(found && s.wants(n.Address))
}

// next returns the next change. No change leaves a bare majority where one more voter could fail
// before. No voter is added while one is down, except to replace a dead one.
func (s clusterView) next() change {
	voters := s.membership.voters()
	if i := slices.IndexFunc(s.membership.Members, func(member memberInfo) bool { return member.Learner }); i >= 0 {
		return s.nextWith(s.membership.Members[i], voters)
	}
	if len(voters) > s.size() {
		return change{removeMember, s.voterToRemove(voters)}
	}
	if n, found := s.candidate(); found && s.wants(n.Address) {
		return change{addMember, memberInfo{Address: n.Address, Learner: true}}
	}
	return change{}
}

// nextWith is next when there is a learner. A voter is removed only after its successor
// has been promoted, even if it is dead. Three voters must never become two: the removed
// voter and one other are a quorum until the leader has applied the change, and a
// restarted member does not wait for an answer from a removed one.
func (s clusterView) nextWith(learner memberInfo, voters []memberInfo) change {
	replacesDead := slices.ContainsFunc(voters, func(member memberInfo) bool { return s.down(member) && s.leaving(member) })
	switch {
	case s.down(learner) || s.leaving(learner) || !s.wants(learner.Address):
		return change{removeMember, learner}
	case !s.caughtUp:
		return change{}
	case len(voters)%2 == 0 || !slices.ContainsFunc(voters, s.down) || replacesDead:
		return change{promoteMember, learner}
	}
	return change{}
}

// voterToRemove returns the voter whose loss costs least.
func (s clusterView) voterToRemove(voters []memberInfo) memberInfo {
	return slices.MaxFunc(voters, func(a, b memberInfo) int {
		return cmp.Or(compareBool(s.down(a), s.down(b)), compareBool(s.leaving(a), s.leaving(b)),
			cmp.Compare(s.votersInZone(a.Address), s.votersInZone(b.Address)), compareBool(a.Address != s.leader, b.Address != s.leader))
	})
}

// candidate returns the best node to add: a live one in the zone that has the fewest voters.
func (s clusterView) candidate() (_ Node, found bool) {
	listed := map[string]int{}
	for _, member := range s.stayingVoters() {
		n, _ := s.node(member.Address)
		listed[n.Zone]++
	}
	free := slices.DeleteFunc(slices.Clone(s.nodes), func(n Node) bool {
		_, isMember := s.membership.find(n.Address)
		return isMember || n.Leaving || !n.Live
	})
	if len(free) == 0 {
		return Node{}, false
	}
	return slices.MinFunc(free, func(a, b Node) int { return cmp.Compare(listed[a.Zone], listed[b.Zone]) }), true
}

// votersInZone counts the staying voters in the zone of an address.
func (s clusterView) votersInZone(address string) (count int) {
	here, _ := s.node(address)
	for _, member := range s.stayingVoters() {
		if n, _ := s.node(member.Address); n.Zone == here.Zone {
			count++
		}
	}
	return count
}

// compareBool orders false before true.
func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
