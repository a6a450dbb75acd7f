// Package replicatest runs real hosts, with real logs, stores and transports,
// in one test process. Only the control plane is missing: the placement, the
// voter records and the disk epochs are kept in memory, where a test can change them.
package replicatest

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/net/transport/transporttest"
	"ledgerline/internal/storage/store"
)

const (
	storeBytes = 16 << 20
	// awaitTimeout is how long Await waits. Only a failing test waits that long.
	awaitTimeout = time.Minute
)

// Options describes a cluster. Nodes are numbered from 1. Shard s begins on
// node s%Nodes+1, which is its preferred leader, and on the next two.
type Options struct {
	Nodes, Shards int
	MaxLogBytes   int64
	BacklogBytes  int64
	// PowerLoss keeps the disks in memory, and makes Stop lose a random part
	// of what was not synced.
	PowerLoss bool
	// NoFalseSuspicion keeps a node from being suspected unless the test has stopped or isolated it.
	NoFalseSuspicion bool
	Shun             bool // as in replica.Config
	// Boot runs at each start of a node, before its Host opens. Its stop, if
	// not nil, runs after the Host has closed and before the store does.
	Boot func(n *Node) (newMachine func(*replica.Group) (replica.Machine, error), stop func())
}

// A Node is one run of a node.
type Node struct {
	ID        base.NodeID
	FS        vfs.FS
	Dir       string
	Store     *store.Store
	Transport *transport.Transport
	Witness   *replica.Witness
	Host      *replica.Host // set after Boot

	Unfit atomic.Bool                   // makes the host's Config.Fit report false
	Full  atomic.Bool                   // its disk is down to the reserve
	Usage atomic.Pointer[replica.Usage] // what its Config.Usage reports
	Syncs sync.RWMutex                  // while a test holds it, the log's syncs wait
	// Spared, if set, is asked before each sync whether it may ignore Syncs.
	Spared atomic.Pointer[func() bool]

	Snapshots     sync.RWMutex // while a test holds it, incoming snapshots wait for the disk
	SnapshotsHeld atomic.Int32 // how many have come so far

	stop func()
}

// A Cluster's methods that start and stop nodes are for the test's goroutine.
type Cluster struct {
	*Placement
	Voters     *Voters
	TrustDisks bool // is given to the nodes that start from now on
	// LossesAnnounced counts the calls of replica.Config.AnnounceLoss.
	LossesAnnounced atomic.Int64
	// RefuseLosses makes those calls fail, uncounted.
	RefuseLosses atomic.Bool

	t       testing.TB
	options Options
	network *transporttest.Network
	slots   []slot // by node, from 1
}

// A slot holds what survives a node's restarts.
type slot struct {
	node   atomic.Pointer[Node]
	disk   Disk
	epochs epochStore
}

// New starts a cluster, which stops when the test ends.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{
		Placement: newPlacement(options.Nodes, options.Shards), Voters: newVoters(),
		t: t, options: options, network: transporttest.NewNetwork(t), slots: make([]slot, options.Nodes+1),
	}
	c.network.NoFalseSuspicion = options.NoFalseSuspicion
	for id := range c.ids() {
		c.Wipe(id)
	}
	for id := range c.ids() {
		c.Start(id)
	}
	return c
}

func (c *Cluster) ids() iter.Seq[base.NodeID] {
	return func(yield func(base.NodeID) bool) {
		for id := 1; id < len(c.slots) && yield(base.NodeID(id)); id++ {
		}
	}
}

// Node returns a running node, or nil.
func (c *Cluster) Node(id base.NodeID) *Node { return c.slots[id].node.Load() }

// Start starts a stopped node.
func (c *Cluster) Start(id base.NodeID) {
	c.t.Helper()
	c.check(c.TryStart(id))
}

