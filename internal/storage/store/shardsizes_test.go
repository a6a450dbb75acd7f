package store

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

func TestAFileCountsOnceAmongTheShardsThatItSpans(t *testing.T) {
	file := func(first, last base.ShardID, size uint64) (f pebble.SSTableInfo) {
		f.Smallest.UserKey, f.Largest.UserKey, f.Size = RecordKey(first, 'A', nil), VersionKey(nil, last, 1, []byte("key"), 1), size
		return f
	}
	got := bytesByShard([]pebble.SSTableInfo{file(1, 1, 1000), file(1, 3, 30), file(5, 5, 7)})
	if want := (map[base.ShardID]uint64{1: 1010, 2: 10, 3: 10, 5: 7}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
