package turn

import "testing"

func TestTurnsFitTheMachine(t *testing.T) {
	for _, c := range []struct {
		name  string
		cores int
		busy  bool
		work  Work
		want  int
	}{
		{name: "three nodes", cores: 12, work: Work{Nodes: 3}, want: 16},
		{name: "one node", cores: 12, work: Work{Nodes: 1}, want: 16},
		{name: "seven nodes", cores: 12, work: Work{Nodes: 7}, want: 6},
		{name: "the race detector", cores: 12, work: Work{Nodes: 3, Race: true}, want: 5},
		{name: "one node that is idle", cores: 12, work: Work{Nodes: 1, Cores: 0.1}, want: 48},
		{name: "three nodes that are idle", cores: 12, work: Work{Nodes: 3, Cores: 0.1}, want: 16},
		{name: "one node that keeps two cores busy", cores: 12, work: Work{Nodes: 1, Cores: 2}, want: 6},
		{name: "one node that keeps all cores busy", cores: 12, work: Work{Nodes: 1, Cores: 12}, want: 4},
		{name: "a busy machine", cores: 12, busy: true, work: Work{Nodes: 3}, want: 4},
		{name: "a small machine", cores: 1, busy: true, work: Work{Nodes: 3, Race: true}, want: 3},
		{name: "more nodes than fit", cores: 12, busy: true, work: Work{Nodes: 100}, want: 1},
	} {
		b := budget{dir: t.TempDir(), cores: c.cores, coresAreFree: func() bool { return !c.busy }}
		for _, when := range []string{"at first", "after those have ended"} {
			turns := takeAll(t, b, c.work)
			if len(turns) != c.want {
				t.Errorf("%s: %d turns %s, want %d", c.name, len(turns), when, c.want)
			}
			for _, turn := range turns {
				turn.End()
			}
		}
	}
}

func takeAll(t *testing.T, b budget, work Work) (turns []*Turn) {
	for {
		turn, err := b.try(work)
		if err != nil {
			t.Fatal(err)
		}
		if turn == nil {
			return turns
		}
		turns = append(turns, turn)
	}
}
