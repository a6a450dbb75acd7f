package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// largeBytes is the size from which a shard's part of an index gets files
	// of its own. Small ones share, or a flush would write a file for each.
	largeBytes = 4 << 20
	// surveyPeriod is how long a list of the large ones is trusted.
	surveyPeriod = 2 * time.Second
)

// borders keeps files from straddling the ends of a large index.
//
// A compaction rewrites every file whose bounds overlap its input. Without
// borders, one changed record of a shard drags along the megabytes of index
// that share its file, and an ingested index lands above files that merely
// enclose it. With them, rising keys and ingests sink by being relinked.
type borders struct {
	mu       sync.Mutex
	db       *pebble.DB // nil while it opens
	keys     [][]byte   // sorted
	surveyed time.Time
}

// after is a pebble.SpanPolicyFunc: a file that starts at key must end before
// the next border.
func (b *borders) after(key []byte) (_ pebble.SpanPolicy, border []byte, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.db != nil && time.Since(b.surveyed) > surveyPeriod {
		var levels [][]pebble.SSTableInfo
		levels, err = b.db.SSTables()
		b.keys, b.surveyed = bordersOf(slices.Concat(levels...)), time.Now()
	}
	i, found := slices.BinarySearchFunc(b.keys, key, comparer.Compare)
	if found {
		i++
	}
	if i < len(b.keys) {
		border = b.keys[i]
	}
	// Old versions soon go. Blocks of their own would only add a way for reads to fail.
	return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, border, err
}

// follow has the borders drawn afresh from the files of db.
func (b *borders) follow(db *pebble.DB) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.db, b.surveyed = db, time.Time{}
}

// bordersOf credits half of each file to the index at either end of it. That
// is exact once the borders hold, and near enough to draw the first ones.
func bordersOf(files []pebble.SSTableInfo) (keys [][]byte) {
	sizes := make(map[[versionHeaderLen]byte]uint64)
	for _, file := range files {
		for _, end := range [][]byte{file.Smallest.UserKey, file.Largest.UserKey} {
			if len(end) > versionHeaderLen && end[recordHeaderLen-1] == versionKind {
				sizes[[versionHeaderLen]byte(end)] += file.Size / 2
			}
		}
	}
	for header, size := range sizes {
		if size >= largeBytes {
			lo, hi := IndexSpan(ShardID(binary.BigEndian.Uint32(header[:])), IndexID(binary.BigEndian.Uint32(header[recordHeaderLen:])))
			keys = append(keys, lo, hi)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}
