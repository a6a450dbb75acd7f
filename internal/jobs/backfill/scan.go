package backfill

import (
	"sync"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/storage/spool"
)

// scan derives the entries of the shard's rows, and partitions them by destination shard. It does
// not sort them. So a destination can pull from one node after another, where a merge of sorted
// streams would need all nodes at once. In the same pass it does so for the job's companions.
func (w *worker) scan(r *result) (*partition, error) {
	fault.Reach("backfill.scan")
	service := w.local.service
	table, err := w.openSource(w.local.primary, nil)
	if err != nil {
		return nil, err
	}
	if err := w.acquireFirstSlot(service.scanSlots); err != nil {
		return nil, err
	}
	defer w.releaseSlot()
	if err := w.takeCompanions(table); err != nil {
		return nil, err
	}
	w.partitions = nil
	for range 1 + len(w.companions) {
		w.partitions = append(w.partitions, newPartition(service.space, w.local.layout.IDBound()))
	}
	totals, err := w.readInParallel(table, (*bulk.Session).Derive, (*bulk.Session).FinishBlocks)
	if err != nil {
		for _, entries := range w.partitions {
			entries.close()
		}
		return nil, err
	}
	w.serveCompanions(table, totals[1:], w.partitions[1:])
	r.Rows, r.Digest = totals[0].Rows, totals[0].Digest
	scannedRows.Add(float64(r.Rows))
	fault.Reach("backfill.scanned")
	return w.partitions[0], nil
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

// put stores a block, and returns how many bytes that has written to disk.
func (p *partition) put(destination base.ShardID, data []byte) (written int64, err error) {
	block, err := p.spool.Put(data)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks[destination] = append(p.blocks[destination], block)
	p.bytes[destination] += len(data)
	return block.DiskBytes(), err
}

func (p *partition) close() { p.spool.Close() }
