package disk

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// retryPause spaces out the tries of a write that waits for space.
	retryPause = 100 * time.Millisecond
	// compactionPause comes before a compaction learns that the disk is full,
	// since Pebble starts the next at once.
	compactionPause = time.Second
	// maxDescriptorWait ends the wait of a node whose limit is simply too low.
	maxDescriptorWait = 30 * time.Second

	compaction vfs.DiskWriteCategory = "pebble-compaction"
)

// A RetryingFS is a file system whose writes wait for space, or for a descriptor, instead of failing.
// Neither the Raft log nor Pebble's manifest can go on after a failed write,
// but both can after a slow one.
//
// Two things still fail. A compaction does, because its own unfinished files
// may be what fills the disk. And a sync does, because the kernel may have
// dropped the pages, so that a second try would report a false success.
type RetryingFS struct {
	vfs.FS
	waiting atomic.Int32 // writes
}

// Retrying wraps a file system so that its writes wait for space.
func Retrying(fs vfs.FS) *RetryingFS { return &RetryingFS{FS: fs} }

// Waiting reports whether some write waits for space.
func (fs *RetryingFS) Waiting() bool { return fs.waiting.Load() > 0 }

func (fs *RetryingFS) retry(try func() error) error {
	err := try()
	if IsFull(err) {
		fs.waiting.Add(1)
		defer fs.waiting.Add(-1)
	}
	for ; IsFull(err); err = try() {
		time.Sleep(retryPause)
	}
	return err
}

func (fs *RetryingFS) retryOpen(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := fs.retry(func() (err error) { file, err = awaitDescriptor(open); return err }); err != nil {
		return nil, err
	}
	return retryingFile{file, fs}, nil
}

// awaitDescriptor repeats an open while the process or the machine has no descriptor left. A burst of reads can
// take the store past its share of them for a moment. Reads do not wait, since they hold others meanwhile.
func awaitDescriptor(open func() (vfs.File, error)) (vfs.File, error) {
	for waited := time.Duration(0); ; waited += retryPause {
		file, err := open()
		if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) || waited >= maxDescriptorWait {
			return file, err
		}
		time.Sleep(retryPause)
	}
}

// OpenDir implements vfs.FS.
func (fs *RetryingFS) OpenDir(name string) (vfs.File, error) {
	return awaitDescriptor(func() (vfs.File, error) { return fs.FS.OpenDir(name) })
}

// Create implements vfs.FS.
func (fs *RetryingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.retryOpen(func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if err == nil && category == compaction {
		file = compactionFile{file.(retryingFile).File}
	}
	return file, err
}

// OpenReadWrite implements vfs.FS.
func (fs *RetryingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.retryOpen(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// Link implements vfs.FS.
func (fs *RetryingFS) Link(from, to string) error {
	return fs.retry(func() error { return fs.FS.Link(from, to) })
}

// Rename implements vfs.FS.
func (fs *RetryingFS) Rename(from, to string) error {
	return fs.retry(func() error { return fs.FS.Rename(from, to) })
}

// MkdirAll implements vfs.FS.
func (fs *RetryingFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.retry(func() error { return fs.FS.MkdirAll(dir, mode) })
}

// Unwrap implements vfs.FS.
func (fs *RetryingFS) Unwrap() vfs.FS { return fs.FS }

type retryingFile struct {
	vfs.File
	fs *RetryingFS
}

func (f retryingFile) Write(data []byte) (done int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(data[done:])
		done += n
		return err
	})
	return done, err
}

func (f retryingFile) WriteAt(data []byte, at int64) (n int, err error) {
	err = f.fs.retry(func() (err error) { n, err = f.File.WriteAt(data, at); return err })
	return n, err
}

type compactionFile struct{ vfs.File }

func (f compactionFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	if IsFull(err) {
		time.Sleep(compactionPause)
	}
	return n, err
}
