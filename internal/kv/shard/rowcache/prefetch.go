package rowcache

import "runtime"

const (
	// prefetchKeys is about how many loads from memory a core can have under way.
	prefetchKeys = 16
	lineBytes    = 64
	// prefetchBytes is how much of an entry is loaded. The processor follows a longer one by itself.
	prefetchBytes = 4 * lineBytes
)

// Prefetch is for a loop that looks up the rows of many items, which calls it before each. Now and then it brings
// the rows of items[next] and those after it into the processor's cache. It changes nothing, and no answer depends on it.
//
// A lookup waits for memory twice, for its slot and then for its entry, and there is too much work between two
// lookups for the processor to overlap them. Here the loads of all the keys are under way together. See journal 4750.
func Prefetch[T any](x *Index, items []T, next int, key func(T) []byte) {
	if next%prefetchKeys != 0 || len(items)-next < 2 || !x.isOpen() {
		return
	}
	hashes := make([]uint32, 0, prefetchKeys)
	for _, item := range items[next:min(next+prefetchKeys, len(items))] {
		hashes = append(hashes, name{x.number, rowKind, key(item)}.hash())
	}
	x.cache.prefetch(hashes)
}

// prefetch reads the slots of some hashes, and then their entries. Go has no instruction for a hint, so these are real loads.
func (t *table) prefetch(hashes []uint32) {
	if t.directory == nil {
		return
	}
	var loaded byte
	for _, hash := range hashes {
		loaded += byte(t.bucketOf(hash).slots[hash%bucketSlots].hash)
	}
	for _, hash := range hashes {
		slots, i := t.bucketOf(hash).slots, hash%bucketSlots
		for slots[i].hash != hash && slots[i].hash != 0 {
			i = (i + 1) % bucketSlots
		}
		if slots[i].hash == hash {
			e := t.entryAt(slots[i].at)
			for at := 0; at < min(len(e), prefetchBytes); at += lineBytes {
				loaded += e[at]
			}
		}
	}
	runtime.KeepAlive(loaded) // or the compiler drops the loads
}
