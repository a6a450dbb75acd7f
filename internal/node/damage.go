package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/control"
	"ledgerline/internal/control/inquiry"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
)

// There is one cure for a damaged store: the node starts again without it, and
// its replicas catch up as they would after an empty disk. Two rules keep the
// cure from doing harm:
//
//   - A running node takes it only when all its peers are whole. Until then
//     its votes and its log may be what keeps a shard alive.
//   - The damaged files are set aside, and deleted only when all its peers are
//     whole. Until then they may be the only copy.

const (
	// condemnedFile, in the store's directory, tells the next start to do without it.
	condemnedFile = "CONDEMNED"

	healthPath     = "/health"
	healthTimeout  = time.Second
	healthInterval = time.Second
)

// health is what a node tells its peers about its disk.
type health struct {
	Node    transport.NodeID
	Member  bool // its directory has a sound identity
	Whole   bool // its replicas have caught up
	Damaged bool // but its store has a bad file
}

type damage struct {
	found  atomic.Bool
	judged sync.Once
}

func (n *node) reportHealth(w http.ResponseWriter, _ *http.Request) {
	var h health
	if n.started.Load() {
		h = health{Node: n.plane.Self(), Whole: n.replicas.Whole(), Damaged: n.damage.found.Load()}
	}
	h.Member = control.HasIdentity(n.Dir)
	json.NewEncoder(w).Encode(h)
}

// peers returns the other nodes that hold this one's shards. It reports false
// if some shard is nowhere else.
func (n *node) peers() (peers []transport.NodeID, redundant bool) {
	self := n.plane.Self()
	for shard := range store.ShardID(n.placement.Shards()) {
		switch nodes := n.placement.Replicas(shard); {
		case !slices.Contains(nodes, self):
		case len(nodes) == 1:
			return nil, false
		default:
			peers = append(peers, nodes...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id transport.NodeID) bool { return id == self }), true
}

// askPeers reports whether every peer answers that it is whole, and which have
// a damaged store all the same.
func (n *node) askPeers(ctx context.Context) (damaged []transport.NodeID, whole bool) {
	peers, redundant := n.peers()
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	var addresses []string
	for _, peer := range peers {
		if address, err := n.plane.Address(ctx, peer); err == nil {
			addresses = append(addresses, address)
		}
	}
	answers := inquiry.Gather[health](ctx, addresses, healthPath, healthTimeout)
	whole = redundant && len(answers) == len(peers)
	for _, peer := range answers {
		if whole = whole && peer.Whole; peer.Damaged {
			damaged = append(damaged, peer.Node)
		}
	}
	return damaged, whole
}

// storeDamaged is called by each read that meets a bad file. Unless the node
// must go on with it for now, it never returns, and so nothing sees the error.
func (n *node) storeDamaged(cause error) {
	n.damage.judged.Do(func() {
		slog.Error("the store is damaged", "error", cause)
		n.damage.found.Store(true)
		if !n.started.Load() {
			if _, redundant := n.peers(); redundant {
				n.condemnStore(cause)
			}
		}
		n.rebuildIfSafe(cause)
		slog.Error("the store cannot be rebuilt until every shard is whole on other nodes")
		go func() {
			for range time.Tick(healthInterval) {
				n.rebuildIfSafe(cause)
			}
		}()
	})
}

// rebuildIfSafe lets the lower ID go first, if two nodes are damaged. With more
// there may be no sound copy to rebuild from.
func (n *node) rebuildIfSafe(cause error) {
	if !n.started.Load() {
		return
	}
	damaged, whole := n.askPeers(context.Background())
	if whole && (len(damaged) == 0 || len(damaged) == 1 && damaged[0] > n.plane.Self()) {
		n.replicas.Resign()
		n.condemnStore(cause)
	}
}

// condemnStore returns only if it fails.
func (n *node) condemnStore(cause error) {
	if err := os.WriteFile(filepath.Join(n.Dir, storeDir, condemnedFile), nil, 0o600); err != nil {
		slog.Error("cannot mark the store as damaged", "error", err)
		return
	}
	n.restart(cause)
}

// openSoundStore opens the store, or else an empty one if its peers can fill it.
func (n *node) openSoundStore() (*store.Store, error) {
	dir := filepath.Join(n.Dir, storeDir)
	if exists(filepath.Join(dir, condemnedFile)) {
		// The log has what the store had not flushed, and an empty store would reset it.
		if err := n.setAside(raftDir, storeDir); err != nil {
			return nil, err
		}
	}
	existed := exists(dir)
	s, err := store.Open(dir, n.budget.store, n.storeDamaged)
	// Whatever else keeps a store from opening, an empty one is the cure.
	if err != nil && existed && !errors.Is(err, fs.ErrPermission) {
		if _, redundant := n.peers(); !redundant {
			return nil, fmt.Errorf("%w; no other node has its data, so it is left as it is", err)
		}
		n.condemnStore(err)
	}
	return s, err
}

// canRejoin reports whether the node could find its cluster with an empty
// directory. The first of two founders could not: it has the only etcd.
func (c Config) canRejoin() bool {
	return len(c.Join) > 2 || len(c.Join) > 0 && c.Join[0] != c.Advertise
}

// awaitMember waits until another node knows its cluster, and reports false if
// ctx ends first. Founders that all started empty would found a new one. That
// node need not be running: after a crash it may be waiting for this one.
func (n *node) awaitMember(ctx context.Context) bool {
	member := func(h health) bool { return h.Member }
	for first := true; !slices.ContainsFunc(inquiry.Gather[health](ctx, n.Join, healthPath, healthTimeout), member); first = false {
		if first {
			slog.Error("this node's identity is damaged, and it keeps its data until another node knows the cluster")
		}
		if !control.Sleep(ctx, healthInterval) {
			return false
		}
	}
	return true
}

// setAside moves parts of the node's directory out of use.
func (n *node) setAside(names ...string) error {
	aside := filepath.Join(n.Dir, damagedDir, time.Now().UTC().Format("20060102-150405.000"))
	slog.Error("setting damaged files aside, to rebuild them from other nodes", "files", names, "to", aside)
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(n.Dir, name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// discardDamaged deletes what was set aside, once it is not needed as a copy.
func (n *node) discardDamaged(ctx context.Context) {
	dir := filepath.Join(n.Dir, damagedDir)
	for exists(dir) && control.Sleep(ctx, healthInterval) {
		if damaged, whole := n.askPeers(ctx); whole && len(damaged) == 0 {
			slog.Info("deleting damaged files, as other nodes have whole copies", "dir", dir, "error", os.RemoveAll(dir))
			return
		}
	}
}
