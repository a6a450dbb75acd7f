package loadbalance

import (
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
)

func TestChoosingATransfer(t *testing.T) {
	even := Load{Percent: 55, Work: 5000}
	for _, c := range []struct {
		name  string
		own   Load
		moves []Transfer
		want  int // -1 for none
	}{
		{"even load, flat out", Load{100, 5000}, []Transfer{{Rate: 1600, Load: Load{95, 5000}}}, -1},
		{"a slow machine", Load{90, 5000}, []Transfer{{Rate: 1600, Load: Load{70, 5000}}, {Rate: 1600, Load: Load{45, 5000}}}, 1},
		{"a slow machine with time to spare", Load{50, 2500}, []Transfer{{Rate: 800, Load: Load{20, 2500}}}, -1},
		{"a hot shard sends its neighbour away", Load{95, 8500}, []Transfer{{Rate: 5000, Load: even}, {Rate: 1600, Load: even}}, 1},
		{"a hot shard would be as hot elsewhere", Load{80, 6900}, []Transfer{{Rate: 5000, Load: even}}, -1},
		{"unless that machine is faster", Load{95, 6900}, []Transfer{{Rate: 5000, Load: Load{30, 5000}}}, 0},
		{"an idle shard", Load{100, 5000}, []Transfer{{Rate: 1, Load: Load{5, 0}}}, -1},
		{"a shard whose traffic has just ended", Load{78, 25000}, []Transfer{{Rate: 150, Load: Load{67, 25000}}}, -1},
		{"its preferred leader is still busy", Load{30, 5000}, []Transfer{{Rate: 1600, Load: Load{35, 3400}, ToPreferred: true}}, -1},
		{"its preferred leader is calm", Load{10, 500}, []Transfer{{Rate: 160, Load: Load{5, 500}}, {Rate: 160, Load: Load{15, 340}, ToPreferred: true}}, 1},
	} {
		if got, found := Choose(c.own, c.moves); found != (c.want >= 0) || found && got != c.moves[c.want] {
			t.Errorf("%s: chose %+v, %v", c.name, got, found)
		}
	}
}

// With any steady traffic on three machines of different speeds, the transfers end.
func TestLoadBasedTransfersConverge(t *testing.T) {
	const nodes, shards = 3, 6
	rapid.Check(t, func(t *rapid.T) {
		price := rapid.SliceOfN(rapid.Float64Range(0.005, 0.01), nodes, nodes).Draw(t, "percent for a request a second")
		statements := rapid.SliceOfN(rapid.Float64Range(0, 5000), nodes, nodes).Draw(t, "statements")
		rates := rapid.SliceOfN(rapid.Float64Range(0, 5000), shards, shards).Draw(t, "rates")
		leaders := [shards]int{0, 1, 2, 0, 1, 2}
		loadOf := func(node int) Load {
			work := statements[node]
			for shard, leader := range leaders {
				if leader == node {
					work += rates[shard]
				}
			}
			return Load{Percent: uint32(min(100, 1+work*price[node])), Work: uint32(work)}
		}
		for turn, moved := 0, 0; turn < 100; turn++ {
			var moves []Transfer
			for i := range shards * nodes {
				if shard, peer := i/nodes, i%nodes; leaders[shard] == turn%nodes && peer != turn%nodes {
					moves = append(moves, Transfer{Shard: base.ShardID(shard), Rate: rates[shard], To: base.NodeID(peer), Load: loadOf(peer), ToPreferred: peer == shard%nodes})
				}
			}
			if m, found := Choose(loadOf(turn%nodes), moves); found {
				leaders[m.Shard], moved = int(m.To), moved+1
				if moved > 3*shards {
					t.Fatalf("%d moves, and the leaders are %v", moved, leaders)
				}
			}
		}
	})
}
