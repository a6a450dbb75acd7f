package lease

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
)

// A process's leases belong to its tenure, which is the key tenures/NODE/PROCESS. Every grant writes
// that key, and the revision that created it is the tenure's ID.
//
// Whoever cannot reach a process, and has to act without its consent, revokes its tenure. That is
// possible only once all its leases have expired, so nothing that it did under them can still commit.
// The next grant begins another tenure, and the process knows that before it uses the lease. A lease
// that merely lapses, as in an outage of etcd, ends no tenure.
const (
	tenurePrefix = "tenures/"
	tenureFormat = tenurePrefix + "%d/%016x"
)

// maxSerials is far more than the commits of one process that take a lease of their own.
const maxSerials = 1 << 40

// A Tenure is one process's, as etcd holds it.
type Tenure struct {
	ID      int64
	Node    base.NodeID
	Expired bool // it has no live lease, so it can be revoked

	key     string
	renewed int64
}

func (h *Holder) tenureKey() string { return fmt.Sprintf(tenureFormat, h.plane.Self(), h.process) }

// Tenure returns the ID of the node's tenure, or 0 before its first lease. If that is the same after a
// Hold as at some earlier time, nobody has revoked it since, and nobody can until the hold's End.
func (h *Holder) Tenure() int64 { return h.tenure.Load() }

// AwaitTenure waits until the node has a lease in a later tenure than the given one.
func (h *Holder) AwaitTenure(ctx context.Context, old int64) error {
	for {
		renewed := h.renewed.Next()
		if h.Tenure() > old {
			return nil
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Tenures returns those of all nodes. One that is missing was revoked, or begins after the call did.
func (h *Holder) Tenures(ctx context.Context) ([]Tenure, error) {
	reply, err := h.plane.Get(ctx, tenurePrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	// A lease that is granted after this read changes its tenure's key, and so makes Revoke do nothing.
	records, passed, err := h.readAndExpire(ctx, everyVersion)
	if err != nil {
		return nil, err
	}
	processes := map[base.NodeID][]uint64{}
	for _, r := range records {
		if !r.Expired(passed) {
			processes[r.Node] = append(processes[r.Node], r.process)
		}
	}
	tenures := make([]Tenure, len(reply.Kvs))
	for i, kv := range reply.Kvs {
		t := Tenure{ID: kv.CreateRevision, key: string(kv.Key), renewed: kv.ModRevision}
		var process uint64
		if _, err := fmt.Sscanf(t.key, tenureFormat, &t.Node, &process); err != nil {
			return nil, fmt.Errorf("decoding %s: %w", t.key, err)
		}
		t.Expired = !slices.ContainsFunc(processes[t.Node], func(leased uint64) bool { return leased-process < maxSerials })
		tenures[i] = t
	}
	return tenures, nil
}

// Revoke ends a tenure if it is still Expired, and reports whether it has.
func (h *Holder) Revoke(ctx context.Context, t Tenure) bool {
	if !t.Expired {
		return false
	}
	reply, err := h.plane.IdempotentTxn(ctx).If(clientv3.Compare(clientv3.ModRevision(t.key), "=", t.renewed)).Then(clientv3.OpDelete(t.key)).Commit()
	return err == nil && reply.Succeeded
}

// revokePredecessors keeps a node's restarts from filling etcd. What it leaves, the next process finds.
func (h *Holder) revokePredecessors(ctx context.Context) {
	if h.AwaitTenure(ctx, 0) != nil {
		return
	}
	tenures, _ := h.Tenures(ctx)
	for _, t := range tenures {
		if t.Node == h.plane.Self() && t.key != h.tenureKey() {
			h.Revoke(ctx, t)
		}
	}
}
