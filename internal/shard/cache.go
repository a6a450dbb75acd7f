package shard

import (
	"bytes"
	"encoding/binary"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
)

const (
	// cacheChunkBytes is the unit in which a cache grows. An offset into a
	// chunk takes the low 16 bits of a location.
	cacheChunkBytes = 1 << 16
	// maxCachedBytes keeps a few large rows from pushing out many small ones.
	maxCachedBytes = 2 << 10
	// cachedHeaderLen covers a version's time, its index, and two lengths.
	cachedHeaderLen = 8 + 4 + 2 + 2
	// cachedOverhead is about what a version costs in a generation's map.
	cachedOverhead = 32
)

// A rowCache holds the newest versions of the keys that a leader has read or
// written lately. Finding one in the store means a search of the memtable and of every
// level, and costs some twenty times as much.
//
// A cached version is the newest unless a claim on its key is in flight. Every
// write passes through a claim, so it is enough to replace or forget a claim's keys
// when it ends, and to keep no version that was read before then. Ingested entries pass
// through none, but are older than any live version that they meet.
//
// It forgets by generations: when the young one is full the old one goes, and a
// hit in the old one is copied to the young. Neither holds a pointer for each
// version, which the garbage collector would have to follow.
type rowCache struct {
	young, old generation
	marks      writeMarks
}

type generation struct {
	locations map[uint64]uint32 // by a key's hash
	chunks    [][]byte          // only ever appended to, so that versions may alias them
}

// A ticket is taken before a key is read from the store, to cache it with.
type ticket struct {
	hash    uint64
	written store.Position // the key's mark
}

// get returns a key's newest version, if that is cached and no later than at.
// Otherwise it returns one that is not Live, and a ticket.
func (c *rowCache) get(key Span, at clock.Timestamp, budget int) (store.Version, ticket) {
	hash := hashOf(key)
	version := c.young.get(hash, key)
	if !version.Live {
		version = c.old.get(hash, key)
		c.keep(hash, key, version, budget)
	}
	if version.Live && version.Time <= at {
		return version, ticket{}
	}
	return store.Version{}, ticket{hash, c.marks.of(hash).Load()}
}

// put caches what was a key's newest version at some time after t was taken.
func (c *rowCache) put(key Span, version store.Version, t ticket, budget int) {
	if t.written == c.marks.of(t.hash).Load() {
		c.keep(t.hash, key, version, budget)
	}
}

// forget notes that a key may have been written, at or before a position.
func (c *rowCache) forget(key Span, written store.Position) {
	hash := hashOf(key)
	c.marks.of(hash).Raise(written)
	delete(c.young.locations, hash)
	delete(c.old.locations, hash)
}

// keep caches what is a key's newest version now.
func (c *rowCache) keep(hash uint64, key Span, version store.Version, budget int) {
	if !version.Live || len(key.Start)+len(version.Value) > maxCachedBytes {
		return
	}
	if c.young.bytes() > budget/2 {
		c.old, c.young = c.young, generation{}
	}
	c.young.put(hash, key, version)
}

func (g *generation) bytes() int {
	return len(g.chunks)*cacheChunkBytes + len(g.locations)*cachedOverhead
}

func (g *generation) get(hash uint64, key Span) store.Version {
	location, ok := g.locations[hash]
	if !ok {
		return store.Version{}
	}
	b := g.chunks[location/cacheChunkBytes][location%cacheChunkBytes:]
	keyEnd := cachedHeaderLen + int(binary.LittleEndian.Uint16(b[12:]))
	end := keyEnd + int(binary.LittleEndian.Uint16(b[14:]))
	if store.IndexID(binary.LittleEndian.Uint32(b[8:])) != key.Index || !bytes.Equal(b[cachedHeaderLen:keyEnd], key.Start) {
		return store.Version{}
	}
	return store.Version{Key: key.Start, Value: b[keyEnd:end:end], Time: clock.Timestamp(binary.LittleEndian.Uint64(b)), Live: true}
}

func (g *generation) put(hash uint64, key Span, version store.Version) {
	if g.locations == nil {
		g.locations = map[uint64]uint32{}
	}
	last := len(g.chunks) - 1
	if last < 0 || len(g.chunks[last])+cachedHeaderLen+len(key.Start)+len(version.Value) > cacheChunkBytes {
		g.chunks, last = append(g.chunks, make([]byte, 0, cacheChunkBytes)), last+1
	}
	b := g.chunks[last]
	g.locations[hash] = uint32(last*cacheChunkBytes + len(b))
	b = binary.LittleEndian.AppendUint64(b, uint64(version.Time))
	b = binary.LittleEndian.AppendUint32(b, uint32(key.Index))
	b = binary.LittleEndian.AppendUint16(b, uint16(len(key.Start)))
	b = binary.LittleEndian.AppendUint16(b, uint16(len(version.Value)))
	g.chunks[last] = append(append(b, key.Start...), version.Value...)
}
