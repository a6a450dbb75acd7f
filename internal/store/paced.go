package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/pace"
)

const (
	// Pebble's names for the files that it writes in the background.
	flushCategory      vfs.DiskWriteCategory = "pebble-memtable-flush"
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"

	// Pacing must not be what harms the foreground. So it stops for
	// catchUpPeriod when a second memtable fills during a flush, or reads must
	// look through more than maxPacedSublevels.
	catchUpPeriod     = 10 * time.Second
	maxPacedSublevels = 8
)

// A pacedFS paces flushes and compactions through the writes that they make.
// They need a small part of a core on average, but left alone take several for
// a moment, and on all of a shard's replicas at the same moment.
type pacedFS struct {
	vfs.FS
	pacer  atomic.Pointer[pacer] // nil until PaceBy
	behind atomic.Pointer[time.Time]
}

type pacer struct {
	governor      *pace.Governor
	db            *pebble.DB
	memtableBytes uint64
}

// PaceBy has the store's background work share the pace of g's workers.
func (s *Store) PaceBy(g *pace.Governor) {
	s.paced.pacer.Store(&pacer{g, s.DB, s.options.MemTableSize})
}

// Paced reports whether flushes are being slowed down for a build.
func (s *Store) Paced() bool {
	p := s.paced.pacer.Load()
	return p != nil && p.governor.Busy()
}

func (fs *pacedFS) fallBehind() { fs.behind.Store(new(time.Now())) }

func (fs *pacedFS) isBehind() bool {
	since := fs.behind.Load()
	return since != nil && time.Since(*since) < catchUpPeriod
}

// Create implements vfs.FS.
func (fs *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	p := fs.pacer.Load()
	if err != nil || p == nil || category != flushCategory && category != compactionCategory {
		return file, err
	}
	if !fs.isBehind() {
		if m := p.db.Metrics(); m.Levels[0].Sublevels > maxPacedSublevels || m.MemTable.Size > 2*p.memtableBytes {
			fs.fallBehind()
		}
	}
	return &pacedFile{File: file, fs: fs, worker: p.governor.NewWorker()}, nil
}

type pacedFile struct {
	vfs.File
	fs     *pacedFS
	worker *pace.Worker
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if !f.fs.isBehind() {
		f.worker.Follow()
	}
	return f.File.Write(data)
}
