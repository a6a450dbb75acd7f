package disk

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/fault"
)

const (
	maxSlowSync = 200 * time.Millisecond
	hungPoll    = 10 * time.Millisecond
	// maxUnsyncedBytes bounds what one file of a volatile disk holds back. A
	// kernel, too, may write back whenever it likes.
	maxUnsyncedBytes = 8 << 20
)

// faultyFS obeys the disk.* switches.
type faultyFS struct{ vfs.FS }

func (fs faultyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fault.On("disk.full") {
		return nil, syscall.ENOSPC
	}
	_ = fs.FS.Remove(name + unsavedSuffix) // as a rule there is none
	return faulty(name)(fs.FS.Create(name, category))
}

func (fs faultyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return faulty(name)(fs.FS.OpenReadWrite(name, category, options...))
}

func (fs faultyFS) OpenDir(name string) (vfs.File, error) { return faulty(name)(fs.FS.OpenDir(name)) }

func (fs faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	if fault.On("disk.full") {
		usage.AvailBytes = 0
	}
	return usage, err
}

// A faultyFile on a volatile disk keeps its writes in this process until they
// are synced, so that killing the process loses them as a power cut would.
type faultyFile struct {
	vfs.File
	name string

	mu            sync.Mutex
	end           int64 // where the next Write goes
	unsynced      []write
	unsyncedBytes int
	dirty         []stretch // written since the last sync
	unsaved       []stretch // see unsavedSuffix
}

type write struct {
	data []byte
	at   int64
}

func faulty(name string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		return &faultyFile{File: file, name: name, unsaved: readUnsaved(name)}, nil
	}
}

func (f *faultyFile) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.end)
	f.end += int64(n)
	return n, err
}

func (f *faultyFile) WriteAt(data []byte, at int64) (int, error) {
	if fault.On("disk.full") {
		return 0, syscall.ENOSPC
	}
	f.noteDirty(stretch{at, at + int64(len(data))})
	if !fault.On("disk.volatile") {
		return f.File.WriteAt(data, at)
	}
	f.mu.Lock()
	f.unsynced = append(f.unsynced, write{slices.Clone(data), at})
	f.unsyncedBytes += len(data)
	over := f.unsyncedBytes > maxUnsyncedBytes
	f.mu.Unlock()
	if over {
		return len(data), f.writeBack()
	}
	return len(data), nil
}

// writeBack hands the kernel what has been held back. It does each write in two
// halves, the later first, so that a kill can tear it.
func (f *faultyFile) writeBack() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.unsynced {
		half := len(w.data) / 2
		_, second := f.File.WriteAt(w.data[half:], w.at+int64(half))
		_, first := f.File.WriteAt(w.data[:half], w.at)
		err = errors.Join(err, first, second)
	}
	f.unsynced, f.unsyncedBytes = nil, 0
	return err
}

func (f *faultyFile) ReadAt(data []byte, at int64) (int, error) {
	if err := f.writeBack(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(data, at)
}

func (f *faultyFile) Sync() error     { return f.syncWith(f.File.Sync) }
func (f *faultyFile) SyncData() error { return f.syncWith(f.File.SyncData) }
func (f *faultyFile) Close() error    { return errors.Join(f.writeBack(), f.File.Close()) }

// SyncTo promises nothing, and does not claim to have synced what is held back.
func (f *faultyFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f *faultyFile) syncWith(sync func() error) error {
	if fault.On("disk.slow") {
		time.Sleep(rand.N(maxSlowSync))
	}
	for fault.On("disk.hung") {
		time.Sleep(hungPoll)
	}
	return errors.Join(f.writeBack(), f.settleDirty(), sync())
}

func (f *faultyFile) noteDirty(s stretch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if last := len(f.dirty) - 1; last >= 0 && f.dirty[last].To == s.From {
		f.dirty[last].To = s.To
	} else {
		f.dirty = append(f.dirty, s)
	}
}

// settleDirty decides whether a sync saves what is dirty. Either way that is clean afterwards.
func (f *faultyFile) settleDirty() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	dirty := f.dirty
	f.dirty = nil
	fails := func(part string) bool { return part != "" && fault.On("disk.fail-sync/"+part) }
	if kind, _, _ := strings.Cut(filepath.Base(f.name), "-"); len(dirty) > 0 && (fails(kind) || fails(strings.TrimPrefix(filepath.Ext(f.name), "."))) {
		f.unsaved = append(readUnsaved(f.name), dirty...)
		return errors.Join(syscall.EIO, writeUnsaved(f.name, f.unsaved))
	}
	if len(f.unsaved) == 0 {
		return nil
	}
	f.unsaved = readUnsaved(f.name) // another descriptor may have saved some
	for _, s := range dirty {
		f.unsaved = without(f.unsaved, s)
	}
	return writeUnsaved(f.name, f.unsaved)
}
