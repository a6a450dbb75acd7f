package control

import (
	"context"
	"encoding/json"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
)

// The cluster version is the newest format that any node may write. Every node
// that has not been removed supports it, because two etcd transactions exclude
// each other: a node registers only if the version is still the one that it
// checked, and the version rises only if no node has registered since the
// registry was read. A removed node may still be running. It cannot load a
// later version of the catalog, since each has a StampOp.
const (
	versionKey = "cluster-version"

	// upgradeInterval is how often the registry is read during an upgrade.
	upgradeInterval = time.Second
)

// Version returns the cluster version. It may lag, and never falls. Code must
// not write anything that version v introduced until Version() >= v.
func (p *Plane) Version() wire.Version { return p.identity.Load().Format }

// checkVersion reads the cluster version, and fails unless this binary supports it.
func (p *Plane) checkVersion(ctx context.Context) (wire.Version, error) {
	version := wire.First - 1 // whose clusters have no such key
	if _, err := p.getJSON(ctx, versionKey, &version); err != nil {
		return 0, err
	}
	return version, wire.Supported().Check("the cluster", version)
}

// FollowVersion keeps Version, and the version in the node's directory, up to date until ctx ends.
// If the cluster leaves this binary behind, which can happen only to a node that has been removed,
// Failed delivers the error.
func (p *Plane) FollowVersion(ctx context.Context, dir string) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p.Watch(ctx, versionKey, func(update Update) {
		for _, change := range update.Changes {
			var version wire.Version
			if json.Unmarshal(change.Value, &version) != nil || version <= p.Version() {
				continue
			}
			if err := wire.Supported().Check("the cluster", version); err != nil {
				fault.Reach("control.left-behind")
				p.failed <- err
				stop()
				return
			}
			slog.Info("the cluster version has risen", "version", version)
			// A failed write is safe: an older binary asks etcd too, before it opens any data.
			if err := p.updateIdentity(dir, func(id *identity) { id.Format = version }); err != nil {
				slog.Warn("could not record the cluster version in the directory", "error", err)
			}
		}
	})
}

// RaiseVersion campaigns for the role that raises the cluster version to the newest that all nodes
// support. It returns once the version is this binary's newest, so it costs nothing outside an
// upgrade. A node that is down holds the version back until removed reports true for it, and
// removed must never change that answer. A removed node first loses the role publisher, in which
// it would write the catalog's versions itself, without the fields that it does not know.
func (p *Plane) RaiseVersion(ctx context.Context, removed func(base.NodeID) bool, publisher string) {
	if p.Version() >= p.self.Version {
		return
	}
	defer async.Spawn(func(ctx context.Context) {
		p.Lead(ctx, "upgrade", func(ctx context.Context, _ Term) {
			for async.Sleep(ctx, p.ScaleInterval(upgradeInterval)) {
				if err := p.tryRaiseVersion(ctx, removed, publisher); err != nil {
					slog.Debug("could not raise the cluster version", "error", err)
				}
			}
		})
	})()
	for p.Version() < p.self.Version && async.Sleep(ctx, upgradeInterval) {
	}
}

// tryRaiseVersion is safe on any node at any time. The role only spares etcd
// from having every node read the registry.
func (p *Plane) tryRaiseVersion(ctx context.Context, removed func(base.NodeID) bool, publisher string) error {
	registry, err := p.Get(ctx, nodesPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	current, common := p.Version(), p.self.Version
	for _, kv := range registry.Kvs {
		var node Node
		if err := json.Unmarshal(kv.Value, &node); err != nil {
			return err
		}
		if !removed(node.ID) {
			common = min(common, node.Version)
		}
	}
	if common <= current {
		return nil
	}
	var leader roleRecord
	key := rolesPrefix + publisher
	found, err := p.getJSON(ctx, key, &leader)
	if err != nil {
		return err
	}
	sameTerm := clientv3.Compare(clientv3.Value(key), "=", encode(leader))
	if !found {
		sameTerm = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	}
	if leader.Node != 0 && removed(leader.Node) { // another candidate takes the role before the next try
		_, err := p.Txn(ctx).If(sameTerm).Then(putJSON(key, roleRecord{Number: leader.Number})).Commit()
		return err
	}
	fault.Reach("control.raise-version")
	unchanged := clientv3.Compare(clientv3.ModRevision(nodesPrefix), "<", registry.Header.Revision+1).WithPrefix()
	_, err = p.Txn(ctx).If(unchanged, sameTerm, versionIs(current)).Then(putJSON(versionKey, common)).Commit()
	return err
}

// StampOps bounds what a StampOp takes of a transaction's operations: one, and one for each level of its nesting.
const StampOps = 1 + int(wire.Newest+1-wire.V7)

// StampOp returns the write that gives a key the cluster version as its value, from wire.V8 on. etcd chooses the
// value, since this node's Version may lag behind that of a node which has asked for the rest of the transaction.
func StampOp(key string) clientv3.Op {
	var otherwise []clientv3.Op
	for v := wire.V8; v <= max(wire.Supported().Newest, wire.V8); v++ {
		otherwise = []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{versionIs(v)}, []clientv3.Op{putJSON(key, v)}, otherwise)}
	}
	return otherwise[0]
}

func versionIs(v wire.Version) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(versionKey), "=", encode(v))
}
