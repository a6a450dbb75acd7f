package shard

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/base"
)

// This is bulk ingest. The versions of large commits that apply together, as a COPY's do, are
// merged in key order. If there are enough of them they are ingested as SSTs, which saves the
// memtable and a flush. Otherwise they go through the memtable, in sorted order.
//
// They are stored before the batch that records that their entries have applied, so a crash may
// keep them and lose that batch. That is safe: they are committed, storing them again is
// harmless, they lie above the stored GC safe point, and a leader's readers wait for their
// intents.

const (
	// bulkBytes is the size from which a commit's versions are merged.
	bulkBytes = 4 << 10
	// bulkBatchBytes keeps a batch in the processor's cache, and other shards' batches from
	// waiting long behind it.
	bulkBatchBytes = 64 << 10

	// An ingest costs a few syncs, and a flush if it overlaps the memtable. So a shard starts to
	// ingest only at the first size, and goes on down to the second.
	startIngestBytes, keepIngestBytes = 384 << 10, 96 << 10
	// ingestCooldown is how long a shard does not ingest after small commits have written to the
	// same indexes, which puts those in the memtable, or after an ingest has failed.
	ingestCooldown = 2 * time.Second
	// ingestQueueTimeout bounds the wait behind the ingests of the node's other shards.
	// Meanwhile the shard applies nothing, and so requests wait for its intents.
	ingestQueueTimeout = 500 * time.Millisecond
)

// A bulk is large commits whose versions are yet to be stored.
type bulk struct {
	runs    []run
	bytes   int
	indexes indexSet
}

// An indexSet has a bit for each index. Several indexes may share one.
type indexSet = uint64

func setOf(index base.IndexID) indexSet { return 1 << (index % 64) }

// An ingestPolicy decides which of a shard's bulks are ingested as SSTs.
type ingestPolicy struct {
	smallWrites atomic.Uint64 // the indexes that small commits have written to since the last bulk

	mu        sync.Mutex
	ingesting bool
	idleUntil time.Time
}

func (p *ingestPolicy) shouldIngest(b *bulk, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.smallWrites.Swap(0)&b.indexes != 0 {
		p.idleUntil = now.Add(ingestCooldown)
	}
	p.ingesting = !now.Before(p.idleUntil) && (b.bytes >= startIngestBytes || p.ingesting && b.bytes >= keepIngestBytes)
	return p.ingesting
}

func (p *ingestPolicy) backOff(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idleUntil = now.Add(ingestCooldown)
}

func (m *machine) storeBulk(b *bulk) error {
	// While a build is paced, so are flushes, and an ingest might have to wait for one.
	if m.bulkPolicy.shouldIngest(b, time.Now()) && !m.host.store.Paced() {
		err := m.ingestBulk(b)
		if err == nil || m.ctx.Err() != nil {
			return err
		}
		m.bulkPolicy.backOff(time.Now())
		slog.Debug("cannot ingest large commits as SSTs", "shard", m.id, "error", err) // a write to the memtable waits for a full disk instead
	}
	w := newWriter(m.host.store, m.id)
	defer w.batch.Close()
	for write, at := range merge(b.runs) {
		w.setVersion(write, at)
		if w.batch.Len() >= bulkBatchBytes {
			if err := w.commit(); err != nil {
				return err
			}
			w.batch.Reset()
		}
	}
	return w.commit()
}

// ingestBulk ingests one SST for each index, so that an index with ascending keys overlaps nothing.
func (m *machine) ingestBulk(b *bulk) error {
	files := sstFiles{host: m.host}
	defer files.discard()
	var index base.IndexID
	var key []byte
	for write, at := range merge(b.runs) {
		if write.Index != index {
			if err := files.finishFile(); err != nil {
				return err
			}
		}
		index, key = write.Index, appendStoredKey(key[:0], write, m.id, at)
		if err := files.set(key, write.Value); err != nil {
			return err
		}
	}
	if err := files.finishFile(); err != nil || len(files.paths) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(m.ctx, ingestQueueTimeout)
	defer cancel()
	err := m.host.store.Ingest(ctx, files.paths)
	if err == nil {
		bulkFiles.Add(float64(len(files.paths)))
	}
	return err
}
