package node

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/storage/store"
)

// A node repairs a corrupt store by restarting without it. Its replicas then catch up from their
// peers, as they would after the loss of a disk. Three rules keep that from losing data:
//
//   - An error that may pass is no damage. It ends the start, and the files stay as they are.
//   - A running node drops its store only when all its peers can vote in Raft, and each of its
//     shards has an intact copy on one of them. Until then a shard may depend on this node's votes,
//     log or files.
//   - The corrupt files are moved aside, and deleted only when the node has caught up and no peer
//     reports damage. Until then they may be the only copy. See aside.go.
//
// A shard that is moving away counts as the node's until the move has ended.

const (
	// condemnedFile, in the store's directory, tells the next start to do without it.
	condemnedFile = "CONDEMNED"

	healthPath     = "/health"
	healthTimeout  = time.Second
	healthInterval = time.Second

	// scrubInterval is how long a damaged node relies on a scrub of its replicas.
	scrubInterval = time.Minute

	// A node reads all its files at idleScrubRate, in bytes a second, first after idleScrubDelay
	// and then after each idleScrubPause.
	idleScrubRate                  = 4 << 20
	idleScrubDelay, idleScrubPause = time.Hour, 24 * time.Hour
)

// health is what a node tells its peers about its disk.
type health struct {
	Node    base.NodeID
	Member  bool // its directory has an intact identity
	Voting  bool // its replicas' logs have caught up, and it is not about to drop them
	Damaged bool // its store has a bad file
	// Unrestorable lists the shards that this node could not send to a peer: those whose replica is
	// broken or may be erased and, if its store is damaged, those that have not passed a scrub.
	Unrestorable []base.ShardID
	AcceptsLoss  bool `json:",omitempty"` // see node.acceptsLoss
}

type damage struct {
	found    atomic.Bool
	handled  sync.Once
	dropping atomic.Bool           // the node means to drop its store now
	scrub    atomic.Pointer[scrub] // the last, if any

	announced atomic.Bool // this process has begun to announce a loss
	aside     sync.Mutex  // guards damagedDir
}

// A scrub records which replicas of a damaged node could be read in full.
type scrub struct {
	ended  time.Time
	passed map[base.ShardID]bool
}

func (n *node) reportHealth(w http.ResponseWriter, _ *http.Request) {
	json.NewEncoder(w).Encode(n.health())
}

func (n *node) health() (h health) {
	if n.started.Load() {
		h = health{Node: n.plane.Self(), Damaged: n.damage.found.Load()}
		h.Voting, h.Unrestorable = n.replicas.Condition()
		h.Voting = h.Voting && !n.damage.dropping.Load()
		last := n.damage.scrub.Load()
		for shard := range n.ownShards() {
			leaving := !slices.Contains(n.placement.Replicas(shard), h.Node)
			if leaving || h.Damaged && (last == nil || !last.passed[shard]) {
				h.Unrestorable = append(h.Unrestorable, shard)
			}
		}
	}
	h.Member, h.AcceptsLoss = control.HasIdentity(n.Dir), n.acceptsLoss()
	return h
}

// impaired reports whether some replica of the node may be unable to restore a peer.
func (h health) impaired() bool { return !h.Voting || h.Damaged || len(h.Unrestorable) > 0 }

// ownShards returns the shards of this node, each with the other nodes that hold it.
func (n *node) ownShards() map[base.ShardID][]base.NodeID {
	self, own := n.plane.Self(), map[base.ShardID][]base.NodeID{}
	for shard := range base.ShardID(n.placement.ShardIDs()) {
		nodes := n.placement.Holders(shard)
		if i := slices.Index(nodes, self); i >= 0 && !n.placement.Gone(shard) {
			own[shard] = slices.Concat(nodes[:i], nodes[i+1:])
		}
	}
	return own
}

// redundant reports whether every shard of this node has reached another too.
func (n *node) redundant() bool {
	for shard := range n.ownShards() {
		if n.placement.HasOnlyCopy(n.plane.Self(), shard) {
			return false
		}
	}
	return true
}

// A peerHealth is what a node has just heard from the others that hold its shards.
type peerHealth struct {
	shards  map[base.ShardID][]base.NodeID // as from ownShards
	answers map[base.NodeID]health
}

func (n *node) askPeers(ctx context.Context) peerHealth {
	s := peerHealth{shards: n.ownShards(), answers: map[base.NodeID]health{}}
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	peers := slices.Concat(slices.Collect(maps.Values(s.shards))...)
	slices.Sort(peers)
	var addresses []string
	for _, peer := range slices.Compact(peers) {
		if address, err := n.plane.Address(ctx, peer); err == nil {
			addresses = append(addresses, address)
		}
	}
	for _, h := range peerhttp.Gather[health](ctx, n.dial, addresses, healthPath, healthTimeout) {
		s.answers[h.Node] = h
	}
	return s
}

