package control

import (
	"context"
	"fmt"
	"slices"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/net/dial"
)

// CheckAddressIsFree fails if another node answers at the address that this one advertises. It must come before
// Join, from when on this process answers too. Silence is no objection, since not every machine reaches its own address.
func CheckAddressIsFree(ctx context.Context, via dial.Func, address string) error {
	if len(peerhttp.Gather[identity](ctx, via, []string{address}, identityPath, askTimeout)) > 0 {
		return fmt.Errorf("another node answers at %s, which this one advertises: give it an address of its own with --advertise, or stop the node that it replaces", address)
	}
	return nil
}

// checkJoinLeadsHere keeps a new node out of the cluster in the operator's etcd, if its --join names no
// node of that. It is meant to be in another cluster, or alone, and would be given this one's rows.
func (p *Plane) checkJoinLeadsHere(ctx context.Context, cfg Config, disk identity) error {
	peers := cfg.peers()
	if p.member != nil || disk.Cluster != 0 {
		return nil
	}
	isNamed := func(address string) bool { return address == cfg.Address || slices.Contains(peers, address) }
	if slices.ContainsFunc(p.cluster.Founders, isNamed) {
		return nil
	}
	nodes, err := p.Nodes(ctx)
	if err != nil || slices.ContainsFunc(nodes, func(n Node) bool { return isNamed(n.Address) }) {
		return err
	}
	answers := peerhttp.Gather[identity](ctx, cfg.Dial, peers, identityPath, askTimeout) // --join may list an alias
	switch {
	case slices.ContainsFunc(answers, func(peer identity) bool { return peer.Cluster == p.cluster.ID }):
		return nil
	case len(peers) == 0:
		return fmt.Errorf("etcd already holds a cluster: to add this node, name one of its nodes, as in --join %s; a second cluster needs an etcd of its own", p.cluster.Founders[0])
	case slices.Contains(cfg.Join, cfg.Address):
		return fmt.Errorf("etcd already holds the cluster of %s, which has no node of --join: a second cluster needs an etcd of its own", p.cluster.Founders[0])
	}
	return pgerr.New(pgerr.CannotConnectNow, "etcd holds the cluster of %s, which has no node of --join", p.cluster.Founders[0]).
		WithDetail("Name one of that cluster's nodes, or give another --etcd.")
}
