package rowcache

import (
	"bytes"
	"unsafe"

	"ledgerline/internal/base"
)

const (
	bucketSlots = pageBytes / 8
	maxFilled   = bucketSlots * 3 / 4
	// maxDepth is how many of a hash's bits are not used within a bucket.
	maxDepth = 21
	// maxSpared bounds the work of making room: after so many pages, being used saves no entry.
	maxSpared = 8
)

// A table maps names to entries, in pages of a Pool.
//
// The entries are in a log, and are changed in place if they fit. When the table has its share of the pool,
// the log's oldest page becomes its newest, and keeps only the entries that were used meanwhile, as in CLOCK.
//
// They are found by extendible hashing. The high bits of a hash choose a bucket, which is one page
// with linear probing. A full bucket splits by itself, so growing never takes more than microseconds.
type table struct {
	pool    *Pool
	evicted func(name)

	pages     []*page // by number
	vacant    []uint32
	log       []logPage // the oldest first
	directory []*bucket // of 1<<depth
	depth     int
}

type logPage struct{ number, filled uint32 }

// A location is a page's number and an offset in it.
type location uint32

func locate(number, offset uint32) location {
	return location(number*(pageBytes/alignment) + offset/alignment)
}

type slot struct {
	hash uint32 // 0 if it is empty
	at   location
}

type bucket struct {
	slots         *[bucketSlots]slot
	filled, depth int
}

func (t *table) entryAt(l location) entry {
	return t.pages[l/(pageBytes/alignment)][l%(pageBytes/alignment)*alignment:]
}

func (t *table) bucketOf(hash uint32) *bucket { return t.directory[hash>>(32-t.depth)] }

// find returns nil if there is no such entry. What it returns is valid until the table next changes.
func (t *table) find(n name) entry {
	if b, i := t.search(n); b != nil {
		return t.entryAt(b.slots[i].at)
	}
	return nil
}

func (t *table) search(n name) (*bucket, uint32) {
	if t.directory == nil {
		return nil, 0
	}
	hash := n.hash()
	b := t.bucketOf(hash)
	for i := hash % bucketSlots; b.slots[i].hash != 0; i = (i + 1) % bucketSlots {
		if b.slots[i].hash == hash {
			if other := t.entryAt(b.slots[i].at).name(); other.index == n.index && other.kind == n.kind && bytes.Equal(other.key, n.key) {
				return b, i
			}
		}
	}
	return nil, 0
}

// set replaces old, which is what find returns for n. If there is no room, the entry counts as evicted.
// Neither n nor value may lie in the table.
func (t *table) set(old entry, n name, flags byte, at base.Timestamp, value []byte) {
	size := sizeFor(n.key, value)
	if old != nil {
		flags |= *old.flags() & usedFlag
		if size <= old.size() {
			old.write(old.size(), n, flags, at, value)
			return
		}
		t.remove(n)
	}
	hash := n.hash()
	if !t.makeSlot(hash) || !t.makeRoom(uint32(size)) {
		t.evicted(n)
		return
	}
	last := &t.log[len(t.log)-1]
	l := locate(last.number, last.filled)
	last.filled += uint32(size)
	t.entryAt(l).write(size, n, flags, at, value)
	t.bucketOf(hash).insert(slot{hash, l})
}

func (b *bucket) insert(s slot) {
	i := s.hash % bucketSlots
	for b.slots[i].hash != 0 {
		i = (i + 1) % bucketSlots
	}
	b.slots[i] = s
	b.filled++
}

// remove needs the entry to exist. It closes the gap with the slots that had been pushed past it.
func (t *table) remove(n name) {
	b, gap := t.search(n)
	*t.entryAt(b.slots[gap].at).flags() = byte(obsoleteKind)
	for i := (gap + 1) % bucketSlots; b.slots[i].hash != 0; i = (i + 1) % bucketSlots {
		if (i-b.slots[i].hash)%bucketSlots >= (i-gap)%bucketSlots {
			b.slots[gap], gap = b.slots[i], i
		}
	}
	b.slots[gap] = slot{}
	b.filled--
}

