package placement

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/control"
	"ledgerline/internal/control/controltest"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/placement/balance"
	"ledgerline/internal/replica"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/transport/transporttest"
)

// A member is a node with a map and a balancer, whose shards settle as soon as they are asked.
type member struct {
	*Map
	stop func()
}

type fleet struct {
	*testing.T
	etcd    *controltest.Etcd
	network *transporttest.Network
	laggard transport.NodeID // it never catches up
}

func newFleet(t *testing.T) *fleet {
	return &fleet{T: t, etcd: controltest.Start(t), network: transporttest.NewNetwork(t)}
}

func (f *fleet) headway(_ store.ShardID, nodes []transport.NodeID) replica.Headway {
	if slices.Contains(nodes, f.laggard) {
		return replica.Headway{Stalled: 2 * time.Hour}
	}
	return replica.Headway{Settled: true}
}

// follow opens a node's map, and keeps it current.
func (f *fleet) follow(plane *control.Plane) (*Map, *transport.Transport) {
	f.Helper()
	m, err := Open(f.Context(), plane)
	if err != nil {
		f.Fatal(err)
	}
	peers := f.network.Start(plane.Self())
	f.Cleanup(control.Spawn(func(ctx context.Context) { m.Run(ctx, peers) }))
	return m, peers
}

func (f *fleet) start(plane *control.Plane) member {
	f.Helper()
	m, peers := f.follow(plane)
	balancer := &Balancer{
		Map: m, Transport: peers, DeadAfter: time.Hour,
		Headway: f.headway, Full: func() bool { return false },
	}
	stop := control.Spawn(balancer.Run)
	f.Cleanup(stop)
	return member{m, func() { stop(); plane.Close() }}
}

func (f *fleet) found(nodes, shards int) (members []member) {
	for _, plane := range f.etcd.Found(nodes, control.Config{Shards: shards}) {
		members = append(members, f.start(plane))
	}
	return members
}

// awaitReplicas waits until nothing moves, and nodes 1, 2, ... have so many replicas.
func (m member) awaitReplicas(t *testing.T, counts ...int) {
	t.Helper()
	await(t, fmt.Sprint("replicas ", counts), func() bool {
		holdings := m.current.Load().holdings()
		for i, count := range counts {
			if h := holdings[transport.NodeID(i+1)]; h.Replicas != count || h.Moving > 0 {
				return false
			}
		}
		return true
	})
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
	m := newFleet(t).found(1, 4)[0]
	for hash, want := range map[uint64]store.ShardID{0: 0, 1<<62 - 1: 0, 1 << 62: 1, 1 << 63: 2, math.MaxUint64: 3} {
		if got := m.ShardOf(hash); got != want {
			t.Errorf("hash %x is on shard %d, want %d", hash, got, want)
		}
	}
}

func TestALoneNodeGrowsToThreeCopies(t *testing.T) {
	t.Parallel()
	const shards = 12
	f := newFleet(t)
	first := f.found(1, shards)[0]
	for range 2 {
		f.start(f.etcd.Join(control.Config{}))
	}
	first.awaitReplicas(t, shards, shards, shards)
	await(t, "even leads", func() bool {
		leads := map[transport.NodeID]int{}
		for shard := range store.ShardID(shards) {
			leads[first.Replicas(shard)[0]]++
		}
		return maps.Equal(leads, map[transport.NodeID]int{1: shards / 3, 2: shards / 3, 3: shards / 3})
	})
	for shard := range store.ShardID(shards) {
		if founders := first.Founders(shard); len(founders) != 1 {
			t.Fatalf("shard %d began on %v", shard, founders)
		}
	}
}

// moveAll returns edits that put every shard on one node.
func moveAll(m *Map, node transport.NodeID) (edits []clientv3.Op) {
	for shard := range m.Shards() {
		edits = append(edits, setWish(shard, balance.Wish{Nodes: []transport.NodeID{node}}))
	}
	return edits
}

