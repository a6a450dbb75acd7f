package backfill

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/net/relay"
)

// A ring has each shard on three neighbouring nodes.
type ring struct {
	oneShard
	nodes int
}

func (r ring) Replicas(shard base.ShardID) (nodes []base.NodeID) {
	for i := range 3 {
		nodes = append(nodes, base.NodeID(1+(int(shard)+i)%r.nodes))
	}
	return nodes
}

// A modelFleet runs a real dispatcher's scan phase on imagined nodes, with three shards each, on synctest's clock.
// A node shares its speed among its tasks.
type modelFleet struct {
	nodes int
	speed func(base.NodeID) int64  // rows in a modelTick
	rows  func(base.ShardID) int64 // 1,000 take a second for each node, at a speed of 30
}

const modelTick = 10 * time.Millisecond

func (f modelFleet) scan(t *testing.T) (took time.Duration, repeated int) {
	d := &dispatcher{
		service: &Service{config: Config{Placement: ring{nodes: f.nodes}}}, controls: func() Controls { return Controls{} },
		pollers: map[base.NodeID]*groupPoller{}, nodeCounters: map[base.NodeID]counters{}, unreachable: map[base.NodeID]bool{},
	}
	for i := range 3 * f.nodes {
		node := base.NodeID(1 + i%f.nodes)
		d.shards, d.pollers[node] = append(d.shards, base.ShardID(i)), &groupPoller{group: relay.Group{node}, interrupt: func() {}}
	}
	ctx, ended := context.WithCancel(t.Context())
	began := time.Now()
	go func() {
		defer ended()
		if _, err := d.runPhase(ctx, scanTask, nil); err != nil {
			t.Error(err)
		}
	}()
	done, spent := map[uint64]int64{}, map[uint64]time.Duration{}
	for ctx.Err() == nil {
		time.Sleep(modelTick)
		synctest.Wait()
		for node, l := range d.pollers {
			var request pollRequest
			d.fillPoll(l, &request, func() {})
			reply := pollReply{Counters: d.nodeCounters[node]}
			for _, a := range request.Tasks {
				rows := min(f.speed(node)/int64(len(request.Tasks)), f.rows(a.Shard)-done[a.Try])
				done[a.Try], spent[a.Try], reply.Counters.Scanned = done[a.Try]+rows, spent[a.Try]+modelTick, reply.Counters.Scanned+rows
				if done[a.Try] == f.rows(a.Shard) {
					reply.Ended = append(reply.Ended, taskReport{Shard: a.Shard, Try: a.Try, Result: &result{Times: taskTimes{Took: spent[a.Try]}}})
				}
			}
			d.handleReply(l, relay.Answer[pollReply]{Node: node, Reply: &reply}, request.Tasks)
		}
		synctest.Wait()
	}
	return time.Since(began), len(done) - len(d.shards)
}

func TestOnlySlowNodesInATailAreRacedEarly(t *testing.T) {
	speeds := func(usual, slow int64, slowNodes ...base.NodeID) func(base.NodeID) int64 {
		return func(node base.NodeID) int64 {
			if slices.Contains(slowNodes, node) {
				return slow
			}
			return usual
		}
	}
	even := func(base.ShardID) int64 { return 1000 }
	uneven := func(shard base.ShardID) int64 {
		if shard%23 == 7 {
			return 12_000
		}
		return 1000
	}
	for name, c := range map[string]struct {
		fleet    modelFleet
		within   time.Duration
		repeated int
	}{
		"a slow node":                 {modelFleet{30, speeds(30, 3, 5), even}, 2800 * time.Millisecond, 3},
		"slow neighbours":             {modelFleet{30, speeds(30, 3, 5, 6), even}, 3200 * time.Millisecond, 6},
		"a stopped node":              {modelFleet{30, speeds(90, 0, 5), even}, 1200 * time.Millisecond, 3},
		"a node that is a bit slow":   {modelFleet{30, speeds(30, 18, 5), even}, 1800 * time.Millisecond, 0},
		"large shards":                {modelFleet{30, speeds(30, 30), uneven}, 4800 * time.Millisecond, 0},
		"all are slow":                {modelFleet{30, speeds(3, 3), even}, 10100 * time.Millisecond, 0},
		"a third is slow":             {modelFleet{6, speeds(90, 15, 1, 4), even}, 2100 * time.Millisecond, 0},
		"one of three is slow":        {modelFleet{3, speeds(90, 15, 2), even}, 2100 * time.Millisecond, 0},
		"one of three stops for good": {modelFleet{3, speeds(90, 0, 2), even}, 2700 * time.Millisecond, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			took, repeated := c.fleet.scan(t)
			if took > c.within || repeated != c.repeated {
				t.Errorf("%s: %d tasks were repeated in %v, want %d within %v", name, repeated, took, c.repeated, c.within)
			}
		})
	}
}
