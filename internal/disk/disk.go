// Package disk is the file system under a node's directory. Every file that a
// node writes goes through FS, but for those of the embedded etcd.
package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/fault"
)

// FS is the operating system's file system. In a build with faults, a test can
// make it slow, full or forgetful.
var FS = func() vfs.FS {
	if fault.Enabled {
		return faultyFS{vfs.Default}
	}
	return vfs.Default
}()
