package backfill

import (
	"maps"
	"testing"

	"ledgerline/internal/base"
)

// threeNodes has every shard on all of them.
type threeNodes struct{ oneShard }

func (threeNodes) Replicas(base.ShardID) []base.NodeID { return []base.NodeID{1, 2, 3} }

func TestOnlyQueuedTasksGoToNodesWithoutAQueue(t *testing.T) {
	type node struct{ begun, waiting int }
	for name, c := range map[string]struct {
		nodes       [3]node
		unreachable base.NodeID
		delivering  base.NodeID // all the tasks that it has begun
		want        map[base.NodeID]int
	}{
		"two are idle":          {nodes: [3]node{{2, 7}}, want: map[base.NodeID]int{1: 3, 2: 3, 3: 3}},
		"all have begun":        {nodes: [3]node{{6, 0}}, want: map[base.NodeID]int{1: 6}},
		"one has its own queue": {nodes: [3]node{{2, 8}, {1, 1}}, want: map[base.NodeID]int{1: 5, 2: 2, 3: 5}},
		"one only delivers":     {nodes: [3]node{{1, 3}, {5, 0}, {4, 0}}, delivering: 2, want: map[base.NodeID]int{1: 2, 2: 7, 3: 4}},
		"one is unreachable":    {nodes: [3]node{{2, 4}}, unreachable: 3, want: map[base.NodeID]int{1: 3, 2: 3}},
	} {
		poller := &groupPoller{interrupt: func() {}}
		d := &dispatcher{
			service: &Service{config: Config{Placement: threeNodes{}}}, unreachable: map[base.NodeID]bool{c.unreachable: true},
			pollers: map[base.NodeID]*groupPoller{1: poller, 2: poller, 3: poller}, phase: &phase{pending: map[base.ShardID]*pendingTask{}},
		}
		for i, n := range c.nodes {
			for k := range n.begun + n.waiting {
				shard, pending := base.ShardID(len(d.phase.pending)), &pendingTask{earlier: nodeResult{result: new(result)}}
				d.phase.pending[shard] = pending
				d.startTry(shard, pending, base.NodeID(i+1))
				var queued, delivering []uint64
				if k >= n.begun {
					queued = append(queued, d.lastTry)
				} else if base.NodeID(i+1) == c.delivering {
					delivering = append(delivering, d.lastTry)
				}
				d.phase.noteQueue(base.NodeID(i+1), pending.running, &pollReply{Queued: queued, Delivering: delivering})
			}
		}
		d.steal()
		got := map[base.NodeID]int{}
		for _, pending := range d.phase.pending {
			got[pending.running[0].Node] += len(pending.running)
		}
		if !maps.Equal(got, c.want) || len(poller.superseded) != d.phase.moved {
			t.Errorf("%s: the nodes have %v tasks, want %v; %d were moved and %d revoked", name, got, c.want, d.phase.moved, len(poller.superseded))
		}
	}
}
