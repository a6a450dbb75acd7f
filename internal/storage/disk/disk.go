// Package disk is the file system under a node's directory, and its handling of a full
// disk. Every file that a node writes goes through FS, except its identity and the files
// of the embedded etcd, which no switch reaches.
//
// A disk that fills up meets three defences in turn:
//
//  1. Once less than a reserve is free, a Monitor says so, and shards refuse
//     writes that add data. The reserve is left for flushes, deletes and DROP.
//  2. When the reserve is gone too, the Monitor frees a ballast file. That is for disks
//     that another program has filled: leases and DROP need a little space.
//  3. After that, a RetryingFS makes the writes that must not fail wait for space.
//
// A disk that fails stops the node (FailStop). What the next process reads may then be only in the kernel's
// cache. So a file counts in one of two ways: it gets its name once it is synced (Replace), or whatever
// may follow its last good sync is written again before anything rests on it (Rewrite).
package disk

import (
	"errors"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/fault"
)

// WritebackBytes is how much of a large file may be dirty before it is sent to the disk. The Raft log's
// next fsync waits behind one such piece, so their size decides what the traffic feels, and their rate hardly does.
const WritebackBytes = 128 << 10

// FS is the operating system's file system. In a build with faults, a test can make it slow or
// full, or have it lose unsynced writes.
var FS = func() vfs.FS {
	if fault.Enabled {
		return faultyFS{inodeFS{vfs.Default}}
	}
	return inodeFS{vfs.Default}
}()

// JobFS is FS for the files of an index build. It counts as full once nothing is Spare, so that
// the build fails before the shards refuse anybody's writes.
var JobFS vfs.FS = jobFS{FS}

type jobFS struct{ vfs.FS }

func (fs jobFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return &jobFile{File: file, fs: fs.FS, dir: fs.PathDir(name)}, nil
}

type jobFile struct {
	vfs.File
	fs  vfs.FS
	dir string

	mu      sync.Mutex
	allowed int // bytes that it may write before it asks the file system again
}

func (f *jobFile) Write(data []byte) (int, error) {
	if !f.hasRoom(len(data)) {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f *jobFile) WriteAt(data []byte, at int64) (int, error) {
	if !f.hasRoom(len(data)) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, at)
}

func (f *jobFile) hasRoom(bytes int) bool {
	const step = 256 << 10
	f.mu.Lock()
	defer f.mu.Unlock()
	if bytes > f.allowed {
		f.allowed = max(bytes, step)
		if usage, err := f.fs.GetDiskUsage(f.dir); err == nil && Spare(usage) < uint64(f.allowed) {
			f.allowed = 0
			return false
		}
	}
	f.allowed -= bytes
	return true
}

// IsFull reports whether an error is for lack of space.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
