package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
)

const (
	// maxBootstrappers is how many of the founders write a new cluster's first records. Any one of
	// them is enough. If all did, each would read every other's registry entry.
	maxBootstrappers = 5

	// When no founder has registered for foundingTimeout, the cluster starts without the rest,
	// provided that they are at most one in absentDivisor. They can join later.
	foundingTimeout = 40 * time.Second
	absentDivisor   = 10
)

func bootstrappers(founders []string) []string {
	return founders[:min(len(founders), maxBootstrappers)]
}

// Bootstrap returns once the key exists. In a new cluster a few founders try to create it, with a
// value that they compute from the founders' registry entries, and the first write wins.
func (p *Plane) Bootstrap(ctx context.Context, key string, value func(founders []Node) string) error {
	if !slices.Contains(bootstrappers(p.cluster.Founders), p.self.Address) {
		return p.awaitKey(ctx, key)
	}
	founders, err := p.awaitFounders(ctx, foundingTimeout)
	if err != nil {
		return err
	}
	absent := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	_, err = p.Txn(ctx).If(absent).Then(clientv3.OpPut(key, value(founders))).Commit()
	return err
}

func (p *Plane) awaitKey(ctx context.Context, key string) error {
	watching, found := context.WithCancel(ctx)
	defer found()
	p.Watch(watching, key, func(update Update) {
		if len(update.Changes) > 0 {
			found()
		}
	})
	return context.Cause(ctx)
}

// awaitFounders returns the founders that have registered. It waits until all have, or until nearly
// all have and no other has registered for the timeout.
func (p *Plane) awaitFounders(ctx context.Context, timeout time.Duration) ([]Node, error) {
	all := len(p.cluster.Founders)
	beyond := nodeKey(nodesPrefix, base.NodeID(all+1))
	came, lastCame, warned := 0, time.Now(), time.Now()
	for {
		reply, err := p.Get(ctx, nodesPrefix, clientv3.WithRange(beyond), clientv3.WithCountOnly())
		if err != nil {
			return nil, err
		}
		if int(reply.Count) > came {
			came, lastCame = int(reply.Count), time.Now()
		}
		if came == all || all-came <= all/absentDivisor && time.Since(lastCame) >= timeout {
			nodes, err := p.Nodes(ctx)
			return slices.DeleteFunc(nodes, func(n Node) bool { return int(n.ID) > all }), err
		}
		if time.Since(warned) >= warningInterval {
			warned = time.Now()
			slog.Warn("waiting for the other founders", "registered", came, "of", all)
		}
		if !async.Sleep(ctx, retryInterval) {
			return nil, context.Cause(ctx)
		}
	}
}
