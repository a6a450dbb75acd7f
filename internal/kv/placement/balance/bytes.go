package balance

import (
	"cmp"
	"slices"

	"ledgerline/internal/base"
)

// A node gives bytes to another only if it has a fifth of the mean more, and at least minGapBytes more.
// The sizes of files change by some percent with every compaction, which must not move any data.
const (
	gapDivisor  = 5
	minGapBytes = 256 << 20
)

// PlanBytes evens out the nodes' bytes, given each shard's size. It is for a cluster in which Plan finds
// nothing to do, and it leaves the counts as they are: two nodes swap a larger replica for a smaller one.
// Each swap lowers the sum of the squares of the nodes' bytes, and costs no shard a zone. It returns the new
// assignments of the two shards of one swap, or none.
func PlanBytes(nodes []Node, assignments []Assignment, sizes []int64) map[int]Assignment {
	p := newPlanner(nodes, assignments, Limits{})
	if slices.ContainsFunc(assignments, Assignment.Moving) || len(p.usable) == 0 {
		return nil
	}
	held, bytes, total := map[base.NodeID][]int{}, map[base.NodeID]int64{}, int64(0)
	for shard, w := range assignments {
		for _, id := range w.Nodes {
			held[id], bytes[id], total = append(held[id], shard), bytes[id]+sizes[shard], total+sizes[shard]
		}
	}
	bySize := slices.SortedStableFunc(slices.Values(p.usable), func(a, b *host) int { return cmp.Compare(bytes[a.ID], bytes[b.ID]) })
	tolerated := max(total/int64(p.active)/gapDivisor, minGapBytes)
	for _, full := range slices.Backward(bySize) {
		for _, empty := range bySize {
			gap := bytes[full.ID] - bytes[empty.ID]
			if gap <= tolerated {
				break
			}
			if p.swap(full, empty, held, sizes, gap) {
				return p.edits
			}
		}
	}
	return nil
}

// swap makes the swap that leaves two nodes closest, of those whose shards clearly differ in size.
func (p *planner) swap(full, empty *host, held map[base.NodeID][]int, sizes []int64, gap int64) (found bool) {
	mayMove := func(shard int, from, to *host) bool {
		w := p.assignments[shard]
		return p.atRest(w) && !slices.Contains(w.Nodes, to.ID) && p.inZone(w, to.Zone, from) <= p.inZone(w, from.Zone, from)
	}
	var large, small int
	closest := gap
	for _, a := range held[full.ID] {
		for _, b := range held[empty.ID] {
			moved := sizes[a] - sizes[b]
			if left := max(gap-2*moved, 2*moved-gap); left < closest && moved > sizes[a]/gapDivisor && mayMove(a, full, empty) && mayMove(b, empty, full) {
				large, small, closest, found = a, b, left, true
			}
		}
	}
	if found {
		p.edit(large, p.moved(p.assignments[large], full, empty))
		p.edit(small, p.moved(p.assignments[small], empty, full))
	}
	return found
}
