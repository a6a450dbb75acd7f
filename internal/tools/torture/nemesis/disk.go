package nemesis

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const pageBytes = 4096

func emptyDisk(ctx context.Context, a *injection) {
	a.tamper(ctx, func() (string, error) { return "", os.RemoveAll(a.Dir) })
}

// oldDisk brings a node back with a copy of its disk from a moment ago, or from
// the last time that this happened, or with its backup if it has one.
func oldDisk(ctx context.Context, a *injection) {
	if len(a.stages) > 0 && a.random.IntN(4) > 0 {
		stage := pick(a.random, a.stages)
		a.tamper(ctx, func() (string, error) { return filepath.Base(stage), a.RestoreDisk(stage) })
		return
	}
	if _, err := os.Stat(a.backupOf(a.Node)); err == nil && a.random.IntN(3) > 0 {
		a.tamper(ctx, func() (string, error) { return "backup", a.RestoreDisk(a.backupOf(a.Node)) })
		return
	}
	copied := filepath.Join(a.Scratch, fmt.Sprint("old-disk-", a.ID))
	if _, err := os.Stat(copied); err != nil || a.random.IntN(2) == 0 {
		if a.CopyDisk(copied) != nil {
			return
		}
		Sleep(ctx, between(a.random, 0, 2*time.Second))
	}
	a.tamper(ctx, func() (string, error) { return "", a.RestoreDisk(copied) })
}

func (n *Nemesis) backUp() {
	for _, node := range n.Nodes {
		if !node.Absent() {
			_ = node.CopyDisk(n.backupOf(node)) // If it fails, the node has no backup.
		}
	}
}

// KeepStage copies the disks of the nodes that are present, for an old disk to be one of those copies.
func (n *Nemesis) KeepStage() {
	for _, node := range n.Nodes {
		stage := filepath.Join(n.Scratch, fmt.Sprintf("node-%d-stage-%d", node.ID, len(node.stages)))
		if !node.Absent() && node.CopyDisk(stage) == nil {
			node.stages = append(node.stages, stage)
		}
	}
}

func (n *Nemesis) backupOf(node *Node) string {
	return filepath.Join(n.Scratch, fmt.Sprint("backup-", node.ID))
}

// CopyDisk copies the node's directory as a crash at this moment would leave it.
func (n *Node) CopyDisk(to string) error {
	n.Suspend()
	defer n.Resume()
	Await(context.Background(), func() bool { n.Suspend(); return n.Paused() || !n.Running() })
	pid := n.PID()
	err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(n.Dir)))
	if err == nil && n.PID() != pid {
		err = errors.New("the node was restarted meanwhile")
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(to))
	}
	return nil
}

// RestoreDisk replaces a dead node's directory with a copy.
func (n *Node) RestoreDisk(from string) error {
	return errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(from)))
}

// corruptFile flips a few bits of any file, within the part that has been written.
func corruptFile(ctx context.Context, a *injection) {
	a.damageFile(ctx, func(path string, content []byte, offset int) error {
		content[offset] ^= byte(1 + a.random.IntN(255))
		return os.WriteFile(path, content, 0)
	})
}

func missingFile(ctx context.Context, a *injection) {
	a.damageFile(ctx, func(path string, _ []byte, _ int) error { return os.Remove(path) })
}

// shortFile cuts any file off, within the part that has been written.
func shortFile(ctx context.Context, a *injection) {
	a.damageFile(ctx, func(path string, content []byte, offset int) error {
		return os.WriteFile(path, content[:pick(a.random, []int{0, offset, offset &^ (pageBytes - 1)})], 0)
	})
}

// damageFile picks a file that is not blank, and an offset in it.
func (a *injection) damageFile(ctx context.Context, damage func(path string, content []byte, offset int) error) {
	a.tamper(ctx, func() (string, error) {
		var paths []string
		err := fs.WalkDir(os.DirFS(a.Dir), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		})
		if errors.Is(err, fs.ErrNotExist) {
			return "nothing", nil // It had not yet replaced an emptied disk.
		}
		for _, i := range a.random.Perm(len(paths)) {
			path := filepath.Join(a.Dir, paths[i])
			content, err := os.ReadFile(path)
			if err != nil {
				return "", err
			}
			if written := len(bytes.TrimRight(content, "\x00")); written > 0 {
				offset := a.random.IntN(written)
				return fmt.Sprintf("%s at %d of %d", paths[i], offset, written), damage(path, content, offset)
			}
		}
		return "nothing", err
	})
}

// tamper kills the node, and changes its disk before it comes back.
func (a *injection) tamper(ctx context.Context, change func() (detail string, err error)) {
	a.Crash()
	detail, err := change()
	if err != nil {
		a.Recorder.Incident("checker", "%s on node %d: %v", a.name, a.ID, err)
	}
	a.Duration = min(a.Duration, time.Second)
	a.sustain(ctx, detail)
	a.EnsureRunning()
}
