package disk

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// retryPause spaces out the tries of a write that waits for space.
	retryPause = 100 * time.Millisecond
	// compactionPause comes before a compaction learns that the disk is full,
	// since Pebble starts the next at once.
	compactionPause = time.Second

	compaction vfs.DiskWriteCategory = "pebble-compaction"
)

// A PatientFS is a file system whose writes wait for space instead of failing.
// Neither the Raft log nor Pebble's manifest can go on after a failed write,
// but both can after a slow one.
//
// Two things still fail. A compaction does, because its own unfinished files
// may be what fills the disk. And a sync does, because the kernel may have
// dropped the pages, so that a second try would report a false success.
type PatientFS struct {
	vfs.FS
	waiting atomic.Int32 // writes
}

// Patient makes a file system patient.
func Patient(fs vfs.FS) *PatientFS { return &PatientFS{FS: fs} }

// Waiting reports whether some write waits for space.
func (fs *PatientFS) Waiting() bool { return fs.waiting.Load() > 0 }

func (fs *PatientFS) insist(try func() error) error {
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

func (fs *PatientFS) insistOnFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := fs.insist(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, fs}, nil
}

// Create implements vfs.FS.
func (fs *PatientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.insistOnFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if err == nil && category == compaction {
		file = compactionFile{file.(patientFile).File}
	}
	return file, err
}

// OpenReadWrite implements vfs.FS.
func (fs *PatientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.insistOnFile(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

// Link implements vfs.FS.
func (fs *PatientFS) Link(from, to string) error {
	return fs.insist(func() error { return fs.FS.Link(from, to) })
}

// Rename implements vfs.FS.
func (fs *PatientFS) Rename(from, to string) error {
	return fs.insist(func() error { return fs.FS.Rename(from, to) })
}

// MkdirAll implements vfs.FS.
func (fs *PatientFS) MkdirAll(dir string, mode os.FileMode) error {
	return fs.insist(func() error { return fs.FS.MkdirAll(dir, mode) })
}

// Unwrap implements vfs.FS.
func (fs *PatientFS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct {
	vfs.File
	fs *PatientFS
}

func (f patientFile) Write(data []byte) (done int, err error) {
	err = f.fs.insist(func() error {
		n, err := f.File.Write(data[done:])
		done += n
		return err
	})
	return done, err
}

func (f patientFile) WriteAt(data []byte, at int64) (n int, err error) {
	err = f.fs.insist(func() (err error) { n, err = f.File.WriteAt(data, at); return err })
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
