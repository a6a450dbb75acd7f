package bulk

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/packed"
)

// A Digest is the count and hash of a set of index entries. It does not depend on their order, or
// on how they were divided among tasks.
type Digest struct {
	Count int64
	Sum   uint64
}

// A Hashing is how entries are hashed for a Digest. All the tasks of a job must use the same.
type Hashing struct {
	// ByWords hashes a short key as two words, which costs a third as much. It needs wire.V6.
	ByWords bool
}

// add counts one entry. The shard goes into its hash, because a reader would
// not find the right entry on the wrong shard.
func (d *Digest) add(h Hashing, shard base.ShardID, key, value []byte) {
	var hash uint64
	if h.ByWords && len(key) <= packed.Slack {
		var padded [packed.Slack]byte
		packed.Copy(padded[:], 0, key)
		first, second := packed.Words(&padded, len(key))
		hash = hashWords(shard, first, second, len(key))
	} else {
		hash = mix(xxhash.Sum64(key), uint64(shard))
	}
	if len(value) > 0 {
		hash = mix(hash, xxhash.Sum64(value))
	}
	d.Count++
	d.Sum += hash
}

func hashWords(shard base.ShardID, first, second uint64, length int) uint64 {
	return mix(mix(first, uint64(shard)<<8|uint64(length)), second)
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