// TryStart is Start for a node that may refuse its disk.
func (c *Cluster) TryStart(id base.NodeID) (err error) {
	s := &c.slots[id]
	n := &Node{ID: id, FS: s.disk.fs, Dir: s.disk.dir}
	if n.Store, err = store.OpenOn(n.FS, filepath.Join(n.Dir, "store"), storeBytes); err != nil {
		return err
	}
	n.Transport = c.network.Start(id)
	n.Witness = replica.NewWitness(n.Transport, n.FS, filepath.Join(n.Dir, "raft"), func(context.Context) []base.NodeID { return slices.Collect(c.ids()) })
	config := replica.Config{
		Dir: filepath.Join(n.Dir, "raft"), FS: errorfs.Wrap(n.FS, errorfs.InjectorFunc(n.holdSync)),
		Store: n.Store, Transport: n.Transport, Placement: c.Placement, DiskEpochs: &s.epochs, Voters: c.Voters, Witness: n.Witness,
		Fit: func() bool { return !n.Unfit.Load() }, Full: n.Full.Load,
		Usage:       func() replica.Usage { return *cmp.Or(n.Usage.Load(), new(replica.Usage)) },
		MaxLogBytes: c.options.MaxLogBytes, BacklogBytes: c.options.BacklogBytes, TrustDisk: c.TrustDisks, Shun: c.options.Shun,
		AnnounceLoss: c.announceLoss,
	}
	config.NewMachine, n.stop = c.options.Boot(n)
	s.epochs.unreachable.Store(false)
	if n.Host, err = replica.Open(c.t.Context(), config); err != nil {
		return errors.Join(err, n.close())
	}
	s.node.Store(n)
	c.t.Cleanup(func() {
		if c.Node(id) == n {
			c.Stop(id)
		}
	})
	return nil
}

func (n *Node) holdSync(op errorfs.Op) error {
	if spared := n.Spared.Load(); op.Kind == errorfs.OpFileSyncData && (spared == nil || !(*spared)()) {
		n.Syncs.RLock()
		defer n.Syncs.RUnlock()
	}
	if op.Kind == errorfs.OpMkdirAll && strings.Contains(op.Path, replica.SnapshotDir) {
		n.SnapshotsHeld.Add(1)
		n.Snapshots.RLock()
		defer n.Snapshots.RUnlock()
	}
	return nil
}

func (n *Node) close() (err error) {
	n.Transport.Close()
	if n.Host != nil {
		err = n.Host.Close()
	}
	if n.stop != nil {
		n.stop()
	}
	return errors.Join(err, n.Store.Close())
}

// Stop crashes a node. Its store loses what it had not flushed, and after a
// restart its replicas wait to hear from both their peers.
func (c *Cluster) Stop(id base.NodeID) {
	c.t.Helper()
	s := &c.slots[id]
	s.epochs.unreachable.Store(true)
	n := s.node.Swap(nil)
	n.Transport.Close()
	if memory, ok := n.FS.(*vfs.MemFS); ok {
		s.disk.fs = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rand.IntN(101), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
	}
	c.check(n.close())
}

// Shutdown stops a node cleanly, so that after a restart it waits for nobody.
func (c *Cluster) Shutdown(id base.NodeID) {
	c.t.Helper()
	c.check(c.slots[id].node.Swap(nil).close())
}

// Isolate silences all traffic to and from a node.
func (c *Cluster) Isolate(id base.NodeID) { c.network.Isolate(id, true) }

// SlowDown limits every connection to 32 KB in the given time.
func (c *Cluster) SlowDown(pause time.Duration) { c.network.Pause.Store(int64(pause)) }

// Heal undoes Isolate.
func (c *Cluster) Heal(id base.NodeID) { c.network.Isolate(id, false) }

// Leader waits for a node that leads a shard with a majority behind it.
func (c *Cluster) Leader(shard base.ShardID) (leader base.NodeID) {
	c.t.Helper()
	c.Await("a leader", func() bool {
		followers := map[base.NodeID]int{}
		for id := range c.ids() {
			if g := c.Group(id, shard); g != nil {
				followers[g.Leader()]++
			}
		}
		for leader = range c.ids() {
			if g := c.Group(leader, shard); g != nil && g.Leader() == leader && followers[leader] > len(g.Voters())/2 {
				return true
			}
		}
		return false
	})
	return leader
}

// Group returns a node's replica of a shard, or nil if it has none or is stopped.
func (c *Cluster) Group(id base.NodeID, shard base.ShardID) *replica.Group {
	if n := c.Node(id); n != nil {
		return n.Host.Group(shard)
	}
	return nil
}

// Await waits for a condition, and fails the test if it does not come about.
func (c *Cluster) Await(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(awaitTimeout); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *Cluster) announceLoss(context.Context) error {
	if c.RefuseLosses.Load() {
		return errors.New("the test refuses the announcement")
	}
	c.LossesAnnounced.Add(1)
	return nil
}
