package loadbalance

import "testing"

func TestOnlyAShardThatFitsNowhereIsSplit(t *testing.T) {
	idle := Load{Percent: 10}
	for _, c := range []struct {
		name  string
		own   Load
		moves []Transfer
		split bool
	}{
		{"a node's only shard, beside a new node", Load{100, 9000}, []Transfer{{Shard: 3, Rate: 9000, Load: idle}}, true},
		{"at half of the peak", Load{55, 4500}, []Transfer{{Shard: 3, Rate: 4500, Load: idle}}, false},
		{"all nodes are busy, or share their cores", Load{100, 9000}, []Transfer{{Shard: 3, Rate: 9000, Load: Load{90, 9000}}}, false},
		{"a transfer will do", Load{100, 9000}, []Transfer{{Shard: 3, Rate: 7000, Load: idle}, {Shard: 4, Rate: 2000, Load: idle}}, false},
		{"another process takes the cores", Load{100, 100}, []Transfer{{Shard: 3, Rate: 100, Load: idle}}, false},
		{"during a build", Load{}, []Transfer{{Shard: 3, Rate: 9000, Load: idle}}, false},
	} {
		var s Surplus
		for range splitAfter - 1 {
			if _, tooBusy := s.Observe(c.own, c.moves); tooBusy {
				t.Fatalf("%s: it is too soon", c.name)
			}
		}
		if shard, tooBusy := s.Observe(c.own, c.moves); tooBusy != c.split || tooBusy && shard != 3 {
			t.Errorf("%s: got shard %d and %t", c.name, shard, tooBusy)
		}
		s.Observe(Load{70, 9000}, c.moves)
		if _, tooBusy := s.Observe(c.own, c.moves); tooBusy {
			t.Errorf("%s: a lull is forgotten", c.name)
		}
	}
}
