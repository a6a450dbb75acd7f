package courier_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"ledgerline/internal/control"
	"ledgerline/internal/control/controltest"
	"ledgerline/internal/control/courier"
	"ledgerline/internal/control/etcdclient"
	"ledgerline/internal/transport"
	"ledgerline/internal/transport/transporttest"
)

// A counter counts the transactions that reach etcd.
type counter struct {
	pb.KVClient
	txns atomic.Int32
}

func (c *counter) Txn(ctx context.Context, txn *pb.TxnRequest, options ...grpc.CallOption) (*pb.TxnResponse, error) {
	c.txns.Add(1)
	return c.KVClient.Txn(ctx, txn, options...)
}

type cluster struct {
	t        *testing.T
	etcd     *counter
	couriers map[transport.NodeID]*courier.Courier
	ends     map[transport.NodeID]*transport.Transport
}

// start runs the nodes from 11 to last. With a lease period of days, a routine
// write leaves its courier only with an urgent one, or in a full batch.
func start(t *testing.T, last transport.NodeID) *cluster {
	client := etcdclient.New([]string{controltest.Start(t).Address}, 0, etcdclient.CheckInterval)
	t.Cleanup(client.Close)
	c := &cluster{t, &counter{KVClient: pb.NewKVClient(client)}, map[transport.NodeID]*courier.Courier{}, map[transport.NodeID]*transport.Transport{}}
	network := transporttest.NewNetwork(t)
	for id := transport.NodeID(11); id <= last; id++ {
		c.ends[id] = network.Start(id)
		c.couriers[id] = courier.New(c.etcd, c.ends[id], 100*time.Hour)
		t.Cleanup(control.Spawn(c.couriers[id].Run))
	}
	return c
}

// put writes a node's key if it has been written so many times before.
func (c *cluster) put(id transport.NodeID, urgent bool, version int) bool {
	key, kv := fmt.Sprint("key/", id), clientv3.NewKVFromKVClient(c.couriers[id].Client(urgent), nil)
	reply, err := kv.Txn(c.t.Context()).If(clientv3.Compare(clientv3.Version(key), "=", version)).Then(clientv3.OpPut(key, "x")).Commit()
	if err != nil {
		c.t.Errorf("node %d: %v", id, err)
	}
	return err == nil && reply.Succeeded
}

func TestABlockSharesOneTransactionAndEachWriteKeepsItsCondition(t *testing.T) {
	c := start(t, 110)
	var writers sync.WaitGroup
	for id := range c.couriers {
		writers.Go(func() {
			if succeeded := c.put(id, false, int(id%2)); succeeded != (id%2 == 0) {
				t.Errorf("node %d was told %v", id, succeeded)
			}
		})
	}
	if writers.Wait(); c.etcd.txns.Load() != 1 {
		t.Errorf("etcd was sent %d transactions", c.etcd.txns.Load())
	}
	reply, err := clientv3.NewKVFromKVClient(c.etcd, nil).Get(t.Context(), "key/", clientv3.WithPrefix())
	if err != nil || len(reply.Kvs) != 50 {
		t.Errorf("stored: %v, %v", reply, err)
	}
}

func TestWritesOfOneNodeToOneKeyAreKeptApart(t *testing.T) {
	c := start(t, 14)
	var writers sync.WaitGroup
	var winners atomic.Int32
	for range 20 {
		writers.Go(func() {
			if c.put(14, true, 0) {
				winners.Add(1)
			}
		})
	}
	if writers.Wait(); winners.Load() != 1 || c.etcd.txns.Load() != 20 {
		t.Errorf("%d writes won, in %d transactions", winners.Load(), c.etcd.txns.Load())
	}
}

func TestNoNodeDependsOnItsCourier(t *testing.T) {
	c := start(t, 14)
	version := 0
	for dead := transport.NodeID(11); dead <= 13; dead++ {
		c.ends[dead].Close()
		for range 2 { // one finds the courier gone, and one goes by the next
			if !c.put(14, true, version) {
				t.Fatalf("write %d failed, with node %d down", version, dead)
			}
			version++
		}
	}
}
