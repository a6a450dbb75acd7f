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
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/namespace"
	"google.golang.org/grpc"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/control/etcdclient"
	"ledgerline/internal/cluster/control/member"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/net/dial"
)

const (
	identityPath = "/identity"
	// A starting node asks up to maxAsked others who they are, in each round.
	maxAsked   = 5
	askTimeout = 500 * time.Millisecond
	// warningInterval spaces out the log lines that say why a node waits.
	warningInterval = 5 * time.Second
)

// Join joins the cluster, returns to it, or founds it when it is asked to. It waits for as long as
// that takes.
func Join(ctx context.Context, cfg Config) (*Plane, error) {
	disk, err := readIdentity(cfg.Dir)
	if err != nil {
		return nil, err
	}
	if disk.Cluster != 0 && disk.Address != cfg.Address && !disk.isLoneFounder() {
		return nil, fmt.Errorf("directory %s belongs to node %d at %s, not to the node at %s", cfg.Dir, disk.Node, disk.Address, cfg.Address)
	}
	if err := checkJoinIsKept(cfg, disk); err != nil {
		return nil, err
	}
	if err := member.Forked(filepath.Join(cfg.Dir, EtcdDir)); err != nil {
		return nil, fmt.Errorf("%s: %w", cfg.Dir, err)
	}
	if err := member.SecureLog(filepath.Join(cfg.Dir, EtcdDir)); err != nil {
		return nil, err
	}
	others, err := loadOthers(cfg.Dir)
	if err != nil {
		return nil, err
	}
	p := &Plane{dir: cfg.Dir, failed: make(chan error, 2), stopLive: func() {}, stopMember: func() {}, stopSaving: func() {}}
	if len(cfg.Etcd) > 0 {
		p.notarization.turn = make(chan struct{}, 1)
		if p.memory, err = loadMemory(cfg.Dir, disk); err != nil {
			return nil, err
		}
	}
	self := disk
	self.Address, self.Join = cfg.Address, cfg.Join // see checkMayGrow and hearFounders
	p.identity.Store(&self)
	p.founding = serveFounding(p, cfg) // before it tells the other founders that it is there
	cfg.Mux.HandleFunc("GET "+identityPath, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(p.introduce())
	})
	if disk.Cluster == 0 && !cfg.FoundUnasked {
		defer async.Spawn(p.founding.explainWait)()
	}
	known, err := findCluster(ctx, cfg, disk)
	if err != nil {
		return nil, err
	}

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	p.connect(cfg, known, others, abort)
	if err = p.enter(ctx, cfg, disk, known.Founders); err == nil {
		err = p.becomeLive(ctx)
	}
	if err == nil {
		err = p.awaitSecondVoter(ctx, disk)
	}
	if err == nil {
		err = p.updateIdentity(cfg.Dir, func(id *identity) {
			p.joined = true
			*id = identity{Format: id.Format, Cluster: p.cluster.ID, Node: p.self.ID, Address: cfg.Address,
				Founders: p.cluster.Founders, Join: cfg.Join, Members: id.Members}
		})
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	if p.GuardsEtcd() {
		p.stopSaving = async.Spawn(p.memory.keepSaving)
	}
	close(p.founding.joined)
	return p, nil
}

// peers returns the other nodes in Join.
func (cfg Config) peers() []string {
	return slices.DeleteFunc(slices.Clone(cfg.Join), func(address string) bool { return address == cfg.Address })
}

// checkJoinIsKept refuses a command line that no longer names another node. It would do for this disk, but an
// empty one would then depend on being called, and a copy from when the node was alone would pass for the whole database.
// A node that already ran so in an earlier release may go on.
func checkJoinIsKept(cfg Config, disk identity) error {
	named := Config{Address: disk.Address, Join: disk.Join}.peers()
	if len(named) == 0 || len(cfg.peers()) > 0 || len(cfg.Etcd) > 0 || disk.isLoneFounder() || fault.On("control.join-is-optional") {
		return nil
	}
	return fmt.Errorf("directory %s belongs to a cluster of several nodes, so --join must name another, as in --join %s", cfg.Dir, named[0])
}

// findCluster returns the Founders of the cluster that the node is to join, and etcd's Members if
// they are known. What the nodes of an existing cluster report takes precedence over --join.
func findCluster(ctx context.Context, cfg Config, disk identity) (identity, error) {
	others := cfg.peers()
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
	warnings := time.NewTicker(warningInterval)
	defer warnings.Stop()
	for {
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		answers := peerhttp.Gather[identity](ctx, cfg.Dial, others[:min(len(others), maxAsked)], identityPath, askTimeout)
		answered := len(answers) > 0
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
		case (answered || fault.On("control.ignore-silent-peers")) && disk.isLoneFounder():
			return known, nil // that node has yet to join this one
		}
		select {
		case <-ctx.Done():
			return identity{}, context.Cause(ctx)
		case <-warnings.C:
			slog.Warn("no node in --join is in a cluster yet; to found one, list this node under its advertised address, with an empty directory",
				"join", cfg.Join, "advertised", cfg.Address)
		case <-time.After(retryInterval):
		}
	}
}

