package control

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/cluster/control/member"
	"ledgerline/internal/cluster/control/peerhttp"
)

const (
	// reconcileInterval is how often etcd's leader checks whether the membership should change.
	reconcileInterval = time.Second
	// searchInterval is how often a node that reaches no member asks other nodes for the
	// membership.
	searchInterval = 2 * time.Second
)

// Members returns the addresses of the embedded etcd's voters, as this node last
// heard of them. It lags by a second for each hundred nodes.
func (p *Plane) Members() []string { return p.identity.Load().Members }

// isPast reports whether this node knows that etcd has moved on from some voters: it never shrinks to one,
// and never takes a removed member back. Whoever reports them lags, or is in a second cluster.
func (p *Plane) isPast(voters []uint64) bool {
	return len(voters) == 1 && p.grown.Load() || slices.ContainsFunc(voters, p.member.HasRemoved)
}

// Starting reports whether the node has a member of etcd that has yet to catch up.
func (p *Plane) Starting() bool { return p.member != nil && p.member.Starting() }

// ReconcileMembers has the embedded etcd grow with the cluster, and replace the members
// on nodes that are leaving, until ctx ends.
func (p *Plane) ReconcileMembers(ctx context.Context, leaving func(base.NodeID) bool) {
	if p.member == nil {
		return
	}
	defer async.Spawn(func(ctx context.Context) { p.recordOthers(ctx, leaving) })()
	p.member.Reconcile(ctx, p.ScaleInterval(reconcileInterval), func(ctx context.Context) ([]member.Node, error) {
		registered, err := p.Nodes(ctx)
		nodes := make([]member.Node, len(registered))
		for i, n := range registered {
			nodes[i] = member.Node{Address: n.Address, Zone: n.Zone, Live: n.Live, Leaving: leaving(n.ID)}
		}
		return nodes, err
	})
}

// followMembers passes each change of etcd's membership to the client and to the identity on disk,
// until ctx ends. A node can therefore restart after all the members that it first knew have gone.
func (p *Plane) followMembers(ctx context.Context, cfg Config, interval time.Duration) {
	for unsaved := false; ; {
		select {
		case <-ctx.Done():
			return
		case members := <-p.client.Voters():
			p.client.SetMembers(members, preferredMember(members, cfg.Address))
			if !slices.Equal(members, p.Members()) {
				unsaved = p.updateIdentity(cfg.Dir, func(id *identity) { id.Members = members }) != nil
			}
			if len(members) > 1 {
				p.grown.Store(true)
			}
		case <-time.After(Jitter(interval)):
			if unsaved {
				unsaved = p.updateIdentity(cfg.Dir, func(*identity) {}) != nil
			}
			if !p.client.Connected() {
				p.askForMembers(ctx, cfg)
			}
		}
	}
}

// askForMembers adds the members that a few other nodes know of to the client's
// search. All may have been replaced while this node was away.
//
// A peer with this node's own ID runs on the directory of which this one is a copy. The two
// share a cluster ID, but are separate databases.
func (p *Plane) askForMembers(ctx context.Context, cfg Config) {
	self := p.identity.Load()
	peers := slices.Concat(cfg.Join, self.Founders, self.Members)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	members := slices.Concat(self.Members, p.member.DiscoveredMembers())
	for _, peer := range peerhttp.Gather[identity](ctx, cfg.Dial, peers[:min(len(peers), maxAsked)], identityPath, askTimeout) {
		if peer.Cluster != 0 && (peer.Cluster == self.Cluster || self.Cluster == 0) && peer.Node != self.Node {
			members = append(members, peer.Members...)
		}
	}
	slices.Sort(members)
	members = slices.Compact(members)
	if len(members) > len(self.Members) {
		slog.Info("looking for etcd where other nodes expect it", "members", members)
		p.client.SetMembers(members, preferredMember(members, cfg.Address))
	}
}

// preferredMember picks the node's own member if it has one, and otherwise a random one.
func preferredMember(members []string, address string) int {
	if own := slices.Index(members, address); own >= 0 {
		return own
	}
	return rand.N(len(members))
}