func TestAnEditOfAStaleMapIsRefused(t *testing.T) {
	f := newFleet(t)
	m, _ := f.follow(f.etcd.Join(control.Config{Shards: 3 * editsPerCommit}))
	v := m.current.Load()
	for _, want := range []error{nil, errRaced} {
		if err := v.commit(t.Context(), m.plane, moveAll(m, 2)); err != want {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	await(t, "the last edit", func() bool { return m.Replicas(3*editsPerCommit - 1)[0] == 2 })
}

func TestADeposedBalancerEditsNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	m, peers := f.follow(f.etcd.Join(control.Config{Shards: 2}))
	f.etcd.Join(control.Config{})
	var old control.Term
	ctx, resign := context.WithCancel(t.Context())
	m.plane.Lead(ctx, balancerRole, func(_ context.Context, term control.Term) {
		old = term
		resign()
	})
	ctx, resign = context.WithCancel(t.Context())
	m.plane.Lead(ctx, balancerRole, func(context.Context, control.Term) { resign() })
	r := &reign{Balancer: &Balancer{Map: m, Transport: peers}, term: old, absences: absences{deadAfter: time.Hour}}
	await(t, "a refusal", func() bool {
		_, err := r.round(t.Context())
		return err == errRaced
	})
	if v, err := m.refresh(t.Context()); err != nil || len(v.wishes[0].Nodes) != 1 {
		t.Fatal(v.wishes, err)
	}
}

func TestChangesTravelDownATreeOrElseComeFromEtcd(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	parent, parentsPeers := f.follow(f.etcd.Join(control.Config{Shards: 4}))
	all := []*Map{parent}
	for range fanOut {
		m, _ := f.follow(f.etcd.Join(control.Config{}))
		all = append(all, m)
	}
	child, node := all[fanOut], transport.NodeID(1)
	change := func() {
		node++
		v, err := all[1].refresh(t.Context())
		if err == nil {
			err = v.commit(t.Context(), all[1].plane, moveAll(child, node))
		}
		if err != nil {
			t.Fatal(err)
		}
		await(t, "the change", func() bool { return child.Replicas(0)[0] == node && child.Replicas(3)[0] == node })
	}
	// A change that only the parent tells of shows where the child gets them.
	await(t, "a change from the parent", func() bool {
		changesMethod.Handle(parentsPeers, func(ctx context.Context, from transport.NodeID, request *changesRequest) (*changesReply, error) {
			reply, err := parent.serveChanges(ctx, from, request)
			if err == nil {
				reply.records = append(reply.records, record{key: statePrefix + "99", value: []byte("dead")})
			}
			return reply, err
		})
		change()
		return child.State(99) == Dead
	})
	f.network.Isolate(1, true)
	change()
}

func TestNoNodeIsTheParentOfMany(t *testing.T) {
	v, children := new(view), map[transport.NodeID]int{}
	for node := range transport.NodeID(1000) {
		if children[v.parent(node+1)]++; children[v.parent(node+1)] > fanOut {
			t.Fatalf("node %d has too many children", v.parent(node+1))
		}
	}
}

func TestRemoveReplacesADeadNode(t *testing.T) {
	t.Parallel()
	members := newFleet(t).found(4, 8)
	m := members[0]
	for node, code := range map[transport.NodeID]pgerr.Code{1: pgerr.ObjectInUse, 9: pgerr.UndefinedObject} {
		await(t, string(code), func() bool { return pgerr.Is(m.Remove(t.Context(), node), code) })
	}
	members[3].stop()
	await(t, "the removal", func() bool { return m.Remove(t.Context(), 4) == nil })
	await(t, "word of it", func() bool { return m.Removed(4) })
	m.awaitReplicas(t, 8, 8, 8, 0)
	if err := m.Undrain(t.Context(), 4); !pgerr.Is(err, pgerr.NotInPrerequisiteState) {
		t.Fatalf("taking a removal back: %v", err)
	}
}

// Node 4 has a share of the replicas on its way to it for good.
func TestAMoveThatStallsDoesNotBlockRepair(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.laggard = 4
	members := f.found(3, 4)
	m := members[0]
	founded := m.current.Load()
	f.start(f.etcd.Join(control.Config{}))
	await(t, "a move", func() bool { return m.current.Load() != founded })
	f.start(f.etcd.Join(control.Config{}))
	members[2].stop()
	await(t, "the removal", func() bool { return m.Remove(t.Context(), 3) == nil })
	m.awaitReplicas(t, 4, 4, 0, 0, 4)
}

func TestOneOfTwoCopiesCannotBeRemoved(t *testing.T) {
	t.Parallel()
	members := newFleet(t).found(2, 2)
	members[1].stop()
	await(t, "a refusal", func() bool { return pgerr.Is(members[0].Remove(t.Context(), 2), pgerr.NotInPrerequisiteState) })
}

func TestOnlyAFewNodesAreGivenUpOnAtOnce(t *testing.T) {
	a, now := absences{deadAfter: time.Minute}, time.Now()
	states := map[transport.NodeID]State{}
	for _, step := range []struct {
		after time.Duration
		down  int // the first so many of twelve
		dead  int
	}{
		{0, 1, 0}, {40 * time.Second, 1, 0}, {0, 0, 0}, // a pause
		{0, 1, 0}, {40 * time.Second, 1, 0}, {20 * time.Second, 1, 1},
		{0, 4, 1}, {time.Hour, 4, 1}, // three more are too many
		{0, 3, 1}, {59 * time.Second, 3, 1}, {time.Second, 3, 3},
		{0, 0, 0},
	} {
		var nodes []control.Node
		for i := range 12 {
			nodes = append(nodes, control.Node{ID: transport.NodeID(i + 1), Live: i >= step.down})
		}
		now = now.Add(step.after)
		maps.Copy(states, a.judge(now, nodes, states))
		if maps.DeleteFunc(states, func(_ transport.NodeID, s State) bool { return s != Dead }); len(states) != step.dead {
			t.Fatalf("at %+v, the dead are %v", step, states)
		}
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
