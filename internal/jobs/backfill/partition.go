package backfill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/contain"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/storage/spool"
)

// dirtyAge is how long the block files of a finished scan may stay unwritten. After half a minute the kernel
// would write them in one burst, which holds up the Raft log's fsync.
const dirtyAge = 15 * time.Second

// A partition holds the entries derived from one shard, as blocks of records for each destination. Most are in the
// block files of the scan's sessions, and the few that those have reported with their data are in a spool.
type partition struct {
	service *Service
	spool   *spool.Spool
	ctx     context.Context // ends when it closes
	cancel  context.CancelFunc
	writing sync.WaitGroup // see writeBackLater

	mu     sync.Mutex    // needed for blocks and bytes until the scan ends; then they are only read
	blocks [][]heldBlock // by destination
	bytes  []int         // of those
	files  []*blockFile
	dirty  int64 // bytes of those that it has taken of Service.dirty
}

// A heldBlock is in the spool unless its extent has a path.
type heldBlock struct {
	spooled spool.Block
	extent  bulk.Extent
}

type blockFile struct {
	path          string
	size, written int64
	overdue       bool // it has blocks for which Service.dirty had no room
}

func newPartition(s *Service, shards int) *partition {
	p := &partition{service: s, spool: s.space.New(), blocks: make([][]heldBlock, shards), bytes: make([]int, shards)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// newFile names a block file for one session.
func (p *partition) newFile() *blockFile {
	f := &blockFile{path: filepath.Join(p.service.config.Dir, fmt.Sprintf("blocks-%x", rand.Uint64()))}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.files = append(p.files, f)
	return f
}

// put stores a block, and returns how many bytes that has written to disk.
func (p *partition) put(destination base.ShardID, data []byte) (written int64, err error) {
	block, err := p.spool.Put(data)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks[destination] = append(p.blocks[destination], heldBlock{spooled: block})
	p.bytes[destination] += len(data)
	return block.DiskBytes(), err
}

// note records a block that a session has appended to its file.
func (p *partition) note(destination base.ShardID, f *blockFile, extent bulk.Extent) {
	extent.Path = f.path
	length := int64(extent.Length)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.blocks[destination] = append(p.blocks[destination], heldBlock{extent: extent})
	p.bytes[destination] += extent.Length
	f.size = extent.Offset + length
	if f.written == 0 && p.service.dirty.TryAcquire(length) {
		p.dirty += length
	} else {
		f.overdue = true
	}
}

// writeBack has a session write the files to disk: all, or those that are overdue.
func (p *partition) writeBack(session *bulk.Session, all bool) error {
	var parts []bulk.Extent
	p.mu.Lock()
	for _, f := range p.files {
		if f.written < f.size && (all || f.overdue) {
			parts = append(parts, bulk.Extent{Path: f.path, Offset: f.written, Length: int(f.size - f.written)})
			f.written = f.size
		}
	}
	p.mu.Unlock()
	for _, part := range parts {
		if err := session.WriteBack(part); err != nil {
			return err
		}
	}
	return nil
}

// writeBackLater follows the scan. If it fails, the kernel writes the files.
func (p *partition) writeBackLater() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.dirty == 0 {
		return
	}
	p.writing.Go(func() {
		defer contain.Catch(new(error))
		if !async.Sleep(p.ctx, dirtyAge) {
			return
		}
		select {
		case p.service.writingBack <- struct{}{}:
			defer func() { <-p.service.writingBack }()
		case <-p.ctx.Done():
			return
		}
		if session, err := p.service.openTransfer(p.ctx, handover{}, func(*bulk.Progress) bool { return false }); err == nil {
			defer session.Close()
			_ = p.writeBack(session, true)
		}
	})
}

func (p *partition) close() {
	p.cancel()
	p.writing.Wait()
	p.spool.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, f := range p.files {
		_ = os.Remove(f.path) // most likely it was never made
	}
	p.service.dirty.Release(p.dirty)
	p.files, p.dirty = nil, 0
}