// canRestore reports whether the peers could do without this node's store, and refill an empty one.
// An empty replica needs a recovery response from all the others, even broken ones, and one of them
// must be able to send it a snapshot.
func (s peerHealth) canRestore() bool {
	for shard, others := range s.shards {
		silent := slices.ContainsFunc(others, func(id base.NodeID) bool { return !s.answers[id].Voting })
		intact := slices.ContainsFunc(others, func(id base.NodeID) bool { return !slices.Contains(s.answers[id].Unrestorable, shard) })
		if silent || !intact {
			return false
		}
	}
	return true
}

// any reports whether some peer's answer meets a condition.
func (s peerHealth) any(condition func(health) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.answers)), condition)
}

// storeDamaged is called by each read that finds a corrupt file. If the store can be dropped now,
// the node restarts and the call never returns, so no caller sees the error. Otherwise the node
// keeps the store, and retries in the background.
func (n *node) storeDamaged(cause error) {
	n.damage.handled.Do(func() {
		slog.Error("the store is damaged", "error", cause)
		n.damage.found.Store(true)
		if !n.started.Load() && n.mayDropAtStart(cause) {
			n.restartWithoutStore(cause)
		}
		n.rebuildIfSafe(cause)
		slog.Error("the store cannot be rebuilt until its peers all vote, and have an intact copy of every shard")
		go func() {
			for {
				time.Sleep(healthInterval/2 + rand.N(healthInterval)) // random, so that two damaged nodes do not keep blocking each other
				peers := n.rebuildIfSafe(cause)
				if peers.any(func(h health) bool { return h.Damaged }) {
					n.scrubReplicas()
				}
			}
		}()
	})
	if errors.Is(cause, store.ErrMustRestart) {
		n.restart(cause)
	}
}

// rebuildIfSafe drops the store if the peers can restore it. Otherwise it returns their answers.
//
// Two replicas of a shard must not be dropped at once. So the node stops saying that it
// votes, and then asks again. Of two nodes that do so, at least one sees the other.
func (n *node) rebuildIfSafe(cause error) peerHealth {
	if !n.started.Load() {
		return peerHealth{}
	}
	peers := n.askPeers(context.Background())
	if !peers.canRestore() {
		return peers
	}
	n.damage.dropping.Store(true)
	defer n.damage.dropping.Store(false)
	peers = n.askPeers(context.Background())
	if peers.canRestore() {
		n.replicas.Resign(time.Now().Add(resignTimeout))
		n.restartWithoutStore(cause)
	}
	return peers
}

// scrubReplicas finds out which replicas the damage has spared, since a damaged peer
// may have no other source for them.
func (n *node) scrubReplicas() {
	if last := n.damage.scrub.Load(); last != nil && time.Since(last.ended) < scrubInterval {
		return
	}
	passed := map[base.ShardID]bool{}
	for shard := range n.ownShards() {
		passed[shard] = n.shards.Scrub(shard) == nil
	}
	n.damage.scrub.Store(&scrub{ended: time.Now(), passed: passed})
}

// scrubIdleData finds damage in files that nothing reads, before it can pile up on every replica.
func (n *node) scrubIdleData(ctx context.Context) {
	for due := time.Now().Add(idleScrubDelay); async.Sleep(ctx, healthInterval); {
		if time.Now().Before(due) && !fault.On("node.scrub-now") {
			continue
		}
		if err := n.store.ScrubFiles(ctx, idleScrubRate); store.IsCorrupt(err) {
			n.storeDamaged(err)
			return
		}
		due = time.Now().Add(idleScrubPause)
	}
}

// restartWithoutStore marks the store as condemned and restarts the node. It returns only if it
// cannot write the mark.
func (n *node) restartWithoutStore(cause error) {
	if err := os.WriteFile(filepath.Join(n.Dir, storeDir, condemnedFile), nil, 0o600); err != nil {
		slog.Error("cannot mark the store as damaged", "error", err)
		return
	}
	n.restart(cause)
}

// awaitMember waits until another node knows its cluster, and reports false if
// ctx ends first. Until then this node's data may be the only copy. That
// node need not be running: after a crash it may be waiting for this one.
func (n *node) awaitMember(ctx context.Context) bool {
	member := func(h health) bool { return h.Member }
	for first := true; !slices.ContainsFunc(peerhttp.Gather[health](ctx, n.dial, n.Join, healthPath, healthTimeout), member); first = false {
		if first {
			slog.Error("this node's identity is damaged, and it keeps its data until another node knows the cluster")
		}
		if !async.Sleep(ctx, healthInterval) {
			return false
		}
	}
	return true
}
