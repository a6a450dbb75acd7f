package store

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The store remembers collected tombstones of up to a memtable's size divided by
	// rememberedDivisor. Each counts for its key and tombstoneOverhead.
	rememberedDivisor = 8
	tombstoneOverhead = 48
	// maxSeqNum is above the sequence number of every write.
	maxSeqNum pebble.SeqNum = 1<<56 - 1
)

// commitDeletions commits a batch of a sweep, which deletes the given tombstones among other versions.
func (s *Store) commitDeletions(batch *pebble.Batch, tombstones [][]byte) error {
	if len(tombstones) == 0 {
		return batch.Commit(pebble.NoSync)
	}
	group := s.collected.begin(tombstones)
	err := batch.Commit(pebble.NoSync)
	if err == nil && batch.SeqNum() == 0 {
		// Pebble has made a very large batch into a memtable of its own, and does not tell its number.
		err = s.Flush()
	}
	s.collected.end(group, batch.SeqNum())
	return err
}

// collectedTombstones remembers the tombstones whose deletion is still in the memtable, for a
// memtableView. Remembering one for too long does no harm, since its key was indeed deleted then.
type collectedTombstones struct {
	limit   int
	flushes atomic.Uint64 // that have ended
	flushed atomic.Uint64 // every write up to this sequence number is in a file

	mu     sync.Mutex
	groups []*tombstoneGroup
	bytes  int
}

// A tombstoneGroup is the tombstones of one batch.
type tombstoneGroup struct {
	keys   [][]byte // nil if there was no room for them
	bytes  int
	seqNum pebble.SeqNum // of the batch; maxSeqNum until it is committed
}

// noteFlush is called by Pebble, which holds its own mutex then.
func (c *collectedTombstones) noteFlush(flush pebble.FlushInfo) {
	c.flushes.Add(1)
	flushes.Inc()
	for _, t := range flush.Output {
		if flush.Err == nil && !flush.Ingest {
			c.flushed.Store(max(c.flushed.Load(), uint64(t.LargestSeqNum)))
		}
	}
}

// begin must come before the batch is committed, and end after that.
func (c *collectedTombstones) begin(keys [][]byte) *tombstoneGroup {
	group := &tombstoneGroup{keys: keys, seqNum: maxSeqNum}
	for _, key := range keys {
		group.bytes += len(key) + tombstoneOverhead
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetFlushed()
	if c.bytes+group.bytes > c.limit {
		group.keys, group.bytes = nil, 0
		// This group will be flushed after the earlier ones without keys, so it can stand for them.
		c.groups = slices.DeleteFunc(c.groups, func(g *tombstoneGroup) bool { return g.keys == nil && g.seqNum != maxSeqNum })
	}
	c.groups, c.bytes = append(c.groups, group), c.bytes+group.bytes
	return group
}

func (c *collectedTombstones) end(group *tombstoneGroup, seqNum pebble.SeqNum) {
	c.mu.Lock()
	defer c.mu.Unlock()
	group.seqNum = seqNum
}

// forgetFlushed needs c.mu. The groups are nearly in the order of their batches.
func (c *collectedTombstones) forgetFlushed() {
	for len(c.groups) > 0 && uint64(c.groups[0].seqNum) <= c.flushed.Load() {
		c.bytes -= c.groups[0].bytes
		c.groups[0], c.groups = nil, c.groups[1:]
	}
}

// within returns the tombstones in a range of one shard, in order, and whether that is all of them.
func (c *collectedTombstones) within(from, to []byte) (keys [][]byte, complete bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forgetFlushed()
	for _, group := range c.groups {
		if group.keys == nil {
			return nil, false
		}
		if !bytes.Equal(group.keys[0][:shardLen], from[:shardLen]) {
			continue
		}
		for _, key := range group.keys {
			if comparer.Compare(from, key) <= 0 && comparer.Compare(key, to) < 0 {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, comparer.Compare)
	return keys, true
}