// makeSlot reports whether the bucket of a hash has room, or could be given some.
func (t *table) makeSlot(hash uint32) bool {
	if t.directory == nil {
		if first := t.newBucket(); first != nil {
			t.directory = []*bucket{first}
		}
		return t.directory != nil
	}
	full := t.bucketOf(hash)
	if full.filled == maxFilled && full.depth < maxDepth {
		if upper := t.newBucket(); upper != nil {
			t.split(full, upper, hash)
		}
	}
	return t.bucketOf(hash).filled < maxFilled
}

func (t *table) newBucket() *bucket {
	if t.spare() <= 0 {
		t.evictPage()
	}
	number, ok := t.takePage()
	if !ok {
		return nil
	}
	return &bucket{slots: (*[bucketSlots]slot)(unsafe.Pointer(t.pages[number]))}
}

// split gives half of the hashes of a bucket, one of which is given, to an empty one.
func (t *table) split(lower, upper *bucket, hash uint32) {
	if lower.depth == t.depth {
		doubled := make([]*bucket, 2*len(t.directory))
		for i := range doubled {
			doubled[i] = t.directory[i/2]
		}
		t.directory, t.depth = doubled, t.depth+1
	}
	width := uint32(1) << (t.depth - lower.depth)
	first := hash >> (32 - t.depth) &^ (width - 1)
	for i := width / 2; i < width; i++ {
		t.directory[first+i] = upper
	}
	slots := *lower.slots
	clear(lower.slots[:])
	lower.filled, lower.depth, upper.depth = 0, lower.depth+1, lower.depth+1
	for _, s := range slots {
		if s.hash != 0 {
			t.bucketOf(s.hash).insert(s)
		}
	}
}

// makeRoom reports whether the log's last page has room for an entry, or could be given some.
func (t *table) makeRoom(size uint32) bool {
	for recycled := 0; len(t.log) == 0 || t.log[len(t.log)-1].filled+size > pageBytes; recycled++ {
		next, ok := logPage{}, false
		next.number, ok = t.takePage()
		if !ok {
			if len(t.log) == 0 {
				return false
			}
			next = t.thinOldest(recycled < maxSpared)
		}
		t.log = append(t.log, next)
	}
	return true
}

// thinOldest takes the oldest page from the log, and evicts its entries, or those that were not used.
func (t *table) thinOldest(spareUsed bool) logPage {
	oldest := t.log[0]
	t.log = t.log[1:]
	kept := logPage{number: oldest.number}
	for offset := uint32(0); offset < oldest.filled; {
		e := t.entryAt(locate(oldest.number, offset))
		offset += uint32(e.size())
		switch n := e.name(); {
		case n.kind == obsoleteKind:
		case spareUsed && e.has(usedFlag):
			*e.flags() &^= usedFlag
			b, i := t.search(n)
			b.slots[i].at = locate(kept.number, kept.filled)
			kept.filled += uint32(copy(t.entryAt(b.slots[i].at), e[:e.size()]))
		default:
			t.remove(n)
			t.evicted(n)
		}
	}
	return kept
}

// spare returns how many more pages the table may take.
func (t *table) spare() int { return t.pool.share() - len(t.pages) + len(t.vacant) }

func (t *table) takePage() (number uint32, ok bool) {
	if t.spare() <= 0 {
		return 0, false
	}
	taken := t.pool.take()
	if taken == nil {
		return 0, false
	}
	if last := len(t.vacant) - 1; last >= 0 {
		number, t.vacant = t.vacant[last], t.vacant[:last]
	} else {
		number, t.pages = uint32(len(t.pages)), append(t.pages, nil)
	}
	t.pages[number] = taken
	return number, true
}

// evictPage gives the log's oldest page, if it has any, back to the pool.
func (t *table) evictPage() {
	if len(t.log) > 0 {
		number := t.thinOldest(false).number
		t.pool.give(t.pages[number])
		t.pages[number], t.vacant = nil, append(t.vacant, number)
	}
}

// detach empties the table, without reporting evictions. The function that it returns gives the pages back.
func (t *table) detach() (free func()) {
	pool, pages := t.pool, t.pages
	*t = table{pool: pool, evicted: t.evicted}
	return func() {
		for _, p := range pages {
			if p != nil {
				pool.give(p)
			}
		}
	}
}
