package control

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"ledgerline/internal/control/etcdclient"
	"ledgerline/internal/control/inquiry"
	"ledgerline/internal/control/member"
	"ledgerline/internal/pgerr"
)

const (
	identityPath = "/identity"
	// A starting node asks up to maxAsked others who they are, in each round.
	maxAsked   = 5
	askTimeout = 500 * time.Millisecond
	// complaintInterval spaces out the log lines that say why a node waits.
	complaintInterval = 5 * time.Second
)

// Join founds the cluster, joins it or returns to it. It waits for as long as
// that takes.
func Join(ctx context.Context, cfg Config) (*Plane, error) {
	disk, err := readIdentity(cfg.Dir)
	if err != nil {
		return nil, err
	}
	if disk.Cluster != 0 && disk.Address != cfg.Address && !disk.isLoneFounder() {
		return nil, fmt.Errorf("directory %s belongs to node %d at %s, not to the node at %s", cfg.Dir, disk.Node, disk.Address, cfg.Address)
	}
	if err := member.Forked(filepath.Join(cfg.Dir, EtcdDir)); err != nil {
		return nil, fmt.Errorf("%s: %w", cfg.Dir, err)
	}
	p := &Plane{failed: make(chan error, 1), stopLive: func() {}, stopMember: func() {}}
	p.identity.Store(&disk)
	cfg.Mux.HandleFunc("GET "+identityPath, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(p.identity.Load())
	})
	known, err := findCluster(ctx, cfg, disk)
	if err != nil {
		return nil, err
	}

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	p.connect(cfg, known, abort)
	if err = p.enter(ctx, cfg, disk, known.Founders); err == nil {
		err = p.amendIdentity(cfg.Dir, func(id *identity) {
			p.joined = true
			*id = identity{Format: format, Cluster: p.cluster.ID, Node: p.self.ID, Address: cfg.Address,
				Founders: p.cluster.Founders, Join: cfg.Join, Members: id.Members}
		})
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	p.stopLive = Spawn(p.stayLive)
	return p, nil
}

// findCluster returns the Founders of the cluster that the node is to be in, and
// if they are known, etcd's Members.
// What a cluster that exists says of itself goes before the command line.
func findCluster(ctx context.Context, cfg Config, disk identity) (identity, error) {
	others := slices.DeleteFunc(slices.Clone(cfg.Join), func(address string) bool { return address == cfg.Address })
	known := disk
	if disk.isLoneFounder() || disk.Cluster == 0 && len(others) == 0 {
		known = identity{Founders: []string{cfg.Address}}
	}
	if len(others) == 0 || disk.Cluster != 0 && slices.Equal(cfg.Join, disk.Join) {
		return known, nil
	}
	if len(cfg.Etcd) > 0 {
		return identity{Founders: cfg.Join}, nil // needed only for founding; etcd tells the rest
	}
	complaints := time.NewTicker(complaintInterval)
	defer complaints.Stop()
	for {
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		answers := inquiry.Gather[identity](ctx, others[:min(len(others), maxAsked)], identityPath, askTimeout)
		answers = slices.DeleteFunc(answers, func(peer identity) bool { return peer.Cluster == 0 || len(peer.Founders) == 0 })
		switch {
		case disk.Cluster == 0 && len(answers) > 0:
			return answers[0], nil
		case disk.Cluster == 0 && slices.Contains(cfg.Join, cfg.Address):
			return identity{Founders: cfg.Join}, nil
		case slices.ContainsFunc(answers, func(peer identity) bool { return peer.Cluster == disk.Cluster }):
			return known, nil
		case len(answers) > 0:
			return identity{}, fmt.Errorf("directory %s belongs to another cluster than the one at %s", cfg.Dir, answers[0].Address)
		}
		select {
		case <-ctx.Done():
			return identity{}, context.Cause(ctx)
		case <-complaints.C:
			slog.Warn("no node in --join is in a cluster yet; to found one, list this node under its advertised address, with an empty directory",
				"join", cfg.Join, "advertised", cfg.Address)
		case <-time.After(retryInterval):
		}
	}
}

// connect starts the node's client of etcd, and its part in the embedded one. The
// node does not wait for its own member: any will do.
func (p *Plane) connect(cfg Config, known identity, abort func(error)) {
	members, embedded := cfg.Etcd, len(cfg.Etcd) == 0
	if embedded {
		if members = known.Members; len(members) == 0 {
			members = member.Among(known.Founders)
		}
	}
	p.client = etcdclient.New(members, preferredMember(members, cfg.Address), spaced(etcdclient.CheckInterval, len(known.Founders)))
	p.KV = prefixed(pb.NewKVClient(p.client))
	if !embedded {
		return
	}
	self := *p.identity.Load()
	self.Members = members
	p.identity.Store(&self)
	p.member = member.New(member.Config{Dir: filepath.Join(cfg.Dir, EtcdDir), Address: cfg.Address, Known: p.Members,
		TrustDisk: cfg.TrustDisk, Mux: cfg.Mux, Listen: cfg.Listen})
	p.stopMember = Spawn(func(ctx context.Context) {
		defer Spawn(func(ctx context.Context) { p.followMembers(ctx, cfg, spaced(searchInterval, len(known.Founders))) })()
		if err := p.member.Run(ctx); err != nil {
			abort(err)
			p.failed <- err
		}
	})
}

// enter learns the cluster's settings and this node's ID, and registers it.
func (p *Plane) enter(ctx context.Context, cfg Config, disk identity, founders []string) error {
	for began := time.Now(); ; {
		err := p.loadCluster(ctx, cfg, disk, founders)
		if err == nil {
			err = p.register(ctx, cfg, disk)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !pgerr.Is(err, pgerr.CannotConnectNow) {
			return err
		}
		if time.Since(began) >= complaintInterval {
			slog.Warn("waiting to join the cluster", "reason", err, "detail", pgerr.From(err).Detail)
		}
		Sleep(ctx, retryInterval)
	}
}
