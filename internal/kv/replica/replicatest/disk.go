package replicatest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/replica"
)

// A Disk is all of a node's files.
type Disk struct {
	fs  vfs.FS
	dir string
}

// FS returns the disk's file system.
func (d Disk) FS() vfs.FS { return d.fs }

// Wipe gives a stopped node an empty disk.
func (c *Cluster) Wipe(id base.NodeID) {
	if c.options.PowerLoss {
		c.Restore(id, Disk{vfs.NewCrashableMem(), "/"})
	} else {
		c.Restore(id, Disk{vfs.Default, c.t.TempDir()})
	}
}

// CopyDisk returns what a node has synced so far. It needs Options.PowerLoss.
func (c *Cluster) CopyDisk(id base.NodeID) Disk {
	disk := c.slots[id].disk
	return Disk{disk.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), disk.dir}
}

// Restore gives a stopped node another disk.
func (c *Cluster) Restore(id base.NodeID, disk Disk) { c.slots[id].disk = disk }

// LoseEpochReports makes a node's reports of its disk epoch fail until it restarts, so
// that copies of its disk made from now on will pass for current.
func (c *Cluster) LoseEpochReports(id base.NodeID) { c.slots[id].epochs.unreachable.Store(true) }

// StartTwin reports the disk epoch with which another process would start as a node.
func (c *Cluster) StartTwin(id base.NodeID) {
	epoch, _ := c.slots[id].epochs.Load(c.t.Context())
	c.check(c.slots[id].epochs.Report(c.t.Context(), replica.DiskEpoch{Number: epoch.Number + 2}))
}
