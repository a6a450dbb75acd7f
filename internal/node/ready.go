package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"ledgerline/internal/cluster/clock"
)

// A load balancer sends clients to the nodes whose /ready answers 200. So a node that would serve them badly fails
// it, but only if that is its own fault. If all nodes failed it together, a cluster that can serve a little would serve nobody.

// confirmTimeout is how long /ready waits for the others to confirm the node's lease.
const confirmTimeout = 3 * time.Second

var (
	errCutOff = errors.New("this node cannot reach the time quorum, although most of its members are live")
	// Only nodes that are not slow call another slow, and it takes most of its peers. So there are always sound ones.
	errSlow = errors.New("this node answers much more slowly than its peers")
)

func (n *node) reportReadiness(w http.ResponseWriter, r *http.Request) {
	if err := n.confirmReadiness(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

// fitness is what /ready can tell without asking another node.
func (n *node) fitness() error {
	err := n.readiness()
	if err == nil && n.transport.Slow() {
		return errSlow
	}
	return err
}

// confirmReadiness is fitness for a node whose clocks may all have stood still, and so may show a lease
// that has ended. It asks the others, as a statement does.
func (n *node) confirmReadiness(ctx context.Context) error {
	if err := n.fitness(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, confirmTimeout, clock.ErrNoQuorum)
	defer cancel()
	if n.clock.Confirm(ctx) != nil {
		if err := n.leases.Confirm(ctx, true); err != nil { // by etcd, if need be
			return err
		}
		if n.timeQuorumIsLive(ctx) && n.clock.Confirm(ctx) != nil {
			return errCutOff
		}
	}
	return n.readiness()
}

// timeQuorumIsLive reports whether etcd hears from most of the quorum's members, without counting this node.
func (n *node) timeQuorumIsLive(ctx context.Context) bool {
	nodes, _ := n.plane.Nodes(ctx) // without them it cannot tell
	members, live := n.clock.Members(), 0
	for _, node := range nodes {
		if node.Live && node.ID != n.plane.Self() && slices.Contains(members, node.ID) {
			live++
		}
	}
	return 2*live > len(members)
}
