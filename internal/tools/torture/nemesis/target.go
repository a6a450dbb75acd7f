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

// The roles that a fault may target.
const (
	ShardLeader = "shard-leader"
	Timekeeper  = "timekeeper"
	Owner       = "owner"
	EtcdLeader  = "etcd-leader"
	anyone      = "anyone"

	// In a cluster of up to five nodes, every node has all of the following roles. In a fleet
	// most nodes have none.
	EtcdVoter  = "etcd-voter"
	HotLeader  = "hot-leader"
	hotReplica = "hot-replica"
	gateway    = "gateway"
	lateNode   = "late-node" // one of those from the eleventh on, which seldom have a role
)

// Each is listed as often as its weight.
var (
	targets      = []string{ShardLeader, Timekeeper, Owner, EtcdLeader, anyone}
	fleetTargets = append(slices.Clone(targets), EtcdVoter, HotLeader, HotLeader, hotReplica, gateway, gateway, lateNode)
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
	case lateNode:
		for _, node := range n.Nodes[min(10, len(n.Nodes)):] {
			ids = append(ids, node.ID)
		}
	case EtcdVoter:
		ids = n.roleHolders(role)
	default:
		ids = n.roleHolders(role)
		if len(ids) > 0 {
			return n.Nodes[ids[0]-1]
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return n.Nodes[pick(random, ids)-1]
}

// roleHolders returns the ids of the nodes whose metrics show a role.
func (n *Nemesis) roleHolders(role string) []int {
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
