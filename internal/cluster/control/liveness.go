package control

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base/async"
)

const (
	livePrefix = "live/"

	// A node counts as live for livePeriod after each heartbeat. A heartbeat renews an etcd lease,
	// which costs etcd no disk write. A large cluster lengthens both durations.
	livePeriod        = 5 * time.Second
	heartbeatInterval = 1500 * time.Millisecond
	// beatsPerCheck is how often a node checks that its live key is still on its lease.
	beatsPerCheck = 4
	// shutdownTimeout bounds each write by which a stopping node releases a role or its live key.
	shutdownTimeout = 300 * time.Millisecond
)

// becomeLive starts stayLive, and waits until the others can see that this node is live.
func (p *Plane) becomeLive(ctx context.Context) error {
	kv := p.KV // the caller may wrap p.KV, so the goroutine must not read it
	live := make(chan struct{})
	p.stopLive = async.Spawn(func(ctx context.Context) { p.stayLive(ctx, kv, sync.OnceFunc(func() { close(live) })) })
	select {
	case <-live:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// stayLive keeps the node's live key in etcd until ctx ends. It calls written each time that it has put the key there.
func (p *Plane) stayLive(ctx context.Context, kv clientv3.KV, written func()) {
	leases := pb.NewLeaseClient(p.client)
	key := nodeKey(livePrefix, p.self.ID)
	for ctx.Err() == nil {
		lease, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(p.ScaleInterval(livePeriod) / time.Second)})
		if err == nil {
			_, err = kv.Put(ctx, key, "", clientv3.WithLease(clientv3.LeaseID(lease.ID)))
		}
		if err != nil {
			async.Sleep(ctx, p.ScaleInterval(retryInterval))
			continue
		}
		written()
		for beat := 1; async.Sleep(ctx, Jitter(p.ScaleInterval(heartbeatInterval))); beat++ {
			if heartbeat(ctx, leases, lease.ID) || beat%beatsPerCheck == 0 && hasLostKey(ctx, kv, key, lease.ID) {
				break
			}
		}
	}
	shutdown, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	kv.Delete(shutdown, key)
}

// hasLostKey reports whether the live key is gone, or on another lease. An earlier write that timed
// out may have been applied since, and then no heartbeat keeps the key. A stale answer costs a new lease.
func hasLostKey(ctx context.Context, kv clientv3.KV, key string, lease int64) bool {
	ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	reply, err := kv.Get(ctx, key, clientv3.WithSerializable())
	return err == nil && (len(reply.Kvs) == 0 || reply.Kvs[0].Lease != lease)
}

// heartbeat renews an etcd lease, and reports whether etcd says that it has already expired.
func heartbeat(ctx context.Context, leases pb.LeaseClient, id int64) (expired bool) {
	ctx, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	stream, err := leases.LeaseKeepAlive(ctx)
	if err != nil || stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) != nil {
		return false
	}
	reply, err := stream.Recv()
	return err == nil && reply.TTL <= 0
}
