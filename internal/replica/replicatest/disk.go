package replicatest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/transport"
)

// A Disk is all of a node's files.
type Disk struct {
	fs  vfs.FS
	dir string
}

// Wipe gives a stopped node an empty disk.
func (c *Cluster) Wipe(id transport.NodeID) {
	if c.options.PowerLoss {
		c.Restore(id, Disk{vfs.NewCrashableMem(), "/"})
	} else {
		c.Restore(id, Disk{vfs.Default, c.t.TempDir()})
	}
}

// CopyDisk returns what a node has synced so far. It needs Options.PowerLoss.
func (c *Cluster) CopyDisk(id transport.NodeID) Disk {
	disk := c.slots[id].disk
	return Disk{disk.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), disk.dir}
}

// Restore gives a stopped node another disk.
func (c *Cluster) Restore(id transport.NodeID, disk Disk) { c.slots[id].disk = disk }

// LoseStamps makes a node's reports of its stamp fail until it restarts, so
// that copies of its disk made from now on will pass for current.
func (c *Cluster) LoseStamps(id transport.NodeID) { c.slots[id].stamps.unreachable.Store(true) }
