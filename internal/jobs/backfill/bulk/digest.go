package bulk

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
)

// A Digest is the count and hash of a set of index entries. It does not depend on their order, or
// on how they were divided among tasks.
type Digest struct {
	Count int64
	Sum   uint64
}

// add counts one entry. The shard goes into its hash, because a reader would
// not find the right entry on the wrong shard.
func (d *Digest) add(shard base.ShardID, key, value []byte) {
	hash := mix(xxhash.Sum64(key), uint64(shard))
	if len(value) > 0 {
		hash = mix(hash, xxhash.Sum64(value))
	}
	d.Count++
	d.Sum += hash
}

// Merge counts the entries of another digest.
func (d *Digest) Merge(other Digest) {
	d.Count += other.Count
	d.Sum += other.Sum
}

// mix folds b into the hash a. It is not linear, so the sum changes when two
// entries trade shards or values.
func mix(a, b uint64) uint64 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(a^(b*odd), odd)
	return high ^ low
}
