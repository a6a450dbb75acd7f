package nemesis

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
)

// The roles at which a fault may be aimed.
const (
	ShardLeader = "shard-leader"
	Timekeeper  = "timekeeper"
	Owner       = "owner"
	EtcdLeader  = "etcd-leader"
	anyone      = "anyone" // Up to five nodes are all members of etcd.
)

var aims = []string{ShardLeader, Timekeeper, Owner, EtcdLeader, anyone}

// Holder returns a node that has a role, or nil if none says so.
func (n *Nemesis) Holder(ctx context.Context, role string, random *rand.Rand) *Node {
	switch role {
	case anyone:
		return nil
	case ShardLeader:
		if leaders := n.Leaders(ctx); len(leaders) > 0 {
			return n.Nodes[pick(random, leaders)-1]
		}
		return nil
	}
	for _, node := range n.Nodes {
		if node.Paused() {
			continue
		}
		metrics, _ := node.request(http.MethodGet, "/metrics")
		if bytes.Contains(metrics, fmt.Appendf(nil, "ledgerline_role{role=%q} 1\n", role)) {
			return node
		}
	}
	return nil
}
