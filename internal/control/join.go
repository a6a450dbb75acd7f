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
	"sync/atomic"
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
	var published atomic.Pointer[identity]
	published.Store(&disk)
	cfg.Mux.HandleFunc("GET "+identityPath, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(published.Load())
	})
	founders, err := findFounders(ctx, cfg, disk)
	if err != nil {
		return nil, err
	}

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	p := connect(cfg, founders, abort)
	if err := p.enter(ctx, cfg, disk, founders); err != nil {
		p.Close()
		return nil, err
	}
	joined := identity{Format: format, Cluster: p.cluster.ID, Node: p.self.ID, Address: cfg.Address, Founders: p.cluster.Founders, Join: cfg.Join}
	if err := joined.write(cfg.Dir); err != nil {
		p.Close()
		return nil, err
	}
	published.Store(&joined)
	p.stopLive = Spawn(p.stayLive)
	return p, nil
}

// findFounders returns the founders of the cluster that the node is to be in.
// What a cluster that exists says of itself goes before the command line.
func findFounders(ctx context.Context, cfg Config, disk identity) ([]string, error) {
	others := slices.DeleteFunc(slices.Clone(cfg.Join), func(address string) bool { return address == cfg.Address })
	known := disk.Founders
	if disk.isLoneFounder() || disk.Cluster == 0 && len(others) == 0 {
		known = []string{cfg.Address}
	}
	if len(others) == 0 || disk.Cluster != 0 && slices.Equal(cfg.Join, disk.Join) {
		return known, nil
	}
	if len(cfg.Etcd) > 0 {
		return cfg.Join, nil // needed only for founding; etcd tells the rest
	}
	complaints := time.NewTicker(complaintInterval)
	defer complaints.Stop()
	for {
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		answers := inquiry.Gather[identity](ctx, others[:min(len(others), maxAsked)], identityPath, askTimeout)
		answers = slices.DeleteFunc(answers, func(peer identity) bool { return peer.Cluster == 0 || len(peer.Founders) == 0 })
		switch {
		case disk.Cluster == 0 && len(answers) > 0:
			return answers[0].Founders, nil
		case disk.Cluster == 0 && slices.Contains(cfg.Join, cfg.Address):
			return cfg.Join, nil
		case slices.ContainsFunc(answers, func(peer identity) bool { return peer.Cluster == disk.Cluster }):
			return known, nil
		case len(answers) > 0:
			return nil, fmt.Errorf("directory %s belongs to another cluster than the one at %s", cfg.Dir, answers[0].Address)
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-complaints.C:
			slog.Warn("no node in --join is in a cluster yet; to found one, list this node under its advertised address, with an empty directory",
				"join", cfg.Join, "advertised", cfg.Address)
		case <-time.After(retryInterval):
		}
	}
}

// connect starts the node's etcd member, if it has one, and its client. The
// node does not wait for its own member: any will do.
func connect(cfg Config, founders []string, abort func(error)) *Plane {
	p := &Plane{failed: make(chan error, 1), stopLive: func() {}, stopMember: func() {}}
	members, own := cfg.Etcd, -1
	if len(members) == 0 {
		members = member.Among(founders)
		own = slices.Index(members, cfg.Address)
	}
	preferred := rand.N(len(members))
	if own >= 0 {
		preferred = own
		p.stopMember = Spawn(func(ctx context.Context) {
			err := member.Run(ctx, member.Config{Dir: filepath.Join(cfg.Dir, EtcdDir), Members: members, Self: own,
				TrustDisk: cfg.TrustDisk, Mux: cfg.Mux, Listen: cfg.Listen})
			if err != nil {
				abort(err)
				p.failed <- err
			}
		})
	}
	p.client = etcdclient.New(members, preferred, spaced(etcdclient.CheckInterval, len(founders)))
	p.KV = prefixed(pb.NewKVClient(p.client))
	return p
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
