package control

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

func (p *Plane) AwaitFounders(ctx context.Context, patience time.Duration) ([]Node, error) {
	return p.awaitFounders(ctx, patience)
}

// WithKV returns a plane that stands for roles as p would, through kv.
func (p *Plane) WithKV(kv clientv3.KV) *Plane {
	return &Plane{KV: kv, cluster: p.cluster, self: p.self, rank: p.rank}
}

// WouldShoulder reports whether the node would at once take a role that is a burden.
func (p *Plane) WouldShoulder() bool {
	if !p.shoulder(0) {
		return false
	}
	p.burdens.Add(-1)
	return true
}
