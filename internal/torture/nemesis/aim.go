package nemesis

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
)

// The roles at which a fault may be aimed.
const (
	ShardLeader = "shard-leader"
	Timekeeper  = "timekeeper"
	Owner       = "owner"
	EtcdLeader  = "etcd-leader"
	anyone      = "anyone"

	// Of up to five nodes, each is all of these. In a fleet most are none.
	EtcdVoter  = "etcd-voter"
	HotLeader  = "hot-leader"
	hotReplica = "hot-replica"
	gateway    = "gateway"
	courier    = "courier"
)

// Each is listed as often as its weight.
var (
	aims      = []string{ShardLeader, Timekeeper, Owner, EtcdLeader, anyone}
	fleetAims = append(slices.Clone(aims), EtcdVoter, HotLeader, HotLeader, hotReplica, gateway, gateway, courier)
)

// Traffic tells the ids of the nodes that matter to the clients.
type Traffic interface {
	Leaders(context.Context) []int
	HotNodes(context.Context) (leaders, replicas []int)
	Gateways() []int
}

// Holder returns a node that has a role, or nil if none says so.
func (n *Nemesis) Holder(ctx context.Context, role string, random *rand.Rand) *Node {
	var ids []int
	switch role {
	case anyone:
	case ShardLeader:
		ids = n.Traffic.Leaders(ctx)
	case HotLeader:
		ids, _ = n.Traffic.HotNodes(ctx)
	case hotReplica:
		_, ids = n.Traffic.HotNodes(ctx)
	case gateway:
		ids = n.Traffic.Gateways()
	case courier:
		ids = n.couriers(pick(random, n.Nodes))
		ids = ids[:min(1, len(ids))]
	case EtcdVoter:
		ids = n.claimants(role)
	default:
		if ids = n.claimants(role); len(ids) > 0 {
			return n.Nodes[ids[0]-1]
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return n.Nodes[pick(random, ids)-1]
}

// couriers returns the ids of the nodes that may take a node's renewals to etcd:
// its courier, and two that stand in. The first ten nodes have none.
func (n *Nemesis) couriers(node *Node) (ids []int) {
	const first, group, count = 11, 100, 3
	for i := range count {
		if id := first + (node.ID-first)/group*group + i; node.ID >= first && id <= len(n.Nodes) {
			ids = append(ids, id)
		}
	}
	return ids
}

// claimants returns the ids of the nodes whose metrics show a role.
func (n *Nemesis) claimants(role string) []int {
	ids := make([]int, len(n.Nodes))
	var asking sync.WaitGroup
	for i, node := range n.Nodes {
		if node.Paused() {
			continue
		}
		asking.Go(func() {
			metrics, _ := node.request(http.MethodGet, "/metrics")
			if bytes.Contains(metrics, fmt.Appendf(nil, "ledgerline_role{role=%q} 1\n", role)) {
				ids[i] = node.ID
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(ids, func(id int) bool { return id == 0 })
}
