package placement

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/control/controltest"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// nodesIn returns n nodes that take turns among so many zones.
func nodesIn(n, zones int) (nodes []control.Node) {
	for i := range n {
		nodes = append(nodes, control.Node{ID: transport.NodeID(i + 1), Zone: fmt.Sprint(i % zones), Live: true})
	}
	return nodes
}

// spread returns how many more the busiest of n nodes has than the idlest.
func spread(count map[transport.NodeID]int, n int) int {
	counts := append(slices.Collect(maps.Values(count)), make([]int, n-len(count))...)
	return slices.Max(counts) - slices.Min(counts)
}

func TestALayoutIsEvenAndHasFewPeers(t *testing.T) {
	for _, n := range []int{1, 2, 3, 4, 5, 6, 7, 8, 10, 11, 200, 400} {
		for _, shards := range []int{1, 4, 20, 64, 800} {
			replicas, leads, peers := map[transport.NodeID]int{}, map[transport.NodeID]int{}, map[transport.NodeID]set{}
			for _, nodes := range lay(nodesIn(n, 1), shards) {
				if distinct := slices.Compact(slices.Sorted(slices.Values(nodes))); len(distinct) != min(n, copies) {
					t.Fatalf("%d nodes, %d shards: a shard is on %v", n, shards, nodes)
				}
				leads[nodes[0]]++
				for _, node := range nodes {
					replicas[node]++
					if peers[node] = slices.Compact(slices.Sorted(slices.Values(append(peers[node], nodes...)))); len(peers[node]) > 5 {
						t.Fatalf("%d nodes, %d shards: node %d works with %v", n, shards, node, peers[node])
					}
				}
			}
			if spread(leads, n) > 1 || spread(replicas, n) > 2 {
				t.Errorf("%d nodes, %d shards: leads %v, replicas %v", n, shards, leads, replicas)
			}
		}
	}
}

func TestAShardSpansZones(t *testing.T) {
	for _, n := range []int{3, 4, 5, 6, 7, 8, 9, 400} {
		for _, zones := range []int{2, 3} {
			for _, nodes := range lay(nodesIn(n, zones), 40) {
				seen := map[int]bool{}
				for _, node := range nodes {
					seen[int(node-1)%zones] = true
				}
				if len(seen) != zones {
					t.Fatalf("%d nodes in %d zones: a shard is on %v", n, zones, nodes)
				}
			}
		}
	}
}

func open(t *testing.T, plane *control.Plane) *Map {
	t.Helper()
	m, err := Open(t.Context(), plane)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(control.Spawn(m.Run))
	return m
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func TestShardsOwnEqualRanges(t *testing.T) {
	m := open(t, controltest.Start(t).Join(control.Config{Shards: 4}))
	for hash, want := range map[uint64]store.ShardID{0: 0, 1<<62 - 1: 0, 1 << 62: 1, 1 << 63: 2, math.MaxUint64: 3} {
		if got := m.ShardOf(hash); got != want {
			t.Errorf("hash %x is on shard %d, want %d", hash, got, want)
		}
	}
}

func TestALoneNodeGrowsToThreeCopies(t *testing.T) {
	const shards = 3 * editsPerCommit
	etcd := controltest.Start(t)
	first := open(t, etcd.Join(control.Config{Shards: shards}))
	for range 3 {
		open(t, etcd.Join(control.Config{}))
	}
	await(t, "three copies", func() bool { return len(first.Replicas(shards-1)) == copies })
	leads := map[transport.NodeID]int{}
	for shard := range store.ShardID(shards) {
		nodes := first.Replicas(shard)
		if leads[nodes[0]]++; len(nodes) != copies || slices.Contains(nodes, 4) || len(first.Founders(shard)) != 1 {
			t.Fatalf("shard %d began on %v, and is on %v", shard, first.Founders(shard), nodes)
		}
	}
	if spread(leads, 3) > 0 {
		t.Fatalf("the leads are %v", leads)
	}
}

func TestAnEditOfAStaleMapIsRefused(t *testing.T) {
	plane := controltest.Start(t).Join(control.Config{Shards: 2})
	v := open(t, plane).current.Load()
	for _, want := range []error{nil, errRaced} {
		if _, err := v.commit(t.Context(), plane, v.takeShare(2)); err != want {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
}

func TestRemoveReplacesADeadNode(t *testing.T) {
	planes := controltest.Start(t).Found(4, control.Config{Shards: 8})
	m := open(t, planes[0])
	for node, code := range map[transport.NodeID]pgerr.Code{1: pgerr.ObjectInUse, 9: pgerr.UndefinedObject} {
		await(t, string(code), func() bool { return pgerr.Is(m.Remove(t.Context(), node), code) })
	}
	planes[3].Close()
	await(t, "the removal", func() bool { return m.Remove(t.Context(), 4) == nil })
	await(t, "word of it", func() bool { return m.Removed(4) })
	for shard := range store.ShardID(m.Shards()) {
		if nodes := m.Replicas(shard); len(nodes) != copies || slices.Contains(nodes, 4) {
			t.Fatalf("shard %d is on %v", shard, nodes)
		}
	}
	if _, err := (&view{shards: layout{{1, 2}}}).remove(2, nodesIn(3, 1)); !pgerr.Is(err, pgerr.NotInPrerequisiteState) {
		t.Fatalf("removing one of two copies: %v", err)
	}
}

func TestAStampNeverFalls(t *testing.T) {
	stamps := Stamps{controltest.Start(t).Join(control.Config{})}
	for _, step := range []struct{ report, want replica.Stamp }{
		{replica.Stamp{Number: 9}, replica.Stamp{Number: 9}},
		{replica.Stamp{Number: 10, Sealed: true}, replica.Stamp{Number: 10, Sealed: true}},
		{replica.Stamp{Number: 11}, replica.Stamp{Number: 11}},
		{replica.Stamp{Number: 10, Sealed: true}, replica.Stamp{Number: 11}},
	} {
		if err := stamps.Report(t.Context(), step.report); err != nil {
			t.Fatal(err)
		}
		if got, err := stamps.Load(t.Context()); err != nil || got != step.want {
			t.Fatalf("after a report of %v: %v, %v", step.report, got, err)
		}
	}
}
