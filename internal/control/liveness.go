package control

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	livePrefix = "live/"

	// A node counts as live for livePeriod after each beat. Beats renew an etcd
	// lease, which costs etcd no write to disk. A large cluster spaces both.
	livePeriod   = 5 * time.Second
	beatInterval = 1500 * time.Millisecond
	// farewellTimeout bounds what a node that is stopping tells etcd.
	farewellTimeout = 300 * time.Millisecond
)

// stayLive keeps the node's live key in etcd until ctx ends.
func (p *Plane) stayLive(ctx context.Context) {
	leases := pb.NewLeaseClient(p.client)
	key := nodeKey(livePrefix, p.self.ID)
	for ctx.Err() == nil {
		lease, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(p.Spaced(livePeriod) / time.Second)})
		if err == nil {
			_, err = p.Put(ctx, key, "", clientv3.WithLease(clientv3.LeaseID(lease.ID)))
		}
		if err != nil {
			Sleep(ctx, p.Spaced(retryInterval))
			continue
		}
		for Sleep(ctx, Jitter(p.Spaced(beatInterval))) && !beat(ctx, leases, lease.ID) {
		}
	}
	farewell, cancel := context.WithTimeout(context.Background(), farewellTimeout)
	defer cancel()
	p.Delete(farewell, key)
}

// beat renews a lease, and reports whether etcd says that it is too late.
func beat(ctx context.Context, leases pb.LeaseClient, id int64) (expired bool) {
	ctx, cancel := context.WithTimeout(ctx, beatInterval)
	defer cancel()
	stream, err := leases.LeaseKeepAlive(ctx)
	if err != nil || stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) != nil {
		return false
	}
	reply, err := stream.Recv()
	return err == nil && reply.TTL <= 0
}
