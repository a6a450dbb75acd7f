package store

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// largeBytes is the size from which a shard's part of an index gets files
	// of its own. Small ones share, or a flush would write a file for each.
	largeBytes = 4 << 20
	// boundariesPeriod is how long a list of the large ones is trusted.
	boundariesPeriod = 2 * time.Second
)

// boundaries makes Pebble end its files at both ends of a shard's part of a large index.
//
// A compaction rewrites every file whose bounds overlap its input. Without these boundaries, one
// changed record of a shard causes a rewrite of the megabytes of index that share its file, and an
// ingested index lands above files that merely enclose it. With them, ingested files and files of
// ascending keys move down the levels without being rewritten.
type boundaries struct {
	mu       sync.Mutex
	db       *pebble.DB // nil while it opens
	keys     [][]byte   // sorted
	computed time.Time
}

// after is a pebble.SpanPolicyFunc: a file that starts at key must end before the next boundary.
func (b *boundaries) after(key []byte) (_ pebble.SpanPolicy, boundary []byte, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.db != nil && time.Since(b.computed) > boundariesPeriod {
		var levels [][]pebble.SSTableInfo
		levels, err = b.db.SSTables()
		b.keys, b.computed = boundariesOf(slices.Concat(levels...)), time.Now()
	}
	i, found := slices.BinarySearchFunc(b.keys, key, comparer.Compare)
	if found {
		i++
	}
	if i < len(b.keys) {
		boundary = b.keys[i]
	}
	// Old versions are soon collected, so separate value blocks for them would only add a way for
	// reads to fail.
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, boundary, err
}

// reset has the boundaries computed again from the files of db.
func (b *boundaries) reset(db *pebble.DB) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.db, b.computed = db, time.Time{}
}

// boundariesOf returns both ends of each large part.
func boundariesOf(files []pebble.SSTableInfo) (keys [][]byte) {
	for part, size := range partSizes(files) {
		if size >= largeBytes {
			lo, hi := IndexSpan(part.Shard, part.Index)
			keys = append(keys, lo, hi)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
