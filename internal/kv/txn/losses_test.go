package txn

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica/replicatest"
)

// A countingKV counts its puts.
type countingKV struct {
	clientv3.KV
	puts int
}

func (kv *countingKV) Put(context.Context, string, string, ...clientv3.OpOption) (*clientv3.PutResponse, error) {
	kv.puts++
	return nil, nil
}

// The trap: the commit is older than the announcement of an earlier loss, so no comparison takes its loss for news.
func TestTrapASecondLossDoesNotPassForTheFirst(t *testing.T) {
	c := startWith(t, replicatest.Options{Nodes: 3, Shards: 1, PowerLoss: true})
	c.keepsBuilt.Store(true)
	c.Stop(3)
	copies := map[base.NodeID]replicatest.Disk{}
	for _, node := range []base.NodeID{1, 2} {
		c.LoseEpochReports(node)
		copies[node] = c.CopyDisk(node)
	}
	c.eventually("a write", func() bool { _, err := c.commit(1, put(key(0, "lost"), "acknowledged")); return err == nil })

	kv := new(countingKV)
	first := comparison{
		db: c.db(1), losses: Losses{KV: kv, Announce: func(context.Context) error { return nil }},
		led: map[base.ShardID]bool{}, lastLed: map[base.ShardID]time.Time{},
	}
	first.announce(c.ctx, []base.ShardID{0})
	c.eventually("the first loss is remembered", func() bool { first.mark(c.ctx); return kv.puts > 0 })

	c.Stop(1)
	c.Stop(2)
	for node, disk := range copies {
		c.Restore(node, disk)
		c.Start(node)
	}
	c.Start(3)
	for _, node := range c.Replicas(0) {
		c.eventually("the replica has recovered", func() bool { return len(c.Node(node).Host.Awaited()) == 0 })
	}
	// For longer than an election takes. A slower machine only makes the test miss.
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if leader := c.Group(3, 0).Leader(); leader != 0 {
			t.Fatalf("node %d leads without the write, and nobody will be told", leader)
		}
	}
}
