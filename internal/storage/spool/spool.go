// Package spool keeps blocks of temporary data: in memory while a shared
// budget lasts, and on disk after that.
//
// Invariants:
//
//   - The spools of one Space together hold no more memory than its budget.
//   - Statements' files leave as much of the disk spare as they take, so that no query makes
//     the node refuse writes. A job's files may take all that is spare.
//   - A Space has at most MaxFiles files, however many spools it has, so that no client
//     takes the descriptors that the Raft log, the store and etcd need.
//   - A file is unlinked as soon as it is made, so no crash leaves one behind.
//   - A block that comes back from disk has passed its checksum.
//   - Files are written back as they grow. A large burst of dirty pages would
//     hold up the Raft log's fsync on the same disk.
package spool

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/machine"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/promauto"
	"ledgerline/internal/resource/quota"
	"ledgerline/internal/storage/disk"
)

// checkBytes is how much a space may write between two looks at the free space.
const checkBytes = 256 << 10

var (
	heldBytes    machine.Local[atomic.Int64]
	spilledBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "ledgerline_spool_spilled_bytes_total", Help: "Temporary data written to disk."})

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errClosed  = errors.New("spool: closed")
)

// Held returns the bytes that all spools hold, in memory and on disk.
func Held() int64 { return heldBytes.Get().Load() }

// A Space is a directory and a memory budget that spools share.
type Space struct {
	*directory
	limit *quota.Quota // on its spools' files; nil if there is none
}

type directory struct {
	fs      vfs.FS
	dir     string
	forJob  bool
	memory  *quota.Quota
	files   filePool
	spilled atomic.Int64
	onDisk  atomic.Int64 // bytes that open spools have in the files
	checked atomic.Int64 // what onDisk may rise to without a look at the free space
}

// NewSpace returns a space for statements that keeps up to memory bytes off the disk. It
// makes dir when it first needs it.
func NewSpace(dir string, memory int64) *Space {
	return &Space{directory: &directory{fs: disk.FS, dir: dir, memory: quota.New(memory)}}
}

// NewJobSpace is NewSpace for a job, on disk.JobFS.
func NewJobSpace(dir string, memory int64) *Space {
	return &Space{directory: &directory{fs: disk.JobFS, dir: dir, forJob: true, memory: quota.New(memory)}}
}

// Limited returns a part of s whose spools together may have only so many bytes on disk.
func (s *Space) Limited(bytes int64) *Space { return &Space{s.directory, quota.New(bytes)} }

// takeDisk accounts for bytes that are about to be written, unless they would be too many.
func (s *Space) takeDisk(bytes int64) error {
	if s.limit != nil && !s.limit.TryAcquire(bytes) {
		return pgerr.New(pgerr.ConfigurationLimitExceeded, "temporary file size exceeds temp_file_limit (%dkB)", s.limit.Limit()>>10)
	}
	held := s.onDisk.Add(bytes)
	if s.forJob || held <= s.checked.Load() {
		return nil
	}
	if usage, err := s.fs.GetDiskUsage(s.dir); err == nil && uint64(held) > disk.ForStatements(usage) {
		s.releaseDisk(bytes)
		return pgerr.New(pgerr.DiskFull, "could not write a temporary file: too little space is left on the node's disk").
			WithDetail("The temporary files of a node's statements may take half of its free space.")
	}
	s.checked.Store(held + checkBytes)
	return nil
}

func (s *Space) releaseDisk(bytes int64) {
	s.onDisk.Add(-bytes)
	s.checked.Store(0)
	if s.limit != nil {
		s.limit.Release(bytes)
	}
}

// Spilled returns how many bytes the space has written to disk, in all.
func (s *Space) Spilled() int64 { return s.spilled.Load() }

// New returns an empty spool, which the caller must close.
func (s *Space) New() *Spool { return &Spool{space: s} }

// A Spool is a set of blocks that are freed together. It is safe for
// concurrent use.
type Spool struct {
	space *Space

	mu       sync.RWMutex
	memory   [][]byte
	reserved int64
	spilled  stream
	closed   bool
}

// A Block says where in its spool some data is.
type Block struct {
	position int64 // an index into memory, or an offset in what is spilled
	length   uint32
	checksum uint32
	onDisk   bool
}

// DiskBytes returns how much of the spool's file the block takes.
func (b Block) DiskBytes() int64 { return int64(b.length) }

// Put stores a copy of data. Copying it, or summing it, needs no lock.
func (s *Spool) Put(data []byte) (Block, error) {
	size := int64(len(data))
	spill := fault.On("spool.spill")
	spill = spill || !s.space.memory.TryAcquire(size)
	if spill {
		block, err := s.spill(data, Checksum(data))
		return block, Explain(err)
	}
	data = bytes.Clone(data)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		s.space.memory.Release(size)
		return Block{}, errClosed
	}
	s.reserved += size
	s.memory = append(s.memory, data)
	heldBytes.Get().Add(size)
	return Block{position: int64(len(s.memory) - 1)}, nil
}

func (s *Spool) spill(data []byte, checksum uint32) (_ Block, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return Block{}, errClosed
	}
	if fault.On("spool.disk-full") {
		return Block{}, syscall.ENOSPC
	}
	if s.spilled.file == nil {
		if s.spilled.file, err = s.space.files.join(s.space.fs, s.space.dir); err != nil {
			return Block{}, err
		}
	}
	size := int64(len(data))
	if err := s.space.takeDisk(size); err != nil {
		return Block{}, err
	}
	block := Block{position: s.spilled.size, length: uint32(size), checksum: checksum, onDisk: true}
	if err := s.spilled.append(data); err != nil {
		s.space.releaseDisk(size)
		return Block{}, err
	}
	heldBytes.Get().Add(size)
	spilledBytes.Add(float64(size))
	s.space.spilled.Add(size)
	return block, nil
}

// Get returns a block's data, which the caller must not change. A block on
// disk is read into *buffer, which grows if need be.
func (s *Spool) Get(b Block, buffer *[]byte) ([]byte, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return nil, errClosed
	}
	if !b.onDisk {
		return s.memory[b.position], nil
	}
	*buffer = slices.Grow((*buffer)[:0], int(b.length))[:b.length]
	if err := s.spilled.transfer(s.spilled.file.ReadAt, *buffer, b.position); err != nil {
		return nil, err
	}
	if Checksum(*buffer) != b.checksum {
		return nil, errors.New("spool: a temporary file is corrupt")
	}
	return *buffer, nil
}

// Close frees every block. Later calls of Put and Get fail.
func (s *Spool) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	s.closed, s.memory = true, nil
	s.space.memory.Release(s.reserved)
	heldBytes.Get().Add(-s.reserved - s.spilled.size)
	if file := s.spilled.file; file != nil {
		file.freeExtents(s.spilled.extents)
		s.space.files.leave(file)
		s.space.releaseDisk(s.spilled.size)
	}
}

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Explain turns the error of a full disk into the one a client should see, and
// returns any other as it is.
func Explain(err error) error {
	if disk.IsFull(err) {
		return pgerr.New(pgerr.DiskFull, "could not write a temporary file: no space left on device")
	}
	return err
}
