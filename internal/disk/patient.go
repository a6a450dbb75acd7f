package disk

import (
	"os"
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

// Patient returns a file system whose writes wait for space instead of failing.
// Neither the Raft log nor Pebble's manifest can go on after a failed write,
// but both can after a slow one.
//
// Two things still fail. A compaction does, because its own unfinished files
// may be what fills the disk. And a sync does, because the kernel may have
// dropped the pages, so that a second try would report a false success.
func Patient(fs vfs.FS) vfs.FS { return patientFS{fs} }

type patientFS struct{ vfs.FS }

func insist(try func() error) error {
	for {
		if err := try(); !IsFull(err) {
			return err
		}
		time.Sleep(retryPause)
	}
}

func insistOnFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := insist(func() (err error) { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file}, nil
}

func (fs patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := insistOnFile(func() (vfs.File, error) { return fs.FS.Create(name, category) })
	if err == nil && category == compaction {
		file = compactionFile{file.(patientFile).File}
	}
	return file, err
}

func (fs patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return insistOnFile(func() (vfs.File, error) { return fs.FS.OpenReadWrite(name, category, options...) })
}

func (fs patientFS) Link(from, to string) error {
	return insist(func() error { return fs.FS.Link(from, to) })
}

func (fs patientFS) Rename(from, to string) error {
	return insist(func() error { return fs.FS.Rename(from, to) })
}

func (fs patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return insist(func() error { return fs.FS.MkdirAll(dir, mode) })
}

func (fs patientFS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct{ vfs.File }

func (f patientFile) Write(data []byte) (done int, err error) {
	err = insist(func() error {
		n, err := f.File.Write(data[done:])
		done += n
		return err
	})
	return done, err
}

func (f patientFile) WriteAt(data []byte, at int64) (n int, err error) {
	err = insist(func() (err error) { n, err = f.File.WriteAt(data, at); return err })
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
