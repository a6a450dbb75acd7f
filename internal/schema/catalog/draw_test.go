package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
)

func threeNodes(t *testing.T) (network *transporttest.Network, nodes []*Sequences) {
	t.Parallel()
	plane, network := controltest.Start(t).Join(control.Config{}), transporttest.NewNetwork(t)
	for id := range base.NodeID(3) {
		nodes = append(nodes, NewSequences(plane, network.Start(id+1), clock.Local()))
	}
	return network, nodes
}

func mustDraw(t *testing.T, from *Sequences, d *Draws, sequence *Sequence) int64 {
	value, err := from.Draw(t.Context(), d, sequence)
	if err != nil {
		t.Error(err)
	}
	return value
}

func TestStatementsInTurnLeaveNoGap(t *testing.T) {
	_, nodes := threeNodes(t)
	sequence, want := &Sequence{ID: 1, Start: -1, Increment: -3}, int64(-1)
	for statement := range 60 {
		node, draws := nodes[statement%3], Draws{Expected: int64(statement % 7)}
		for range statement * statement % 150 {
			if got := mustDraw(t, node, &draws, sequence); got != want {
				t.Fatalf("statement %d drew %d, want %d", statement, got, want)
			}
			want -= 3
		}
		node.GiveBack(&draws)
	}
	if last, _, err := nodes[0].Last(t.Context(), sequence); last != want+3 || err != nil {
		t.Errorf("last_value is %d, %v; want %d", last, err, want+3)
	}
}

// Each node in turn is cut off from the others, but not from etcd. So servers are deposed while they run, and go on being asked.
func TestValuesRiseInRealTimeWhileServersAreDeposed(t *testing.T) {
	network, nodes := threeNodes(t)
	sequence := &Sequence{ID: 1, Start: 1, Increment: 1}
	var (
		highest atomic.Int64 // of the statements that have ended
		stop    atomic.Bool
		seen    sync.Map
		drawing sync.WaitGroup
	)
	mustDraw(t, nodes[0], nil, sequence)
	for client := range 6 {
		drawing.Go(func() {
			for node := nodes[client%3]; !stop.Load() && !t.Failed(); {
				var draws Draws
				before := highest.Load()
				for range 1 + client {
					value := mustDraw(t, node, &draws, sequence)
					if _, again := seen.LoadOrStore(value, true); again || value <= before {
						t.Errorf("drew %d after %d (again: %t)", value, before, again)
					}
					before = value
				}
				node.GiveBack(&draws)
				for old := highest.Load(); old < before && !highest.CompareAndSwap(old, before); {
					old = highest.Load()
				}
			}
		})
	}
	server := func() (assigned assignment) {
		if _, err := readRecord(t.Context(), nodes[0].etcd, sequence.ID.serverKey(), &assigned); err != nil {
			t.Error(err)
		}
		return assigned
	}
	old := server().Node
	network.Isolate(old, true)
	for server().Node == old && !t.Failed() {
		mustDraw(t, nodes[old%3], nil, sequence)
	}
	network.Isolate(old, false)
	for _, node := range nodes {
		mustDraw(t, node, nil, sequence)
	}
	stop.Store(true)
	drawing.Wait()
}

// A stalledKV calls a function before each read of one key.
type stalledKV struct {
	clientv3.KV
	key   string
	stall func()
}

func (kv stalledKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if key == kv.key {
		kv.stall()
	}
	return kv.KV.Get(ctx, key, options...)
}

// A server that stalls before it reserves a block gets one above its successor's.
func TestABlockThatIsReservedAfterTheDeposalIsNotUsed(t *testing.T) {
	network, nodes := threeNodes(t)
	sequence := &Sequence{ID: 1, Start: 1, Increment: 1}
	for range minBlock {
		mustDraw(t, nodes[0], nil, sequence)
	}
	nodes[0].etcd = stalledKV{nodes[0].etcd, sequence.ID.key(), sync.OnceFunc(func() {
		network.Isolate(1, true)
		mustDraw(t, nodes[1], nil, sequence)
		network.Isolate(1, false)
	})}
	first := mustDraw(t, nodes[0], nil, sequence)
	if second := mustDraw(t, nodes[1], nil, sequence); second <= first {
		t.Errorf("drew %d after %d", second, first)
	}
}

func TestASequenceThatLosesItsCacheRisesFromThenOn(t *testing.T) {
	_, nodes := threeNodes(t)
	ordered, cached := &Sequence{ID: 1, Start: 1, Increment: 1}, &Sequence{ID: 1, Start: 1, Increment: 1, Cache: 20}
	mustDraw(t, nodes[0], nil, ordered)
	if _, err := nodes[1].Release(t.Context(), ordered); err != nil {
		t.Fatal(err)
	}
	mustDraw(t, nodes[0], nil, ordered) // before it hears of the CACHE
	last := max(mustDraw(t, nodes[1], nil, cached), mustDraw(t, nodes[2], nil, cached))
	if own := mustDraw(t, nodes[1], nil, cached); own > last {
		t.Errorf("with CACHE a node drew %d after %d, which is not from its own block", own, last)
	}
	if _, err := nodes[1].Release(t.Context(), cached); err != nil {
		t.Fatal(err)
	}
	for _, node := range nodes {
		value := mustDraw(t, node, nil, ordered)
		if value <= last {
			t.Errorf("drew %d after %d", value, last)
		}
		last = value
	}
}
