package disk

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FailStop wraps a file system so that it calls stop when a sync fails, or a write for any reason but a
// lack of space. stop should not return: Pebble would try a flush again for ever, and a second sync can
// report success for pages that are gone.
func FailStop(fs vfs.FS, stop func(error)) vfs.FS { return failStopFS{fs, stop} }

type failStopFS struct {
	vfs.FS
	stop func(error)
}

func (fs failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return fs.guard(name, file, err)
}

func (fs failStopFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return fs.guard(name, file, err)
}

func (fs failStopFS) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	return fs.guard(name, file, err)
}

func (fs failStopFS) Link(from, to string) error   { return fs.check(fs.FS.Link(from, to)) }
func (fs failStopFS) Rename(from, to string) error { return fs.check(fs.FS.Rename(from, to)) }
func (fs failStopFS) Unwrap() vfs.FS               { return fs.FS }

func (fs failStopFS) guard(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, fs.check(err)
	}
	return failStopFile{file, name, fs.stop}, nil
}

// check stops if an operation on a name has failed for the disk's sake. A file system that has met
// an error often turns read-only.
func (fs failStopFS) check(err error) error {
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
		fs.stop(fmt.Errorf("the disk has failed: %w", err))
	}
	return err
}

type failStopFile struct {
	vfs.File
	name string
	stop func(error)
}

func (f failStopFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	return n, f.checkWrite(err)
}

func (f failStopFile) WriteAt(data []byte, at int64) (int, error) {
	n, err := f.File.WriteAt(data, at)
	return n, f.checkWrite(err)
}

func (f failStopFile) Sync() error     { return f.check("sync", f.File.Sync()) }
func (f failStopFile) SyncData() error { return f.check("sync", f.File.SyncData()) }

// SyncTo promises nothing, but the kernel reports a failure only once, and may do so here.
func (f failStopFile) SyncTo(length int64) (bool, error) {
	all, err := f.File.SyncTo(length)
	return all, f.check("sync", err)
}

func (f failStopFile) checkWrite(err error) error {
	if IsFull(err) {
		return err
	}
	return f.check("write", err)
}

func (f failStopFile) check(operation string, err error) error {
	if err != nil {
		f.stop(fmt.Errorf("the disk has failed to %s %s: %w", operation, f.name, err))
	}
	return err
}
