package member

import (
	"slices"
	"testing"
)

func TestAColdStartWaitsOnlyWhileHalfOfTheOtherNodesAreSilent(t *testing.T) {
	voters := []string{"a", "b", "c"}
	for _, c := range []struct {
		others, silent int
		waits          bool
	}{{0, 0, false}, {1, 0, false}, {1, 1, true}, {2, 0, false}, {2, 1, true}, {3, 1, false}, {3, 2, true}, {4, 1, false}, {4, 2, true}} {
		others := []string{"w", "x", "y", "z"}[:c.others]
		self := status{Address: "a", Cluster: 1, Membership: unconfirmedMembership(voters)}
		heard := discovery{self: self, newest: self}
		for _, address := range slices.Concat(voters[1:], others[c.silent:]) {
			heard.others = append(heard.others, status{Address: address, Voters: voters})
		}
		st := startup{Member: &Member{Config: Config{Others: slices.Concat(voters[1:], others)}}}
		var want []string
		if c.waits {
			want = others[:c.silent]
		}
		if got := st.awaitedOthers(heard); !slices.Equal(got, want) {
			t.Errorf("with %d of %d silent, it waits for %v, want %v", c.silent, c.others, got, want)
		}
	}
}

func TestOnlyALeaverThatKnowsOfLaterMembersHoldsUpAColdStart(t *testing.T) {
	voters := []string{"a", "b", "c"}
	for name, c := range map[string]struct {
		leaver status
		waits  bool
	}{
		"later members":   {status{Home: 1, Voters: []string{"x", "y", "z"}}, true},
		"earlier members": {status{Home: 1, Voters: []string{"left", "gone", "lost"}}, false},
		"another cluster": {status{Home: 2, Voters: []string{"x", "y", "z"}}, false},
	} {
		c.leaver.Address = "left"
		self := status{Address: "a", Cluster: 1, Home: 1, Membership: unconfirmedMembership(voters)}
		st := startup{Member: &Member{Config: Config{Others: voters[1:], Leavers: []string{"left", "gone", "lost"}, Known: func() []string { return voters }}}}
		if got := st.awaitedOthers(discovery{self: self, newest: self, others: []status{c.leaver}}); (got != nil) != c.waits {
			t.Errorf("%s: it waits for %v", name, got)
		}
	}
}
