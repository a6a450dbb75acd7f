package placement

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/kv/placement/balance"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
)

// A member is a node with a map and a balancer, whose shards settle as soon as they are asked.
type member struct {
	*Map
	stop func()
}

type fleet struct {
	*testing.T
	etcd      *controltest.Etcd
	network   *transporttest.Network
	straggler base.NodeID // it never catches up
}

func newFleet(t *testing.T) *fleet {
	return &fleet{T: t, etcd: controltest.Start(t), network: transporttest.NewNetwork(t)}
}

func (f *fleet) progress(_ base.ShardID, nodes []base.NodeID) replica.CatchUpProgress {
	if slices.Contains(nodes, f.straggler) {
		return replica.CatchUpProgress{Stalled: 2 * time.Hour}
	}
	return replica.CatchUpProgress{Settled: true}
}

// follow opens a node's map, and keeps it current.
func (f *fleet) follow(plane *control.Plane) (*Map, *transport.Transport) {
	f.Helper()
	m, err := Open(f.Context(), plane)
	if err != nil {
		f.Fatal(err)
	}
	peers := f.network.Start(plane.Self())
	f.Cleanup(async.Spawn(m.Run))
	return m, peers
}

func (f *fleet) start(plane *control.Plane) member {
	f.Helper()
	m, peers := f.follow(plane)
	balancer := &Balancer{
		Map: m, Transport: peers, DeadAfter: time.Hour,
		CatchUpProgress: f.progress, Full: func() bool { return false },
	}
	stop := async.Spawn(balancer.Run)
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
		statuses := m.current.Load().statuses()
		for i, count := range counts {
			if h := statuses[base.NodeID(i+1)]; h.Replicas != count || h.Moving > 0 {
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
	for hash, want := range map[uint64]base.ShardID{0: 0, 1<<62 - 1: 0, 1 << 62: 1, 1 << 63: 2, math.MaxUint64: 3} {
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
	await(t, "evenly spread leaders", func() bool {
		leaders := map[base.NodeID]int{}
		for shard := range base.ShardID(shards) {
			leaders[first.Replicas(shard)[0]]++
		}
		return maps.Equal(leaders, map[base.NodeID]int{1: shards / 3, 2: shards / 3, 3: shards / 3})
	})
	for shard := range base.ShardID(shards) {
		if founders := first.Founders(shard); len(founders) != 1 {
			t.Fatalf("shard %d began on %v", shard, founders)
		}
	}
}

// moveAll returns edits that put every shard on one node.
func moveAll(m *Map, node base.NodeID) (edits []clientv3.Op) {
	for shard := range m.ShardIDs() {
		edits = append(edits, setAssignment(shard, balance.Assignment{Nodes: []base.NodeID{node}}))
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
	r := &balancerTerm{Balancer: &Balancer{Map: m, Transport: peers}, term: old, downNodes: downNodes{deadAfter: time.Hour}}
	await(t, "a refusal", func() bool {
		_, err := r.round(t.Context())
		return err == errRaced
	})
	if v, err := m.refresh(t.Context()); err != nil || len(v.assignments[0].Nodes) != 1 {
		t.Fatal(v.assignments, err)
	}
}

func TestRemoveReplacesADeadNode(t *testing.T) {
	t.Parallel()
	members := newFleet(t).found(4, 8)
	m := members[0]
	for node, code := range map[base.NodeID]pgerr.Code{1: pgerr.ObjectInUse, 9: pgerr.UndefinedObject} {
		await(t, string(code), func() bool { return pgerr.Is(m.Remove(t.Context(), node), code) })
	}
	members[3].stop()
	await(t, "the removal", func() bool { return m.Remove(t.Context(), 4) == nil })
	await(t, "the map to show it", func() bool { return m.Removed(4) })
	m.awaitReplicas(t, 8, 8, 8, 0)
	if err := m.Undrain(t.Context(), 4); !pgerr.Is(err, pgerr.NotInPrerequisiteState) {
		t.Fatalf("taking a removal back: %v", err)
	}
}

// Node 4 is assigned a share of the replicas, and never catches up.
func TestAMoveThatStallsDoesNotBlockRepair(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.straggler = 4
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
	a, now := downNodes{deadAfter: time.Minute}, time.Now()
	states := map[base.NodeID]State{}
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
			nodes = append(nodes, control.Node{ID: base.NodeID(i + 1), Live: i >= step.down})
		}
		now = now.Add(step.after)
		maps.Copy(states, a.stateChanges(now, nodes, states))
		maps.DeleteFunc(states, func(_ base.NodeID, s State) bool { return s != Dead })
		if len(states) != step.dead {
			t.Fatalf("at %+v, the dead are %v", step, states)
		}
	}
}

func TestADiskEpochNeverDecreases(t *testing.T) {
	epochs := DiskEpochs{controltest.Start(t).Join(control.Config{})}
	for _, step := range []struct{ report, want replica.DiskEpoch }{
		{replica.DiskEpoch{Number: 9}, replica.DiskEpoch{Number: 9}},
		{replica.DiskEpoch{Number: 10, Clean: true}, replica.DiskEpoch{Number: 10, Clean: true}},
		{replica.DiskEpoch{Number: 11}, replica.DiskEpoch{Number: 11}},
		{replica.DiskEpoch{Number: 10, Clean: true}, replica.DiskEpoch{Number: 11}},
	} {
		if err := epochs.Report(t.Context(), step.report); err != nil {
			t.Fatal(err)
		}
		if got, err := epochs.Load(t.Context()); err != nil || got != step.want {
			t.Fatalf("after a report of %v: %v, %v", step.report, got, err)
		}
	}
}

func TestAVoterRecordIsReplacedOnlyAtTheVersionThatWasRead(t *testing.T) {
	voters := Voters{controltest.Start(t).Join(control.Config{})}
	var version int64
	for _, nodes := range [][]base.NodeID{{1, 2, 3, 4}, {1, 2, 4}} {
		next, err := voters.Replace(t.Context(), 7, version, nodes)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := voters.Replace(t.Context(), 7, version, []base.NodeID{9}); err != errRecordChanged {
			t.Fatalf("a late write: %v", err)
		}
		if got, err := voters.Load(t.Context(), 7); err != nil || got.Version != next || !slices.Equal(got.Nodes, nodes) {
			t.Fatalf("got %v, %v; want %v at version %d", got, err, nodes, next)
		}
		version = next
	}
}

func TestOneZoneOfThreeIsGivenUpOn(t *testing.T) {
	// Each letter is a node's zone, in upper case if the node is down.
	for zones, dead := range map[string]int{"AAAbbbccc": 3, "AAABbbccc": 4, "AAABBbccc": 0, "AaaBbbCcc": 0, "AAAbbb": 0} {
		var nodes []control.Node
		for i, zone := range strings.Split(zones, "") {
			nodes = append(nodes, control.Node{ID: base.NodeID(i + 1), Zone: strings.ToLower(zone), Live: zone >= "a"})
		}
		a, now := downNodes{deadAfter: time.Minute}, time.Now()
		if early, late := a.stateChanges(now, nodes, nil), a.stateChanges(now.Add(time.Minute), nodes, nil); len(early) > 0 || len(late) != dead {
			t.Errorf("%s: at first %v, and then %v", zones, early, late)
		}
	}
}
