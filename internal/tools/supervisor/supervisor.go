// Package supervisor runs a cluster on one machine, each node a process of
// its own on loopback. The commands dev and demo and the tests all start their
// clusters through it, so what is tested is what a user runs.
//
// A cluster's directory holds:
//
//	layout.json   the shape and the ports, fixed when the cluster is made
//	unfounded     is there from then until the cluster has first served
//	cluster.json  how to reach and restart each node, while the cluster is up
//	certs         a secure cluster's certificates, and its administrator's password
//	n1, n1.log    the first node's disk and its output, and so on
//
// On Linux no node outlives the process that started it, however that ends.
// The last line of a dead node's log gives its exit status, or the signal.
package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"ledgerline/internal/base/async"
)

const (
	// pollInterval is how often a node is asked whether it is ready, and how
	// late a death is noticed.
	pollInterval = 25 * time.Millisecond

	// restartInterval is the least time between two starts of a node, so that
	// one which dies at once does not spin.
	restartInterval = time.Second
)

// Options describe a cluster. Nodes, Shards and Port may be left zero for
// what the directory held before, or else for a default.
type Options struct {
	Binary string // the ledgerline executable
	Dir    string
	Nodes  int
	Shards int
	Port   int      // node i, from 0, listens on Port+i
	Flags  []string // added to each node's command line
	Env    []string // added to each node's environment
	Secure bool     // the nodes require TLS and a login

	Launcher Launcher // nil for real processes

	DefaultPort int // if this is zero too, any free ports are taken
}

// A Cluster is a set of nodes, with exclusive use of their directory and ports.
type Cluster struct {
	Dir    string
	Shards int
	Nodes  []*Node

	secrets      *secrets // nil unless it is secure
	reservations []io.Closer
	published    Manifest
}

// Open locks a directory and lays a cluster out in it, or finds the one that is there. It
// starts no node.
func Open(options Options) (_ *Cluster, err error) {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	defer func() {
		if err != nil {
			c.release()
		}
	}()
	if err := c.lock(); err != nil {
		return nil, err
	}
	layout, err := c.resolveLayout(options)
	if err != nil {
		return nil, err
	}
	c.Shards = layout.Shards
	for i := range layout.Nodes {
		c.Nodes = append(c.Nodes, layout.node(i, dir, options))
	}
	if layout.Secure {
		if c.secrets, err = loadSecrets(c.CertsDir()); err != nil {
			return nil, err
		}
		for _, n := range c.Nodes {
			c.secrets.secure(n)
		}
	}
	// Scripts take this file as the sign that the cluster is up.
	return c, os.RemoveAll(c.ManifestPath())
}

func (c *Cluster) lock() error {
	if err := os.MkdirAll(c.Dir, 0o755); err != nil {
		return err
	}
	dir, err := os.Open(c.Dir)
	if err != nil {
		return err
	}
	c.reservations = append(c.reservations, dir)
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("directory %s is in use by a running cluster", c.Dir)
	}
	return nil
}

// Start starts every node, waits until all of them serve SQL, and writes
// cluster.json. In a new directory it founds the cluster.
func (c *Cluster) Start(ctx context.Context) error { return c.StartOnly(ctx, c.Nodes) }

// StartOnly is Start for some of the nodes.
func (c *Cluster) StartOnly(ctx context.Context, nodes []*Node) error {
	isNew := exists(c.unfoundedPath())
	if !isNew && !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return exists(n.Dir) }) {
		return fmt.Errorf("%s held a cluster, but has none of its nodes' directories; to begin a new one, delete it", c.Dir)
	}
	for _, n := range nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if isNew {
		defer async.Spawn(func(ctx context.Context) {
			// It fails for good if an earlier attempt has got far enough, and the nodes then serve by themselves.
			for nodes[0].Init(ctx) != nil && async.Sleep(ctx, pollInterval) {
			}
		})()
	}
	for waiting := nodes; len(waiting) > 0; {
		if waiting[0].Ready() {
			waiting = waiting[1:]
			continue
		}
		for _, n := range nodes {
			if !n.Running() {
				return fmt.Errorf("node %d exited; the end of %s:\n%s", n.ID, n.LogPath, n.LogTail(5))
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
	if err := errors.Join(os.RemoveAll(c.unfoundedPath()), c.setPassword(ctx)); err != nil {
		return err
	}
	return c.publish()
}

// DSNs returns each node's connection string.
func (c *Cluster) DSNs() []string {
	var dsns []string
	for _, n := range c.Nodes {
		dsns = append(dsns, n.DSN)
	}
	return dsns
}

// ManifestPath returns the path of cluster.json.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.Dir, "cluster.json") }

// A Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []NodeStatus `json:"nodes"`
}

// A NodeStatus is one node's entry in a Manifest.
type NodeStatus struct {
	Description
	PID     int  `json:"pid"` // of the latest process, even if it has exited
	Running bool `json:"running"`
}

// publish brings cluster.json up to date.
func (c *Cluster) publish() error {
	var manifest Manifest
	for _, n := range c.Nodes {
		manifest.Nodes = append(manifest.Nodes, n.status())
	}
	same := func(a, b NodeStatus) bool { return a.PID == b.PID && a.Running == b.Running }
	if slices.EqualFunc(c.published.Nodes, manifest.Nodes, same) {
		return nil
	}
	c.published = manifest
	return replaceFile(c.ManifestPath(), manifest)
}

// Supervise keeps cluster.json current until ctx ends, and if asked to, starts
// again any node that dies.
func (c *Cluster) Supervise(ctx context.Context, restart bool) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pollInterval):
		}
		if err := c.publish(); err != nil {
			return err
		}
		for i, n := range c.Nodes {
			if restart && !c.published.Nodes[i].Running && n.sinceStart() > restartInterval && ctx.Err() == nil {
				slog.Warn("restarting a node that died", "node", n.ID, "log", n.LogPath, "last", n.LogTail(1))
				if err := n.Start(); err != nil {
					return err
				}
			}
		}
	}
}

// Close stops the nodes, and gives up the directory and the ports.
func (c *Cluster) Close() {
	_ = os.Remove(c.ManifestPath()) // Its process ids would soon be someone else's.
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(n.Stop)
	}
	stopping.Wait()
	c.release()
}

func (c *Cluster) release() {
	for _, reservation := range c.reservations {
		_ = reservation.Close()
	}
}

// replaceFile writes value as JSON, such that a reader never sees half of it.
func replaceFile(path string, value any) error {
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600) // it may hold a password
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // scripts cut connection strings out of it, with their ampersands
	if err := errors.Join(encoder.Encode(value), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
