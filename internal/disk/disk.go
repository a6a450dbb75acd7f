// Package disk is the file system under a node's directory. Every file that a
// node writes goes through FS, but for its identity and the embedded etcd's.
//
// A disk that fills up meets three defences in turn:
//
//  1. Once less than a reserve is free, a Watch says so, and shards refuse
//     writes that add data. The rest is left for flushes, deletes and DROP.
//  2. When that is gone too, the Watch frees a ballast file. It is for disks
//     that something else has filled: leases and DROP need a little space.
//  3. After that, Patient makes the writes that may not fail wait for space.
package disk

import (
	"errors"
	"syscall"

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

// IsFull reports whether an error is for lack of space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
