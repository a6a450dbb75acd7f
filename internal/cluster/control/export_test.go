package control

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func (p *Plane) AwaitFounders(ctx context.Context, timeout time.Duration) ([]Node, error) {
	return p.awaitFounders(ctx, timeout)
}

// WithKV returns a plane that campaigns for roles as p would, through kv.
func (p *Plane) WithKV(kv clientv3.KV) *Plane {
	return &Plane{KV: kv, cluster: p.cluster, self: p.self, rank: p.rank}
}
