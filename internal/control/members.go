package control

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"ledgerline/internal/control/inquiry"
	"ledgerline/internal/control/member"
	"ledgerline/internal/transport"
)

const (
	// tendInterval is how often etcd's leader looks whether its members should change.
	tendInterval = time.Second
	// searchInterval is how often a node that reaches no member asks other nodes for them.
	searchInterval = 2 * time.Second
)

// Members returns the addresses of the embedded etcd's voters, as this node last
// heard of them. It lags by a second for each hundred nodes.
func (p *Plane) Members() []string { return p.identity.Load().Members }

// Starting reports whether the node has a member of etcd that has yet to catch up.
func (p *Plane) Starting() bool { return p.member != nil && p.member.Starting() }

// TendMembers has the embedded etcd grow with the cluster, and replace the members
// on nodes that are leaving, until ctx ends.
func (p *Plane) TendMembers(ctx context.Context, leaving func(transport.NodeID) bool) {
	if p.member == nil {
		return
	}
	p.member.Tend(ctx, p.Spaced(tendInterval), func(ctx context.Context) ([]member.Node, error) {
		registered, err := p.Nodes(ctx)
		nodes := make([]member.Node, len(registered))
		for i, n := range registered {
			nodes[i] = member.Node{Address: n.Address, Zone: n.Zone, Live: n.Live, Leaving: leaving(n.ID)}
		}
		return nodes, err
	})
}

// followMembers keeps the client and the disk told of the members, until ctx ends.
// So a node can come back when all that it was first told of has gone.
func (p *Plane) followMembers(ctx context.Context, cfg Config, interval time.Duration) {
	for unsaved := false; ; {
		select {
		case <-ctx.Done():
			return
		case members := <-p.client.Voters():
			p.client.SetMembers(members, preferredMember(members, cfg.Address))
			if !slices.Equal(members, p.Members()) {
				unsaved = p.amendIdentity(cfg.Dir, func(id *identity) { id.Members = members }) != nil
			}
		case <-time.After(Jitter(interval)):
			if unsaved {
				unsaved = p.amendIdentity(cfg.Dir, func(*identity) {}) != nil
			}
			if !p.client.Connected() {
				p.askForMembers(ctx, cfg)
			}
		}
	}
}

// askForMembers adds the members that a few other nodes know of to the client's
// search. All may have been replaced while this node was away.
func (p *Plane) askForMembers(ctx context.Context, cfg Config) {
	self := p.identity.Load()
	peers := slices.Concat(cfg.Join, self.Founders, self.Members)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	members := slices.Concat(self.Members, p.member.HeardOf())
	for _, peer := range inquiry.Gather[identity](ctx, peers[:min(len(peers), maxAsked)], identityPath, askTimeout) {
		if peer.Cluster != 0 && (peer.Cluster == self.Cluster || self.Cluster == 0) {
			members = append(members, peer.Members...)
		}
	}
	slices.Sort(members)
	if members = slices.Compact(members); len(members) > len(self.Members) {
		slog.Info("looking for etcd where other nodes expect it", "members", members)
		p.client.SetMembers(members, preferredMember(members, cfg.Address))
	}
}

// preferredMember picks the node's own, and else spreads the nodes over them.
func preferredMember(members []string, address string) int {
	if own := slices.Index(members, address); own >= 0 {
		return own
	}
	return rand.N(len(members))
}
