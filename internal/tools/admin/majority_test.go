package admin

import (
	"strings"
	"testing"
)

func TestANodeIsNeededUntilItsReplicaHasMoved(t *testing.T) {
	s := survey{Status: Status{
		Nodes:  []Node{{ID: 1, Live: true}, {ID: 2, Live: true}, {ID: 3, Live: true}, {ID: 4, State: "removed", Moving: 1}},
		Shards: []Shard{{Replicas: []int64{1, 2, 3}}},
	}}
	if !s.needed()[4] {
		t.Error("it is not needed, though its shard cannot move without a leader")
	}
	s.Nodes[2].Live = false
	if !s.needed()[3] {
		t.Error("the shard's other voter that is down is not needed")
	}
	s.Shards[0].Leader = 1
	if s.needed()[3] || s.needed()[4] {
		t.Error("it is needed, though its shard has a leader")
	}
}

func TestAdviceForNodesThatAreDownSaysWhatAnOldCopyCanLose(t *testing.T) {
	s := survey{Status: Status{Nodes: []Node{{ID: 1, Address: "a"}, {ID: 2, Address: "b"}, {ID: 3, Address: "c", Live: true}}}}
	_, forOne := s.absence("a")
	for _, remedy := range []string{forOne, s.bringBack([]string{"a", "b"})} {
		if !strings.Contains(remedy, "only one node") || !strings.Contains(remedy, "lose confirmed writes") {
			t.Errorf("the remedy is %q", remedy)
		}
	}
}
