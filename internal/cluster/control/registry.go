package control

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/value/expr"
)

const (
	nodesPrefix     = "nodes/"
	addressesPrefix = "addresses/"
	nextNodeKey     = "next-node"
)

// A Node is an entry of the registry.
type Node struct {
	ID      base.NodeID
	Address string
	Zone    string
	Version wire.Version // the newest that its binary supported when it last started
	Machine uint64       `json:",omitzero"` // its expr.Machine then, unless it was older than wire.V6
	// Live lags by five seconds for each hundred nodes. No safety rule may depend on it.
	Live bool `json:"-"`
}

// nodeKey pads the ID, so that keys sort as IDs do.
func nodeKey(prefix string, id base.NodeID) string { return fmt.Sprintf("%s%010d", prefix, id) }

// register finds the node's ID and writes its entry, if it supports the cluster version.
func (p *Plane) register(ctx context.Context, cfg Config, disk identity) error {
	version, err := p.checkVersion(ctx)
	if err != nil {
		return err
	}
	if disk.isLoneFounder() && p.cluster.Founders[0] != cfg.Address {
		if err := p.moveLoneFounder(ctx, cfg); err != nil {
			return err
		}
	}
	id := base.NodeID(slices.Index(p.cluster.Founders, cfg.Address) + 1)
	for id == 0 {
		if id, err = p.allocateID(ctx, cfg.Address); err != nil {
			return err
		}
	}
	if disk.Node != 0 && disk.Node != id {
		return fmt.Errorf("directory %s belongs to node %d, but %s is the address of node %d", cfg.Dir, disk.Node, cfg.Address, id)
	}
	p.self = Node{ID: id, Address: cfg.Address, Zone: cfg.Zone, Version: wire.Supported().Newest, Machine: expr.Machine()}
	key := nodeKey(nodesPrefix, id)
	reply, err := p.Txn(ctx).If(versionIs(version)).
		Then(putJSON(key, p.self), clientv3.OpGet(nodesPrefix, clientv3.WithRange(key), clientv3.WithCountOnly())).Commit()
	if err != nil {
		return err
	}
	if !reply.Succeeded {
		return pgerr.New(pgerr.CannotConnectNow, "the cluster version has just risen")
	}
	p.rank = int(reply.Responses[1].GetResponseRange().Count)
	if int(id) <= len(p.cluster.Founders) {
		p.rank = int(id) - 1 // founders with lower IDs may not have registered yet
	}
	return p.updateIdentity(cfg.Dir, func(id *identity) { id.Format = version })
}

// moveLoneFounder gives a cluster of one node a new address. Any other node
// would be left looking for etcd at the old one.
func (p *Plane) moveLoneFounder(ctx context.Context, cfg Config) error {
	moved := p.cluster
	moved.Founders = []string{cfg.Address}
	alone := clientv3.Compare(clientv3.CreateRevision(nextNodeKey), "=", 0)
	reply, err := p.Txn(ctx).If(alone).Then(putJSON(clusterKey, moved)).Commit()
	if err != nil {
		return err
	}
	if !reply.Succeeded {
		return fmt.Errorf("directory %s belongs to node 1 at %s, where other nodes expect it, not to the node at %s", cfg.Dir, p.cluster.Founders[0], cfg.Address)
	}
	p.cluster = moved
	return nil
}

// allocateID returns the ID of a node that is not a founder, and gives it the next
// one if it has none. It returns 0 if another node took that one first.
func (p *Plane) allocateID(ctx context.Context, address string) (id base.NodeID, err error) {
	key := addressesPrefix + address
	if found, err := p.getJSON(ctx, key, &id); found || err != nil {
		return id, err
	}
	id = base.NodeID(len(p.cluster.Founders) + 1)
	untaken := clientv3.Compare(clientv3.CreateRevision(nextNodeKey), "=", 0)
	if found, err := p.getJSON(ctx, nextNodeKey, &id); err != nil {
		return 0, err
	} else if found {
		untaken = clientv3.Compare(clientv3.Value(nextNodeKey), "=", encode(id))
	}
	unassigned := clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	reply, err := p.Txn(ctx).If(untaken, unassigned).Then(putJSON(key, id), putJSON(nextNodeKey, id+1)).Commit()
	if err != nil || !reply.Succeeded {
		return 0, err
	}
	return id, nil
}

// Nodes returns every node that has registered, in order of ID. Its cost grows
// with their number, so it is not for every node to poll.
func (p *Plane) Nodes(ctx context.Context) ([]Node, error) {
	reply, err := p.Txn(ctx).Then(
		clientv3.OpGet(nodesPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(livePrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly()),
	).Commit()
	if err != nil {
		return nil, err
	}
	live := map[string]bool{}
	for _, kv := range reply.Responses[1].GetResponseRange().Kvs {
		live[strings.TrimPrefix(string(kv.Key), livePrefix)] = true
	}
	entries := reply.Responses[0].GetResponseRange().Kvs
	nodes := make([]Node, len(entries))
	for i, kv := range entries {
		if err := json.Unmarshal(kv.Value, &nodes[i]); err != nil {
			return nil, fmt.Errorf("%s: %w", kv.Key, err)
		}
		nodes[i].Live = live[strings.TrimPrefix(string(kv.Key), nodesPrefix)]
	}
	return nodes, nil
}

// Address returns a node's address. It asks etcd at most once for each node.
func (p *Plane) Address(ctx context.Context, id base.NodeID) (string, error) {
	if id > 0 && int(id) <= len(p.cluster.Founders) {
		return p.cluster.Founders[id-1], nil
	}
	if address, ok := p.addresses.Load(id); ok {
		return address.(string), nil
	}
	var node Node
	if found, err := p.getJSON(ctx, nodeKey(nodesPrefix, id), &node); err != nil {
		return "", err
	} else if !found {
		return "", fmt.Errorf("there is no node %d", id)
	}
	p.addresses.Store(id, node.Address)
	return node.Address, nil
}
