package store

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

const (
	// FileBytes looks at every file of the store, and all shards are measured together. So from manyFiles on,
	// they share one listing, which serves for shardSizesLifetime.
	manyFiles          = 1024
	shardSizesLifetime = time.Second
)

type shardSizes struct {
	mu     sync.Mutex
	listed time.Time
	bytes  map[base.ShardID]uint64 // nil if the files are few
}

// ShardBytes estimates how much of the files is a shard's.
func (s *Store) ShardBytes(shard base.ShardID) (uint64, error) {
	sizes, err := s.shardSizes.recent(s.DB)
	if err != nil || sizes != nil {
		return sizes[shard], err
	}
	return s.FileBytes(ShardSpan(shard))
}

func (s *shardSizes) recent(db *pebble.DB) (map[base.ShardID]uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.listed) < shardSizesLifetime {
		return s.bytes, nil
	}
	levels, err := db.SSTables()
	if err != nil {
		return nil, err
	}
	s.listed, s.bytes = time.Now(), nil
	if files := slices.Concat(levels...); len(files) >= manyFiles {
		s.bytes = bytesByShard(files)
	}
	return s.bytes, nil
}

// bytesByShard divides each file evenly among the shards that it spans.
func bytesByShard(files []pebble.SSTableInfo) map[base.ShardID]uint64 {
	bytes := map[base.ShardID]uint64{}
	for _, file := range files {
		first, last := binary.BigEndian.Uint32(file.Smallest.UserKey), binary.BigEndian.Uint32(file.Largest.UserKey)
		for shard := first; shard <= last; shard++ {
			bytes[base.ShardID(shard)] += file.Size / uint64(last-first+1)
		}
	}
	return bytes
}
