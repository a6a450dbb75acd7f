package shard

import (
	"hash/maphash"
	"math/bits"

	"ledgerline/internal/store"
)

// maxWriteMarks is several for each key that a full memtable can hold.
const maxWriteMarks = 1 << 20

// writeMarks tells how long ago a node's leaders last wrote a key: no later
// than its mark, which it shares with the other keys of the same hash. A claim
// raises the marks of its keys as it ends. Whatever else stores a version while
// the shard is led must do so too.
type writeMarks []store.Mark

// newWriteMarks returns marks that take no more than about the given space.
func newWriteMarks(bytes int64) writeMarks {
	return make(writeMarks, min(max(bytes/8, 1), maxWriteMarks))
}

func (w writeMarks) of(hash uint64) *store.Mark {
	i, _ := bits.Mul64(hash, uint64(len(w)))
	return &w[i]
}

// ofShard returns the mark that any replica of a shard raises as it stores
// versions. It stands for the keys that were written before the node led it.
func (w writeMarks) ofShard(id store.ShardID) *store.Mark {
	return w.of(maphash.Comparable(keySeed, id))
}

var keySeed = maphash.MakeSeed()

func hashOf(key Span) uint64 { return maphash.Bytes(keySeed, key.Start) + uint64(key.Index) }
