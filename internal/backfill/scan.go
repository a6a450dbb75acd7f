package backfill

import (
	"sync"

	"github.com/minio/minlz"

	"ledgerline/internal/fault"
	"ledgerline/internal/spool"
	"ledgerline/internal/store"
)

// A scan fills one block for each shard at a time, so blocks are as large as
// its memory allows, within these bounds.
const (
	leastBlockBytes = 4 << 10
	mostBlockBytes  = 64 << 10
)

// scan derives the entries of the shard's rows, and files them by destination.
// They are not sorted here: a destination can then take them from one node
// after another, where a merge would need every node at once.
func (w *worker) scan(r *result) (*partition, error) {
	fault.Reach("backfill.scan")
	service := w.job.service
	table, err := w.openSource(w.job.primary, nil)
	if err != nil {
		return nil, err
	}
	if err := w.occupy(service.scanSlots); err != nil {
		return nil, err
	}
	defer w.vacate()
	entries := newPartition(service.space, w.Placement.Shards())
	found, err := table.divide(func(w *worker, read func(visitor) error) error {
		filer := entries.newFiler(service.taskMemory)
		if err := read(w.deriveInto(filer)); err != nil {
			return err
		}
		return filer.finish(w.yield)
	})
	if err != nil {
		entries.close()
		return nil, err
	}
	r.Rows, r.Digest = found.rows, found.digest
	scannedRows.Add(float64(r.Rows))
	fault.Reach("backfill.scanned")
	return entries, nil
}

// deriveInto returns a visitor of the table's rows.
func (w *worker) deriveInto(entries *filer) visitor {
	if w.job.index.Primary { // the table itself: there is nothing to compare
		return func(_, _ []byte) error {
			w.found.rows++
			return w.count(&w.job.scanned)
		}
	}
	deriver := w.job.index.NewDeriver()
	return func(key, row []byte) error {
		entry, indexed, err := deriver.Derive(key, row)
		if err != nil {
			return err
		}
		if w.found.rows++; indexed {
			destination := w.Placement.ShardOf(entry.Hash)
			w.found.digest.add(destination, entry.Key, entry.Value)
			if err := entries.add(destination, entry.Key, entry.Value); err != nil {
				return err
			}
		}
		return w.count(&w.job.scanned)
	}
}

// A partition holds the entries derived from one shard, as compressed blocks
// of records for each destination. All share one spool, and so one file.
type partition struct {
	spool *spool.Spool

	mu     sync.Mutex      // needed until the scan ends; then it is only read
	blocks [][]spool.Block // by destination
	bytes  []int           // of those
}

func newPartition(space *spool.Space, shards int) *partition {
	return &partition{spool: space.New(), blocks: make([][]spool.Block, shards), bytes: make([]int, shards)}
}

func (p *partition) put(destination int, data []byte) error {
	block, err := p.spool.Put(data)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks[destination] = append(p.blocks[destination], block)
	p.bytes[destination] += len(data)
	return err
}

func (p *partition) close() { p.spool.Close() }

// A filer makes one worker's entries into a partition's blocks.
type filer struct {
	partition  *partition
	filling    [][]byte // by destination
	blockBytes int
	compressed []byte
}

func (p *partition) newFiler(memory int) *filer {
	shards := len(p.blocks)
	return &filer{partition: p, filling: make([][]byte, shards), blockBytes: min(max(memory/shards, leastBlockBytes), mostBlockBytes)}
}

func (f *filer) add(destination store.ShardID, key, value []byte) error {
	f.filling[destination] = spool.AppendRecord(f.filling[destination], key, value)
	if len(f.filling[destination]) < f.blockBytes {
		return nil
	}
	return f.seal(int(destination))
}

func (f *filer) seal(destination int) (err error) {
	if f.compressed, err = minlz.Encode(f.compressed[:cap(f.compressed)], f.filling[destination], minlz.LevelFastest); err != nil {
		return err
	}
	f.filling[destination] = f.filling[destination][:0]
	return f.partition.put(destination, f.compressed)
}

// finish seals the last blocks, which with many shards are all that there are.
func (f *filer) finish(yield func() error) error {
	for destination, block := range f.filling {
		if len(block) == 0 {
			continue
		}
		if err := f.seal(destination); err != nil {
			return err
		}
		if err := yield(); err != nil {
			return err
		}
	}
	return nil
}
