package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/storage/disk"
)

// Files that a node cannot use go to damagedDir, and stay there until another copy is known to be as new. That the
// node has caught up with healthy peers shows this only if nobody has given up writes meanwhile.

// keepFile, in damagedDir, says that somebody may have. Only the operator deletes the directory then.
const keepFile = "KEEP"

// setAside moves parts of the node's directory out of use.
func (n *node) setAside(names ...string) error {
	aside := filepath.Join(n.Dir, damagedDir, time.Now().UTC().Format("20060102-150405.000"))
	slog.Error("setting damaged files aside, to rebuild them from other nodes", "files", names, "to", aside)
	n.damage.aside.Lock()
	defer n.damage.aside.Unlock()
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	if n.TrustDisk {
		if err := n.keepDamaged(); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(n.Dir, name), filepath.Join(aside, filepath.Base(name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (n *node) keepDamaged() error {
	slog.Warn("the damaged files are kept until they are deleted by hand: they may hold writes that were given up", "dir", filepath.Join(n.Dir, damagedDir))
	return disk.Replace(disk.FS, filepath.Join(n.Dir, damagedDir, keepFile), nil)
}

// discardDamaged deletes what is set aside, once it is not needed as a copy. It runs until ctx ends, since the
// node's member of etcd may start long after the node.
func (n *node) discardDamaged(ctx context.Context) {
	dir := filepath.Join(n.Dir, damagedDir)
	for mustKeep := false; async.Sleep(ctx, healthInterval); {
		if kept, err := lookFor(filepath.Join(dir, keepFile)); kept || err != nil || !exists(dir) {
			continue
		}
		fault.Reach("node.before-discard")
		n.damage.aside.Lock()
		// The peers are asked last, so that they report any loss by which this node has caught up.
		caughtUp := !n.health().impaired() && !n.plane.Starting()
		peers := n.askPeers(ctx)
		mustKeep = mustKeep || n.acceptsLoss() || peers.any(func(h health) bool { return h.AcceptsLoss })
		if mustKeep {
			mustKeep = n.keepDamaged() != nil
		} else if caughtUp && peers.canRestore() && !peers.any(health.impaired) {
			slog.Info("deleting damaged files, as other nodes have intact copies", "dir", dir, "error", os.RemoveAll(dir))
		}
		n.damage.aside.Unlock()
	}
}

// acceptsLoss reports whether this process may have let a shard, or etcd, go on without acknowledged writes.
func (n *node) acceptsLoss() bool { return n.TrustDisk || n.damage.announced.Load() }
