// Package rowcache caches the newest MVCC version of the keys that a shard's leader
// has read or written lately. Finding a version in Pebble means a search of the
// memtable and of every level, which costs about twenty times as much.
//
// Its invariant is that a cached version is its key's newest, unless a write intent on
// the key is in flight. The leader keeps that true by calling Invalidate for an intent's
// keys when the intent ends. The cache keeps it true by refusing a version that was read
// from the store before such a call. Backfilled index entries are ingested without an
// intent, but they are older than any other version of their keys.
//
// A Cache does not synchronize: its owner guards it with a mutex.
package rowcache

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
)

const (
	// chunkBytes is the unit in which a cache grows. An offset into a chunk takes
	// the low 16 bits of a location.
	chunkBytes = 1 << 16
	// maxRowBytes keeps a few large rows from evicting many small ones.
	maxRowBytes = 2 << 10
	// headerLen covers a version's timestamp, its index, and the lengths of its key and value.
	headerLen = 8 + 4 + 2 + 2
	// mapOverhead is about what a version costs in a generation's map.
	mapOverhead = 32
	// writeCounters is large enough that a write to one key seldom keeps another out of the cache.
	writeCounters = 1024
)

var seed = maphash.MakeSeed()

func hashOf(index base.IndexID, key []byte) uint64 { return maphash.Bytes(seed, key) + uint64(index) }

// A Cache evicts by generations: when the young one is full the old one is dropped, and
// a hit in the old one is copied to the young. Neither holds a pointer for each version,
// which Go's garbage collector would have to follow.
//
// The zero Cache is empty. Each method that may add to it takes its present budget in bytes.
type Cache struct {
	young, old generation
	writes     [writeCounters]uint32 // the invalidations of each group of keys, by hash
}

type generation struct {
	locations map[uint64]uint32 // by a key's hash
	chunks    [][]byte          // only ever appended to, so that returned versions may alias them
}

// A Ticket lets Fill detect that a key may have been written since Get missed it.
type Ticket struct {
	hash   uint64
	writes uint32
}

// Get returns a key's newest version, if that is cached and no later than at.
// Otherwise it returns a version that is not Live, and a Ticket.
func (c *Cache) Get(index base.IndexID, key []byte, at base.Timestamp, budget int64) (store.Version, Ticket) {
	hash := hashOf(index, key)
	version := c.young.get(hash, index, key)
	if !version.Live {
		version = c.old.get(hash, index, key)
		c.put(hash, index, version, budget)
	}
	if version.Live && version.Time <= at {
		return version, Ticket{}
	}
	return store.Version{}, Ticket{hash, c.writes[hash%writeCounters]}
}

// Fill caches a version that was its key's newest at some moment after Get returned t.
func (c *Cache) Fill(index base.IndexID, version store.Version, t Ticket, budget int64) {
	if t.writes == c.writes[t.hash%writeCounters] {
		c.put(t.hash, index, version, budget)
	}
}

// Put caches a version that is its key's newest now.
func (c *Cache) Put(index base.IndexID, version store.Version, budget int64) {
	c.put(hashOf(index, version.Key), index, version, budget)
}

// Invalidate records that a key may have been written.
func (c *Cache) Invalidate(index base.IndexID, key []byte) {
	hash := hashOf(index, key)
	c.writes[hash%writeCounters]++
	delete(c.young.locations, hash)
	delete(c.old.locations, hash)
}

func (c *Cache) put(hash uint64, index base.IndexID, version store.Version, budget int64) {
	if !version.Live || len(version.Key)+len(version.Value) > maxRowBytes {
		return
	}
	if c.young.bytes() > int(min(budget, math.MaxInt32))/2 { // a location has 32 bits
		c.old, c.young = c.young, generation{}
	}
	c.young.put(hash, index, version)
}

func (g *generation) bytes() int { return len(g.chunks)*chunkBytes + len(g.locations)*mapOverhead }

func (g *generation) get(hash uint64, index base.IndexID, key []byte) store.Version {
	location, ok := g.locations[hash]
	if !ok {
		return store.Version{}
	}
	b := g.chunks[location/chunkBytes][location%chunkBytes:]
	keyEnd := headerLen + int(binary.LittleEndian.Uint16(b[12:]))
	end := keyEnd + int(binary.LittleEndian.Uint16(b[14:]))
	if base.IndexID(binary.LittleEndian.Uint32(b[8:])) != index || !bytes.Equal(b[headerLen:keyEnd], key) {
		return store.Version{}
	}
	return store.Version{Key: key, Value: b[keyEnd:end:end], Time: base.Timestamp(binary.LittleEndian.Uint64(b)), Live: true}
}

func (g *generation) put(hash uint64, index base.IndexID, version store.Version) {
	if g.locations == nil {
		g.locations = map[uint64]uint32{}
	}
	last := len(g.chunks) - 1
	if last < 0 || len(g.chunks[last])+headerLen+len(version.Key)+len(version.Value) > chunkBytes {
		g.chunks, last = append(g.chunks, make([]byte, 0, chunkBytes)), last+1
	}
	b := g.chunks[last]
	g.locations[hash] = uint32(last*chunkBytes + len(b))
	b = binary.LittleEndian.AppendUint64(b, uint64(version.Time))
	b = binary.LittleEndian.AppendUint32(b, uint32(index))
	b = binary.LittleEndian.AppendUint16(b, uint16(len(version.Key)))
	b = binary.LittleEndian.AppendUint16(b, uint16(len(version.Value)))
	g.chunks[last] = append(append(b, version.Key...), version.Value...)
}
