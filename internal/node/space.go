package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/peerhttp"
	"ledgerline/internal/kv/txn"
	"ledgerline/internal/storage/store"
)

// A full node falls behind, and has no room for the log entries or the snapshots that would bring it a DROP.
// So it asks other nodes which of its indexes their shards have removed, and deletes those ahead of its log.
// Such a removal is committed. A replica applies it before it next becomes leader, and one that leads already
// refuses to read the index, so no statement can miss the keys. The question goes over HTTP, because a node
// that has no space to start has no transport. If all nodes are that full none answers, so a running node
// notes what it has learnt, for its next start.

const (
	droppedPath = "/dropped"
	// maxPartsAsked and maxNodesAsked bound one round of questions.
	maxPartsAsked, maxNodesAsked = 4096, 10
	// droppedInterval spaces out the rounds, and droppedTimeout is how long a node works on its answer.
	droppedInterval, droppedTimeout = time.Second, 3 * time.Second
	// discardTimeout is how long a running store may take to delete them, before it counts as waiting for space.
	discardTimeout = 5 * time.Second
	diskSpacePoll  = 100 * time.Millisecond
)

// lacksRoomForReplicas stops moves while the store can still grow by a tenth. Rebuilding a lost zone would
// otherwise fill every other disk, and stop the writes that two copies could have taken.
func (n *node) lacksRoomForReplicas() bool {
	const growthDivisor = 10
	return n.disk.Full() || !n.disk.Fits(n.store.Metrics().DiskSpaceUsage()/growthDivisor)
}

// reportShortage makes history give way whenever the store could no longer grow by a tenth, until ctx ends.
func (n *node) reportShortage(ctx context.Context) {
	for was := false; async.Sleep(ctx, n.plane.ScaleInterval(txn.ShortageInterval)); {
		short := n.lacksRoomForReplicas() || fault.On("node.short-of-space")
		if short && !was {
			slog.Warn("the disk is short of space, so the cluster keeps at most a minute of history")
		}
		if short {
			_ = txn.Retention{DB: n.txns, Plane: n.plane}.NoteShortage(ctx) // it is soon tried again
		}
		was = short
	}
}

// awaitDiskSpace keeps a node on a full disk from failing at every start. It frees what it can meanwhile.
func (n *node) awaitDiskSpace(ctx context.Context) error {
	if n.disk.Exhausted() {
		for _, name := range temporaryDirs {
			_ = os.RemoveAll(filepath.Join(n.Dir, name)) // its owner tries again, and reports the error
		}
	}
	var asked time.Time
	noted := n.notedDrops()
	for n.disk.Exhausted() && async.Sleep(ctx, diskSpacePoll) {
		if n.disk.Exhausted() && time.Since(asked) >= droppedInterval {
			if err := n.freeSpaceBeforeStart(ctx, noted); err != nil {
				slog.Debug("cannot delete dropped tables and indexes", "error", err)
			}
			asked = time.Now()
		}
	}
	return context.Cause(ctx)
}

func (n *node) freeSpaceBeforeStart(ctx context.Context, noted []store.Part) error {
	dir := filepath.Join(n.Dir, storeDir)
	if !exists(dir) || exists(filepath.Join(dir, condemnedFile)) {
		return nil
	}
	parts, err := store.PartsIn(dir)
	if err != nil {
		return err
	}
	dropped := n.droppedAmong(ctx, parts, func(part store.Part) bool { return slices.Contains(noted, part) })
	if len(dropped) == 0 {
		return nil
	}
	_ = os.Remove(filepath.Join(n.Dir, spareFile)) // it may be gone already
	s, err := store.OpenOn(n.fs, dir, n.budget.store)
	if err != nil {
		return err
	}
	return errors.Join(discard(ctx, s.Discard, dropped), s.Close())
}

// freeSpaceWhileFull deletes dropped indexes whenever the disk is full, until ctx ends.
func (n *node) freeSpaceWhileFull(ctx context.Context) {
	for async.Sleep(ctx, droppedInterval) {
		if !n.hasSpare && !n.disk.Exhausted() {
			n.takeSpare()
		}
		if !n.disk.Full() {
			continue
		}
		parts, err := n.store.Parts()
		if err != nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, droppedTimeout)
		dropped := n.droppedAmong(ctx, parts, func(part store.Part) bool {
			removed, _ := n.shards.RemovedOn(asking, n.plane.Self(), part.Shard, part.Index) // or it is asked again
			return removed
		})
		cancel()
		if len(dropped) == 0 {
			continue
		}
		noted := n.noteDrops(dropped) == nil
		stopWatching := async.Spawn(func(discarding context.Context) {
			for noted && async.Sleep(discarding, discardTimeout) && ctx.Err() == nil {
				// A node that could not start again is of more use as it is.
				if n.disk.Exhausted() && n.disk.CouldStartWith(n.sizeOf(dropped)) {
					n.restart(errors.New("the store waits for space, and so cannot delete dropped tables and indexes"))
					return
				}
			}
		})
		if err := discard(ctx, n.shards.DiscardRemoved, dropped); err != nil && ctx.Err() == nil {
			slog.Warn("cannot delete dropped tables and indexes", "error", err)
		}
		stopWatching()
	}
}

