package control

import (
	"context"
	"log/slog"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/transport"
)

const (
	// maxOrganizers is how many of the founders see to the founding. Any one of
	// them will do. If all tried, each would read every other's entry.
	maxOrganizers = 5

	// When no founder has come for foundingPatience, the cluster begins without
	// the rest, if they are at most one in absentDivisor. They can join later.
	foundingPatience = 40 * time.Second
	absentDivisor    = 10
)

func organizers(founders []string) []string { return founders[:min(len(founders), maxOrganizers)] }

// Found returns once a key exists that is written when the cluster is new, from
// the entries of its founders. Several nodes may call value; one result counts.
func (p *Plane) Found(ctx context.Context, key string, value func(founders []Node) string) error {
	if !slices.Contains(organizers(p.cluster.Founders), p.self.Address) {
		return p.awaitKey(ctx, key)
	}
	founders, err := p.awaitFounders(ctx, foundingPatience)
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

// awaitFounders returns the founders that have registered, once all have, or
// nearly all have and no other has come for a while.
func (p *Plane) awaitFounders(ctx context.Context, patience time.Duration) ([]Node, error) {
	all := len(p.cluster.Founders)
	beyond := nodeKey(nodesPrefix, transport.NodeID(all+1))
	came, lastCame, complained := 0, time.Now(), time.Now()
	for {
		reply, err := p.Get(ctx, nodesPrefix, clientv3.WithRange(beyond), clientv3.WithCountOnly())
		if err != nil {
			return nil, err
		}
		if int(reply.Count) > came {
			came, lastCame = int(reply.Count), time.Now()
		}
		if came == all || all-came <= all/absentDivisor && time.Since(lastCame) >= patience {
			nodes, err := p.Nodes(ctx)
			return slices.DeleteFunc(nodes, func(n Node) bool { return int(n.ID) > all }), err
		}
		if time.Since(complained) >= complaintInterval {
			complained = time.Now()
			slog.Warn("waiting for the other founders", "registered", came, "of", all)
		}
		if !Sleep(ctx, retryInterval) {
			return nil, context.Cause(ctx)
		}
	}
}
