package backfill

import (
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
	entries := newPartition(service.space, w.Placement.Shards(), service.taskMemory)
	err = table.read(w.deriveInto(entries, r))
	if err == nil {
		err = entries.finish(w.yield)
	}
	if err != nil {
		entries.close()
		return nil, err
	}
	scannedRows.Add(float64(r.Rows))
	fault.Reach("backfill.scanned")
	return entries, nil
}

// deriveInto returns a visitor of the table's rows.
func (w *worker) deriveInto(entries *partition, r *result) visitor {
	if w.job.index.Primary { // the table itself: there is nothing to compare
		return func(_, _ []byte) error {
			r.Rows++
			return w.count(&w.job.scanned)
		}
	}
	deriver := w.job.index.NewDeriver()
	return func(key, row []byte) error {
		entry, indexed, err := deriver.Derive(key, row)
		if err != nil {
			return err
		}
		if r.Rows++; indexed {
			destination := w.Placement.ShardOf(entry.Hash)
			r.Digest.add(destination, entry.Key, entry.Value)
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
	spool  *spool.Spool
	blocks [][]spool.Block // by destination
	bytes  []int           // of those

	// Until finish:
	filling    [][]byte // by destination
	blockBytes int
	compressed []byte
}

func newPartition(space *spool.Space, shards, memory int) *partition {
	return &partition{
		spool:      space.New(),
		blocks:     make([][]spool.Block, shards),
		bytes:      make([]int, shards),
		filling:    make([][]byte, shards),
		blockBytes: min(max(memory/shards, leastBlockBytes), mostBlockBytes),
	}
}

func (p *partition) add(destination store.ShardID, key, value []byte) error {
	p.filling[destination] = spool.AppendRecord(p.filling[destination], key, value)
	if len(p.filling[destination]) < p.blockBytes {
		return nil
	}
	return p.seal(int(destination))
}

func (p *partition) seal(destination int) (err error) {
	if p.compressed, err = minlz.Encode(p.compressed[:cap(p.compressed)], p.filling[destination], minlz.LevelFastest); err != nil {
		return err
	}
	block, err := p.spool.Put(p.compressed)
	p.blocks[destination] = append(p.blocks[destination], block)
	p.bytes[destination] += len(p.compressed)
	p.filling[destination] = p.filling[destination][:0]
	return err
}

// finish seals the last blocks, which with many shards are all that there are.
// Afterwards the partition is only read.
func (p *partition) finish(yield func() error) error {
	for destination, block := range p.filling {
		if len(block) == 0 {
			continue
		}
		if err := p.seal(destination); err != nil {
			return err
		}
		if err := yield(); err != nil {
			return err
		}
	}
	p.filling, p.compressed = nil, nil
	return nil
}

func (p *partition) close() { p.spool.Close() }
