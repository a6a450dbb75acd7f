package shard

import (
	"cmp"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/store"
)

// The versions of large commits that apply together are merged in order of key.
// Enough of them make files of their own, which spares the memtable and a flush.
// Fewer go through the memtable, each beside the last.
//
// They go ahead of the batch that says that they have applied, and a crash may
// keep them and lose that. They are committed, storing them again is harmless, they
// lie above the stored horizon, and a leader's readers wait for their claims.

const (
	// bulkBytes is the size from which a commit's versions are merged.
	bulkBytes = 4 << 10
	// bulkBatchBytes keeps a batch in the processor's cache, and other shards' from waiting long behind it.
	bulkBatchBytes = 64 << 10

	// Files cost a few syncs, and a flush if they overlap the memtable. So a
	// shard is slow to start making them, and slow to stop.
	startFilingBytes, keepFilingBytes = 384 << 10, 96 << 10
	// filingRest is how long it makes none for indexes that small commits write to,
	// or after it has failed to.
	filingRest = 2 * time.Second
	// filingPatience bounds the wait behind the ingests of the node's other shards.
	// The log stands still meanwhile, and its leader's lease is not renewed.
	filingPatience = renewalPeriod
)

// A bulk is large commits whose versions are yet to be stored.
type bulk struct {
	runs    []run
	bytes   int
	indexes indexSet
}

// An indexSet has a bit for each index, which a few share.
type indexSet = uint64

func setOf(index store.IndexID) indexSet { return 1 << (index % 64) }

// A filingPolicy decides which of a shard's bulks become files.
type filingPolicy struct {
	trickled atomic.Uint64 // the indexes that small commits have written to since the last bulk

	mu        sync.Mutex
	filing    bool
	restUntil time.Time
}

func (p *filingPolicy) files(b *bulk, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.trickled.Swap(0)&b.indexes != 0 {
		p.restUntil = now.Add(filingRest)
	}
	p.filing = !now.Before(p.restUntil) && (b.bytes >= startFilingBytes || p.filing && b.bytes >= keepFilingBytes)
	return p.filing
}

func (p *filingPolicy) rest(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restUntil = now.Add(filingRest)
}

func (m *machine) storeBulk(b *bulk) error {
	// While a build is paced, so is any flush that an ingest would wait for.
	if m.filing.files(b, time.Now()) && !m.host.store.Paced() {
		err := m.fileBulk(b)
		if err == nil || m.ctx.Err() != nil {
			return err
		}
		m.filing.rest(time.Now())
		slog.Debug("cannot store a bulk in files", "shard", m.id, "error", err) // the memtable outwaits a full disk
	}
	w := writer{batch: m.host.store.NewBatch(), shard: m.id}
	defer w.batch.Close()
	for write, at := range merge(b.runs) {
		if w.setVersion(write, at); w.batch.Len() >= bulkBatchBytes {
			if err := m.storeBatch(&w); err != nil {
				return err
			}
			w.batch.Reset()
		}
	}
	return m.storeBatch(&w)
}

// fileBulk ingests a file for each index, so that one of rising keys overlaps nothing.
func (m *machine) fileBulk(b *bulk) (err error) {
	var (
		paths []string
		file  *sstable.Writer
		index store.IndexID
		key   []byte
	)
	defer func() {
		for _, path := range paths {
			os.Remove(path)
		}
	}()
	finish := func() (err error) {
		if file != nil {
			err, file = file.Close(), nil
		}
		return err
	}
	for write, at := range merge(b.runs) {
		if file == nil || write.Index != index {
			paths, index = append(paths, m.host.scratchPath()), write.Index
			if err = finish(); err == nil {
				file, err = m.host.store.NewFilteredTableWriter(paths[len(paths)-1])
			}
		}
		if err == nil {
			key = write.appendStoredKey(key[:0], m.id, at)
			err = file.Set(key, write.Value)
		}
		if err != nil {
			break
		}
	}
	if err = cmp.Or(err, finish()); err != nil || len(paths) == 0 {
		return err
	}
	if err = m.host.store.IngestUnless(m.ctx, paths, time.After(filingPatience)); err == nil {
		bulkFiles.Add(float64(len(paths)))
	}
	return err
}
