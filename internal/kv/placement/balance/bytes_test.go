package balance

import (
	"maps"
	"slices"
	"testing"

	"ledgerline/internal/base"
)

func TestSwapsEvenOutBytesAndLeaveTheCounts(t *testing.T) {
	var nodes []Node
	for id := range base.NodeID(6) {
		nodes = append(nodes, Node{ID: id + 1, Zone: string(rune('a' + id%3)), Live: true})
	}
	assignments := Bootstrap(nodes, 24)
	sizes := slices.Repeat([]int64{1 << 30}, len(assignments))
	if edits := PlanBytes(nodes, assignments, sizes); len(edits) > 0 {
		t.Fatalf("shards of one size are moved: %v", edits)
	}
	for shard, w := range assignments {
		if slices.Contains(w.Nodes, 1) {
			sizes[shard] *= 2
		}
	}
	for rounds := 0; ; rounds++ {
		edits := Plan(nodes, assignments, Limits{4, 64})
		if slices.ContainsFunc(slices.Collect(maps.Values(edits)), Assignment.Moving) || rounds > 100 {
			t.Fatalf("after %d rounds the counts call for %v", rounds, edits)
		} else if len(edits) == 0 {
			edits = PlanBytes(nodes, assignments, sizes)
		}
		if len(edits) == 0 {
			break
		}
		for shard, w := range edits {
			assignments[shard] = w.Settled()
		}
	}
	bytes := make([]int64, len(nodes))
	for shard, w := range assignments {
		for _, id := range w.Nodes {
			bytes[id-1] += sizes[shard] >> 30
		}
	}
	if slices.Max(bytes)-slices.Min(bytes) > 18/gapDivisor {
		t.Errorf("the nodes have %v GB", bytes)
	}
}
