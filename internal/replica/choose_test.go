package replica

import (
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

func TestChoosingAMove(t *testing.T) {
	even := load{percent: 55, work: 5000}
	for _, c := range []struct {
		name  string
		own   load
		moves []move
		want  int // -1 for none
	}{
		{"even load, flat out", load{100, 5000}, []move{{rate: 1600, load: load{95, 5000}}}, -1},
		{"a slow machine", load{90, 5000}, []move{{rate: 1600, load: load{70, 5000}}, {rate: 1600, load: load{45, 5000}}}, 1},
		{"a slow machine with time to spare", load{50, 2500}, []move{{rate: 800, load: load{20, 2500}}}, -1},
		{"a hot shard sends its neighbour away", load{95, 8500}, []move{{rate: 5000, load: even}, {rate: 1600, load: even}}, 1},
		{"a hot shard would be as hot elsewhere", load{80, 6900}, []move{{rate: 5000, load: even}}, -1},
		{"unless that machine is faster", load{95, 6900}, []move{{rate: 5000, load: load{30, 5000}}}, 0},
		{"an idle lead", load{100, 5000}, []move{{rate: 1, load: load{5, 0}}}, -1},
		{"a lead whose traffic has just ended", load{78, 25000}, []move{{rate: 150, load: load{67, 25000}}}, -1},
		{"its home is still busy", load{30, 5000}, []move{{rate: 1600, load: load{35, 3400}, homeward: true}}, -1},
		{"its home is calm", load{10, 500}, []move{{rate: 160, load: load{5, 500}}, {rate: 160, load: load{15, 340}, homeward: true}}, 1},
	} {
		if got, found := choose(c.own, c.moves); found != (c.want >= 0) || found && got != c.moves[c.want] {
			t.Errorf("%s: chose %+v, %v", c.name, got, found)
		}
	}
}

// Three machines of different speeds, with any steady traffic, come to rest.
func TestLeadsComeToRest(t *testing.T) {
	const nodes, shards = 3, 6
	rapid.Check(t, func(t *rapid.T) {
		price := rapid.SliceOfN(rapid.Float64Range(0.005, 0.01), nodes, nodes).Draw(t, "percent for a request a second")
		statements := rapid.SliceOfN(rapid.Float64Range(0, 5000), nodes, nodes).Draw(t, "statements")
		rates := rapid.SliceOfN(rapid.Float64Range(0, 5000), shards, shards).Draw(t, "rates")
		leaders := [shards]int{0, 1, 2, 0, 1, 2}
		loadOf := func(node int) load {
			work := statements[node]
			for shard, leader := range leaders {
				if leader == node {
					work += rates[shard]
				}
			}
			return load{percent: uint32(min(100, 1+work*price[node])), work: uint32(work)}
		}
		for turn, moved := 0, 0; turn < 100; turn++ {
			var moves []move
			for i := range shards * nodes {
				if shard, peer := i/nodes, i%nodes; leaders[shard] == turn%nodes && peer != turn%nodes {
					moves = append(moves, move{group: &Group{shard: store.ShardID(shard)}, rate: rates[shard], to: transport.NodeID(peer), load: loadOf(peer), homeward: peer == shard%nodes})
				}
			}
			if m, found := choose(loadOf(turn%nodes), moves); found {
				if leaders[m.group.shard], moved = int(m.to), moved+1; moved > 3*shards {
					t.Fatalf("%d moves, and the leaders are %v", moved, leaders)
				}
			}
		}
	})
}