// connect starts the node's etcd client and, unless the operator runs etcd, its embedded member. It
// does not wait for that member, because the client can use any.
func (p *Plane) connect(cfg Config, known identity, others othersRecord, abort func(error)) {
	open := func(via dial.Func, members []string, isPast func([]uint64) bool, guard etcdclient.Guard) {
		p.client = guard.New(via, members, preferredMember(members, cfg.Address), scaleInterval(etcdclient.CheckInterval, len(known.Founders)), isPast)
		var conn grpc.ClientConnInterface = p.client
		if p.GuardsEtcd() {
			conn = notarizingConn{conn, p}
		}
		p.KV = namespace.NewKV(clientv3.NewKVFromKVClient(pb.NewKVClient(conn), nil), keyPrefix)
	}
	if len(cfg.Etcd) > 0 {
		open(cfg.DialEtcd, cfg.Etcd, nil, p.guardEtcd(cfg, abort))
		p.quotaGauge = &quotaGauge{members: cfg.Etcd, dial: cfg.DialEtcd}
		return
	}
	self := *p.identity.Load()
	self.Members = known.Members
	if len(self.Members) == 0 {
		self.Members = member.InitialVoters(known.Founders)
	}
	p.identity.Store(&self)
	p.grown.Store(len(known.Members) > 1)
	var firstMember string
	if len(known.Founders) == 1 || len(known.Founders) == 2 && known.Cluster != 0 { // two began with one member in earlier releases
		firstMember = known.Founders[0]
	}
	p.member = member.New(member.Config{Dir: filepath.Join(cfg.Dir, EtcdDir), Address: cfg.Address, Known: p.Members,
		FirstMember: firstMember, Peers: cfg.peers(), Others: others.Addresses, Leavers: others.Leaving,
		Home:    func() uint64 { return p.identity.Load().Cluster },
		Founded: self.Cluster != 0 || known.Cluster != 0, MayFound: p.founding.isAsked,
		TrustDisk: cfg.TrustDisk, Mux: cfg.Mux, Listen: cfg.Listen, Dial: cfg.Dial, Certs: cfg.Certs, Awaiting: cfg.Awaiting,
		Unusable: cfg.Unusable, SetAside: cfg.SetAside})
	open(cfg.Dial, self.Members, p.isPast, etcdclient.Guard{})
	p.stopMember = async.Spawn(func(ctx context.Context) {
		defer async.Spawn(func(ctx context.Context) {
			p.followMembers(ctx, cfg, scaleInterval(searchInterval, len(known.Founders)))
		})()
		if err := p.member.Run(ctx); err != nil {
			abort(err)
			p.failed <- err
		}
	})
}

// enter learns the cluster's settings and this node's ID, and registers it.
func (p *Plane) enter(ctx context.Context, cfg Config, disk identity, founders []string) error {
	for warned := time.Now(); ; {
		err := p.loadCluster(ctx, cfg, disk, founders)
		if err == nil {
			err = p.checkMayGrow(ctx, cfg, disk)
		}
		if err == nil {
			err = p.checkJoinLeadsHere(ctx, cfg, disk)
		}
		if err == nil {
			err = p.checkWithJoined(ctx, cfg, disk)
		}
		if err == nil {
			err = p.register(ctx, cfg, disk)
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !pgerr.Is(err, pgerr.CannotConnectNow) {
			return err
		}
		if time.Since(warned) >= warningInterval {
			warned = time.Now()
			slog.Warn("waiting to join the cluster", "reason", err, "detail", pgerr.From(err).Detail)
		}
		async.Sleep(ctx, retryInterval)
	}
}

// checkMayGrow keeps a new node out of a cluster of one, until the first node's --join names another. On a
// copy of its disk from this time, nothing else would tell that node that it is not a whole database.
func (p *Plane) checkMayGrow(ctx context.Context, cfg Config, disk identity) error {
	first := p.cluster.Founders[0]
	if p.member == nil || disk.Cluster != 0 || len(p.cluster.Founders) > 1 || first == cfg.Address || p.grown.Load() {
		return nil
	}
	for _, founder := range peerhttp.Gather[identity](ctx, cfg.Dial, []string{first}, identityPath, askTimeout) {
		if slices.ContainsFunc(founder.Join, func(address string) bool { return address != first }) {
			return nil
		}
	}
	return pgerr.New(pgerr.CannotConnectNow, "the node at %s is a whole database, and takes no other", first).
		WithDetail("Restart it with --join %s, and keep that in its command line.", cfg.Address)
}

// awaitSecondVoter holds a new node back while the first has the only member of etcd. Whatever the new
// one did meanwhile would rest on control data that one old disk can take back.
func (p *Plane) awaitSecondVoter(ctx context.Context, disk identity) error {
	if p.member == nil || disk.Cluster != 0 || p.self.ID == 1 || len(p.cluster.Founders) > 2 {
		return nil
	}
	for warned := time.Now(); !p.grown.Load(); {
		if !async.Sleep(ctx, retryInterval) {
			return context.Cause(ctx)
		}
		if time.Since(warned) >= warningInterval {
			warned = time.Now()
			slog.Warn("waiting for the first node to give etcd a second member")
		}
	}
	return nil
}
