package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/net/dial"
)

// A node on an empty or an old disk cannot tell by itself that the operator's etcd has gone back (memory.go).
// But it serves nothing without the time quorum and the shards. So it checks each peer's landmarks before it first calls that peer.

// An introduction is what a node answers at identityPath.
type introduction struct {
	identity
	Landmarks map[string]int64 `json:",omitempty"`
}

func (p *Plane) introduce() introduction {
	self := introduction{identity: *p.identity.Load()}
	if p.GuardsEtcd() {
		self.Landmarks = p.memory.recall().Landmarks
		delete(self.Landmarks, markKey) // it moves every second, so a node without etcd could never call a new peer
	}
	return self
}

// checkLandmarks returns a refusal if etcd lacks a write that a peer has seen.
func (p *Plane) checkLandmarks(ctx context.Context, peer introduction) error {
	if peer.Cluster != p.cluster.ID {
		return nil
	}
	seen := p.memory.recall()
	for _, key := range slices.Sorted(maps.Keys(peer.Landmarks)) {
		if revision := peer.Landmarks[key]; revision > seen.Landmarks[key] {
			if err := p.checkLandmark(ctx, key, revision, "the node at "+peer.Address); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkLandmark returns a refusal if etcd lacks a write that somebody has seen. Otherwise this node remembers it too.
func (p *Plane) checkLandmark(ctx context.Context, key string, revision int64, seenBy string) error {
	reply, err := p.Get(ctx, key, clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	if revision > 0 && (len(reply.Kvs) == 0 || reply.Kvs[0].ModRevision < revision) {
		return GoneBack(fmt.Sprintf("revision %d, which %s has seen", revision, seenBy))
	}
	p.NoteLandmark(key, revision)
	return nil
}

// refuse has Failed deliver the first refusal that rests on another node's word.
func (p *Plane) refuse(why error) { p.refused.Do(func() { p.failed <- why }) }

// checkWithJoined keeps a node with an empty directory from registering in an old etcd, if a node of --join is there to tell.
func (p *Plane) checkWithJoined(ctx context.Context, cfg Config, disk identity) error {
	if !p.GuardsEtcd() || disk.Cluster != 0 {
		return nil
	}
	peers := cfg.peers()
	for _, peer := range peerhttp.Gather[introduction](ctx, cfg.Dial, peers[:min(len(peers), maxAsked)], identityPath, askTimeout) {
		if err := p.checkLandmarks(ctx, peer); err != nil {
			return err
		}
	}
	return nil
}

// Resolver returns Address for the transport. With the operator's etcd, that gives no peer's
// address before its landmarks have been checked, and Failed tells if etcd lacks one.
func (p *Plane) Resolver(via dial.Func) func(context.Context, base.NodeID) (string, error) {
	if !p.GuardsEtcd() {
		return p.Address
	}
	var checked sync.Map // has each base.NodeID
	return func(ctx context.Context, id base.NodeID) (string, error) {
		address, err := p.Address(ctx, id)
		if _, done := checked.Load(id); done || err != nil || id == p.self.ID {
			return address, err
		}
		answers := peerhttp.Gather[introduction](ctx, via, []string{address}, identityPath, time.Minute) // the transport gives up sooner
		if len(answers) == 0 {
			return "", fmt.Errorf("node %d does not answer at %s", id, address)
		}
		err = p.checkLandmarks(ctx, answers[0])
		if _, refused := err.(refusal); refused {
			p.refuse(err)
		}
		if err == nil && answers[0].Cluster == p.cluster.ID {
			checked.Store(id, nil)
		}
		return address, err
	}
}
