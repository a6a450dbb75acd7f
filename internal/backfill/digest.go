package backfill

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/store"
)

// A digest sums up a set of index entries, whatever their order and however
// they were divided among tasks.
type digest struct {
	Count int64
	Sum   uint64
}

// add counts one entry. The shard goes into its hash, because a reader would
// not find the right entry on the wrong shard.
func (d *digest) add(shard store.ShardID, key, value []byte) {
	hash := bind(xxhash.Sum64(key), uint64(shard))
	if len(value) > 0 {
		hash = bind(hash, xxhash.Sum64(value))
	}
	d.Count++
	d.Sum += hash
}

func (d *digest) merge(other digest) {
	d.Count += other.Count
	d.Sum += other.Sum
}

// bind folds b into the hash a. It is not linear, so the sum changes when two
// entries trade shards or values.
func bind(a, b uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(a^(b*odd), odd)
	return high ^ low
}
