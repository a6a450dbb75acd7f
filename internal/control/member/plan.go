package member

import (
	"cmp"
	"slices"
)

// maxVoters lets two members fail. More would only slow every write.
const maxVoters = 5

// Among returns the founders that embed etcd: the first one, three or five.
func Among(founders []string) []string { return founders[:votersFor(len(founders))] }

func votersFor(nodes int) int {
	n := max(1, min(nodes, maxVoters))
	return n - 1 + n%2
}

// A Node is a node of the cluster, as one that has a seat or could have one.
type Node struct {
	Address, Zone string
	Live          bool
	// Leaving says that it has been dead for long, or is drained or removed.
	Leaving bool
}

// A move is one change of the membership.
type move struct {
	action action
	seat   seat
}

type action int

const (
	stay action = iota
	enlist
	promote
	dismiss
)

// A situation is what the leader knows when it chooses a move.
type situation struct {
	roster   roster
	leader   string
	nodes    []Node          // in the order in which they are to be offered a seat
	up       map[string]bool // the seats whose holders have just answered, and run
	caughtUp bool            // the learner has
}

// node returns what is known of an address. A founder that has yet to register
// counts as staying.
func (s situation) node(address string) (_ Node, registered bool) {
	if i := slices.IndexFunc(s.nodes, func(n Node) bool { return n.Address == address }); i >= 0 {
		return s.nodes[i], true
	}
	return Node{Address: address}, false
}

func (s situation) leaving(seat seat) bool {
	n, _ := s.node(seat.Address)
	return n.Leaving
}

func (s situation) down(seat seat) bool { return !s.up[seat.Address] }

func (s situation) stayingVoters() []seat { return slices.DeleteFunc(s.roster.voters(), s.leaving) }

// size returns how many voters there should be. Once there have been several, it
// is never one: a single disk must not again be all that there is.
func (s situation) size() int {
	staying := 0
	for _, n := range s.nodes {
		if !n.Leaving {
			staying++
		}
	}
	for _, seat := range s.roster.Seats {
		if _, registered := s.node(seat.Address); !registered {
			staying++
		}
	}
	if len(s.roster.voters()) > 1 {
		staying = max(staying, 3)
	}
	return votersFor(staying)
}

func (s situation) shortHanded() bool { return s.size() > 1 && len(s.stayingVoters()) < s.size() }

// settled reports whether there is no move to make, whoever is up.
func (s situation) settled() bool {
	_, found := s.candidate()
	return len(s.roster.Seats) == len(s.roster.voters()) && len(s.roster.Seats) <= s.size() && !(found && s.shortHanded())
}

// next returns the next move. None takes away the majority's last spare voter,
// or calls for a larger majority while a voter is down.
func (s situation) next() move {
	voters := s.roster.voters()
	if i := slices.IndexFunc(s.roster.Seats, func(seat seat) bool { return seat.Learner }); i >= 0 {
		return s.nextWith(s.roster.Seats[i], voters)
	}
	if len(voters) > s.size() {
		return move{dismiss, s.mostSpare(voters)}
	}
	if n, found := s.candidate(); found && s.shortHanded() {
		return move{enlist, seat{Address: n.Address, Learner: true}}
	}
	return move{}
}

// nextWith is next when there is a learner. Between an even number of voters and
// the odd one above it, the majority stays the same. So a dead voter goes before
// its successor is promoted, and a live one after.
func (s situation) nextWith(learner seat, voters []seat) move {
	dead := slices.IndexFunc(voters, func(seat seat) bool { return s.down(seat) && s.leaving(seat) })
	switch {
	case s.down(learner) || s.leaving(learner) || !s.shortHanded():
		return move{dismiss, learner}
	case !s.caughtUp:
		return move{}
	case len(voters)%2 == 0 || !slices.ContainsFunc(voters, s.down):
		return move{promote, learner}
	case dead >= 0:
		return move{dismiss, voters[dead]}
	}
	return move{}
}

// mostSpare returns the voter whose loss costs least.
func (s situation) mostSpare(voters []seat) seat {
	return slices.MaxFunc(voters, func(a, b seat) int {
		return cmp.Or(compareTruth(s.down(a), s.down(b)), compareTruth(s.leaving(a), s.leaving(b)),
			cmp.Compare(s.neighbours(a.Address), s.neighbours(b.Address)), compareTruth(a.Address != s.leader, b.Address != s.leader))
	})
}

// candidate returns the first node without a seat in the zone that has the fewest.
func (s situation) candidate() (_ Node, found bool) {
	seated := map[string]int{}
	for _, seat := range s.stayingVoters() {
		n, _ := s.node(seat.Address)
		seated[n.Zone]++
	}
	free := slices.DeleteFunc(slices.Clone(s.nodes), func(n Node) bool {
		_, hasSeat := s.roster.find(n.Address)
		return hasSeat || n.Leaving || !n.Live
	})
	if len(free) == 0 {
		return Node{}, false
	}
	return slices.MinFunc(free, func(a, b Node) int { return cmp.Compare(seated[a.Zone], seated[b.Zone]) }), true
}

// neighbours counts the staying voters in the zone of an address.
func (s situation) neighbours(address string) (count int) {
	here, _ := s.node(address)
	for _, seat := range s.stayingVoters() {
		if n, _ := s.node(seat.Address); n.Zone == here.Zone {
			count++
		}
	}
	return count
}

// compareTruth orders false before true.
func compareTruth(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
