package spool

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/disk"
)

const (
	// MaxFiles is how many descriptors a Space takes at most. Its spools share them.
	MaxFiles = 8
	// extentBytes is the unit in which a spool gets room in a file. What it has not filled takes no disk.
	extentBytes = 256 << 10
	// dirtyTailBytes at the end of a file are not written back, so a small spill need never reach the disk.
	dirtyTailBytes = 1 << 20
)

// A filePool has the open files of a Space.
type filePool struct {
	mu   sync.Mutex
	open []*sharedFile
	made int // to name the next
}

// A sharedFile holds the extents of one or more spools.
type sharedFile struct {
	vfs.File
	users int // guarded by the pool's mutex

	mu    sync.Mutex
	end   int64   // of the extents that have been handed out
	free  []int64 // the offsets of those that have come back
	dirty int     // bytes written since the last writeback
}

// join returns a new file while there may be more, and then the one with the fewest users. The caller must leave it.
func (p *filePool) join(fs vfs.FS, dir string) (*sharedFile, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.open) < MaxFiles {
		p.made++
		file, err := createUnlinked(fs, dir, fmt.Sprintf("spool-%p-%d", p, p.made))
		if err != nil {
			return nil, err
		}
		p.open = append(p.open, &sharedFile{File: file})
	}
	f := slices.MinFunc(p.open, func(a, b *sharedFile) int { return cmp.Compare(a.users, b.users) })
	f.users++
	return f, nil
}

func createUnlinked(fs vfs.FS, dir, name string) (vfs.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := fs.PathJoin(dir, name)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// leave closes the file after its last user.
func (p *filePool) leave(f *sharedFile) {
	p.mu.Lock()
	f.users--
	last := f.users == 0
	if last {
		p.open = slices.DeleteFunc(p.open, func(other *sharedFile) bool { return other == f })
	}
	p.mu.Unlock()
	if last {
		_ = f.Close() // nothing in it is wanted any more
	}
}

// takeExtent returns the offset of an extent that no other spool has.
func (f *sharedFile) takeExtent() (at int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.free) > 0 {
		at, f.free = f.free[0], f.free[1:]
		return at
	}
	f.end += extentBytes
	return f.end - extentBytes
}

// freeExtents gives their space back to the disk, and then lets other spools have them.
func (f *sharedFile) freeExtents(extents []int64) {
	slices.Sort(extents)
	for rest := extents; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n] == rest[n-1]+extentBytes {
			n++
		}
		punchHole(f.Fd(), rest[0], int64(n)*extentBytes)
		rest = rest[n:]
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.free = append(f.free, extents...)
}

// wrote notes some dirty bytes, and starts a writeback if there are enough.
func (f *sharedFile) wrote(bytes int) error {
	f.mu.Lock()
	f.dirty += bytes
	due, upTo := f.dirty >= disk.WritebackBytes, f.end-dirtyTailBytes
	f.dirty %= disk.WritebackBytes
	f.mu.Unlock()
	if !due || upTo <= 0 {
		return nil
	}
	_, err := f.SyncTo(upTo)
	return err
}

// A stream is the bytes that one spool has in a shared file.
type stream struct {
	file    *sharedFile // nil until a block does not fit in memory
	extents []int64     // their offsets in the file
	size    int64
}

// append adds all of data at the end, or nothing.
func (s *stream) append(data []byte) error {
	size := s.size + int64(len(data))
	for int64(len(s.extents))*extentBytes < size {
		s.extents = append(s.extents, s.file.takeExtent())
	}
	if err := s.transfer(s.file.WriteAt, data, s.size); err != nil {
		return err
	}
	if err := s.file.wrote(len(data)); err != nil {
		return err
	}
	s.size = size
	return nil
}

// transfer reads or writes data at a position of the stream, one extent at a time.
func (s *stream) transfer(do func([]byte, int64) (int, error), data []byte, position int64) error {
	for len(data) > 0 {
		within := position % extentBytes
		part := data[:min(int64(len(data)), extentBytes-within)]
		if _, err := do(part, s.extents[position/extentBytes]+within); err != nil {
			return err
		}
		data, position = data[len(part):], position+int64(len(part))
	}
	return nil
}