func (n *node) sizeOf(parts []store.Part) (bytes uint64) {
	for _, part := range parts {
		size, _ := n.store.EstimateDiskUsage(store.IndexSpan(part.Shard, part.Index)) // or it counts for nothing
		bytes += size
	}
	return bytes
}

func discard(ctx context.Context, deletePart func(context.Context, base.ShardID, base.IndexID) error, parts []store.Part) (err error) {
	slog.Debug("deleting dropped tables and indexes ahead of the log", "parts", len(parts))
	for _, part := range parts {
		err = errors.Join(err, deletePart(ctx, part.Shard, part.Index))
	}
	return err
}

// droppedAmong returns those of some parts that this node or the others know to be dropped.
func (n *node) droppedAmong(ctx context.Context, parts []store.Part, isKnown func(store.Part) bool) []store.Part {
	var known, others []store.Part
	for _, part := range parts[:min(len(parts), maxPartsAsked)] {
		if isKnown(part) {
			known = append(known, part)
		} else {
			others = append(others, part)
		}
	}
	return append(known, n.askDropped(ctx, others)...)
}

// askDropped returns those of some parts that every node that answers knows to be dropped.
func (n *node) askDropped(ctx context.Context, parts []store.Part) []store.Part {
	query := url.Values{"cluster": {fmt.Sprint(control.ClusterOf(n.Dir))}, "node": {fmt.Sprint(control.NodeOf(n.Dir))}}
	for _, part := range parts {
		query.Add("part", fmt.Sprintf("%d.%d", part.Shard, part.Index))
	}
	known := control.KnownNodes(n.Dir)
	slices.Reverse(known) // etcd's members first, since the founders may be gone
	var others []string
	for _, address := range slices.Concat(known, n.Join) {
		if address != n.Advertise && !slices.Contains(others, address) && len(others) < maxNodesAsked {
			others = append(others, address)
		}
	}
	answers := peerhttp.Gather[[]store.Part](ctx, n.dial, others, droppedPath+"?"+query.Encode(), 2*droppedTimeout)
	return slices.DeleteFunc(parts, func(part store.Part) bool {
		return len(answers) == 0 || slices.ContainsFunc(answers, func(dropped []store.Part) bool { return !slices.Contains(dropped, part) })
	})
}

// reportDropped answers askDropped. It asks all the replicas of each shard, since any may be behind.
// A caller with this node's own ID runs on a copy of its directory, and is another database.
func (n *node) reportDropped(w http.ResponseWriter, r *http.Request) {
	if n.readiness() != nil || r.FormValue("cluster") != fmt.Sprint(control.ClusterOf(n.Dir)) || r.FormValue("node") == fmt.Sprint(control.NodeOf(n.Dir)) {
		http.Error(w, "this node is not ready, or is of another cluster", http.StatusServiceUnavailable)
		return
	}
	asked := map[base.NodeID][]store.Part{}
	for _, text := range r.Form["part"][:min(len(r.Form["part"]), maxPartsAsked)] {
		var part store.Part
		if _, err := fmt.Sscanf(text, "%d.%d", &part.Shard, &part.Index); err == nil {
			for _, replica := range n.placement.Replicas(part.Shard) {
				asked[replica] = append(asked[replica], part)
			}
		}
	}
	ctx, cancel := context.WithTimeout(r.Context(), droppedTimeout)
	defer cancel()
	var dropped []store.Part
	var mu sync.Mutex
	var calls sync.WaitGroup
	for replica, parts := range asked {
		calls.Go(func() {
			for _, part := range parts {
				removed, err := n.shards.RemovedOn(ctx, replica, part.Shard, part.Index)
				if err != nil {
					return
				} else if removed {
					mu.Lock()
					dropped = append(dropped, part)
					mu.Unlock()
				}
			}
		})
	}
	calls.Wait()
	json.NewEncoder(w).Encode(dropped)
}
