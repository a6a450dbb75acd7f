package rowcache

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/store"
)

// Readers take tickets, read and fill the cache at any time around the writes.
func TestCacheNeverReturnsAReplacedVersion(t *testing.T) {
	const budget = 4 * chunkBytes
	hits := 0
	rapid.Check(t, func(t *rapid.T) {
		var cache Cache
		var fills []func()
		newest := map[string]base.Timestamp{}
		for range 600 {
			index, key := base.IndexID(rapid.IntRange(1, 2).Draw(t, "index")), []byte{rapid.ByteRange(0, 7).Draw(t, "key")}
			name := fmt.Sprint(index, key)
			stored := store.Version{Key: key, Value: fmt.Appendf(nil, "%1500v%d", name, newest[name]), Time: newest[name] + 1, Live: true}
			switch rapid.IntRange(0, 3).Draw(t, "step") {
			case 0:
				newest[name]++
				cache.Invalidate(index, key)
			case 1:
				if len(fills) > 0 {
					fills[rapid.IntRange(max(0, len(fills)-4), len(fills)-1).Draw(t, "reader")]()
				}
			default:
				got, ticket := cache.Get(index, key, store.Newest, budget)
				if !got.Live {
					fills = append(fills, func() { cache.Fill(index, stored, ticket, budget) })
				} else {
					hits++
					if got.Time != stored.Time || string(got.Value) != string(stored.Value) {
						t.Fatalf("%s: got the version of time %d, want %d", name, got.Time, stored.Time)
					}
				}
			}
			if size := cache.young.bytes() + cache.old.bytes(); size > budget+2*chunkBytes {
				t.Fatalf("the cache has grown to %d bytes", size)
			}
		}
	})
	if hits == 0 {
		t.Error("nothing was ever found")
	}
}
