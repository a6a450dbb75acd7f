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
