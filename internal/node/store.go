package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/store"
)

// openOrReplaceStore opens the store, or else an empty one if it is damaged and its peers can fill it.
func (n *node) openOrReplaceStore() (s *store.Store, err error) {
	dir := filepath.Join(n.Dir, storeDir)
	condemned, err := lookFor(filepath.Join(dir, condemnedFile))
	if condemned {
		// The log has what the store had not flushed, and an empty store would reset it.
		err = n.setAside(raftDir, storeDir)
	} else if err == nil {
		err = n.guardLogWithoutStore(dir)
	}
	if err != nil {
		return nil, err
	}
	existed := exists(dir)
	err = disk.Confirm(func() (err error) {
		if err = n.checkStore(dir); err == nil {
			s, err = store.Open(n.fs, dir, n.budget.store, n.storeDamaged)
		}
		return err
	})
	switch {
	case err == nil || !existed:
	case n.mayDropAtStart(err):
		n.restartWithoutStore(err)
	case disk.MayPass(err):
		err = fmt.Errorf("%w; that may pass, so the store is left as it is", err)
	default:
		err = fmt.Errorf("%w; no other node has its data, so it is left as it is", err)
	}
	return s, err
}

// guardLogWithoutStore keeps an empty store from resetting the log of one that may come back, as a volume does once it is mounted.
func (n *node) guardLogWithoutStore(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil // opening the store will meet that error, and judge it
	}
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return !isHarmless(dir, entry.Name(), "") }) {
		return nil
	}
	if logged, err := lookFor(filepath.Join(n.Dir, raftDir, replica.LogDir)); !logged {
		return err
	}
	if n.redundant() && (n.TrustDisk || n.awaitPeersWithStores()) {
		return n.setAside(raftDir)
	}
	return fmt.Errorf("%s is empty, though the node has a log: is a volume not mounted? If the store is gone for good, move %s away too", dir, filepath.Join(n.Dir, raftDir))
}

// awaitPeersWithStores reports whether all peers soon run on stores of their own. After a crash they do not vote until this node has started.
func (n *node) awaitPeersWithStores() bool {
	const patience = 10 * time.Second
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(healthInterval) {
		peers := n.askPeers(context.Background())
		for id, answer := range peers.answers { // only one that has opened its store gives its id
			answer.Voting = true
			peers.answers[id] = answer
		}
		if peers.canRestore() {
			return true
		}
	}
	return false
}

// mayDropAtStart reports whether a node that has yet to start gives its store up for an error. For proven damage
// it does not ask its peers, which after a crash cannot vote before they have heard from its replicas.
func (n *node) mayDropAtStart(cause error) bool {
	return n.redundant() && (!disk.MayPass(cause) || disk.IsUnreadable(cause) && n.askPeers(context.Background()).canRestore())
}

// checkStore fails if opening the store would delete files whose data is not in the log either.
// With TrustDisk it sets those files aside instead.
func (n *node) checkStore(dir string) error {
	return store.CheckBeforeDeleting(disk.FS, dir, func(s pebble.Reader, unnamed []string) error {
		err := replica.CheckStore(n.fs, filepath.Join(n.Dir, raftDir), n.placement, n.plane.Self(), s, func(id base.ShardID) (func([]byte) error, error) {
			return shard.Rehearse(s, id, n.isChild(id))
		})
		if !n.TrustDisk || !errors.Is(err, replica.ErrStoreLacksData) {
			return err
		}
		slog.Error("going on without files that the store does not name", "error", err)
		for i, name := range unnamed {
			unnamed[i] = filepath.Join(storeDir, name)
		}
		return n.setAside(unnamed...)
	})
}

// isChild reports whether a split has made a shard.
func (n *node) isChild(id base.ShardID) bool { return int(id) >= n.placement.Layout().Founded() }
