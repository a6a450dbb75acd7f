package codec

import (
	"bytes"
	"math"

	"ledgerline/internal/value/datum"
)

// This file routes by range. The values of an index's first key are divided into buckets of equal width, which
// are numbered in the order of the index. Think of an endless row of slots, each of which is one hash: an entry of bucket b
// is in one of the slots b to b+7, by a hash of its key.
//
//	slot        40  41  42  43  44  45  46  47  48  49
//	bucket 40    x   x   x   x   x   x   x   x
//	bucket 41        x   x   x   x   x   x   x   x
//	bucket 42            x   x   x   x   x   x   x   x
//
// So the writes of a rising key go to eight shards at a time, and n buckets in a row lie on n+7 shards at most. A slot
// has as many entries as an average bucket. The slots step round the hash space as the parts of a heavy value do,
// which fills all shards evenly, however many there are.

// BucketSlots is the number of slots that a bucket's entries are divided among, unless it is heavy.
const BucketSlots = 8

// A Bucket is a range of values of an index's first key.
type Bucket int64

// Buckets with values lie from MinBucket to MaxBucket, which also take in all that is further out. The
// bucket beyond each of those has the NULLs that sort first or last. Like any NULLs, they live with their rows.
const (
	MinBucket Bucket = -1 << 61
	MaxBucket Bucket = 1 << 61
)

// IsNull reports whether a bucket is one of the two that hold NULLs.
func (b Bucket) IsNull() bool { return b < MinBucket || b > MaxBucket }

// HeavyHash is what catalog.HeavyValue knows a bucket by.
func (b Bucket) HeavyHash() uint64 { return partHash(0, uint64(b)) }

// BucketOf returns the bucket of a key, which need have only its first field.
func (x *Index) BucketOf(key []byte) (Bucket, error) {
	value, _, err := datum.DecodeKey(key, datum.Int8.Type(), x.Keys[0].Order)
	switch {
	case err != nil:
		return 0, err
	case value.IsNull() && key[0] < firstValueKey[0]:
		return MinBucket - 1, nil
	case value.IsNull():
		return MaxBucket + 1, nil
	}
	return BucketAt(x.ordinal(value.Int()), x.BucketWidth), nil
}

// BucketAt returns the bucket of an ordinal.
func BucketAt(ordinal, width int64) Bucket {
	b := ordinal / width
	if ordinal%width < 0 {
		b--
	}
	return min(max(Bucket(b), MinBucket), MaxBucket)
}

// ordinal turns a value into a number that rises in the order of the index, and back.
func (x *Index) ordinal(value int64) int64 {
	if x.Keys[0].Order.Desc {
		return ^value
	}
	return value
}

// The keys of all values lie from the first of these up to the second.
var firstValueKey, pastValueKey = []byte{0x01}, []byte{0xFF}

// AppendBucketStart appends the key at which a bucket begins. The one after the last NULL has none.
func (x *Index) AppendBucketStart(dst []byte, b Bucket) []byte {
	switch {
	case b < MinBucket:
		return dst
	case b == MinBucket || int64(b) < math.MinInt64/x.BucketWidth:
		return append(dst, firstValueKey...)
	case b > MaxBucket || int64(b) > math.MaxInt64/x.BucketWidth:
		return append(dst, pastValueKey...)
	}
	return datum.AppendKey(dst, datum.NewInt(x.ordinal(int64(b)*x.BucketWidth)), x.Keys[0].Order)
}

// BucketsBetween returns the first and the last bucket that can have a key from start up to end. A nil end is open.
// The bounds need not be keys, so it searches for them.
func (x *Index) BucketsBetween(start, end []byte) (first, last Bucket) {
	scratch := make([]byte, 0, 16)
	lastBefore := func(bound []byte, orAt int) Bucket {
		low, high := MinBucket-1, MaxBucket+1
		for low < high {
			if middle := high - (high-low)/2; bytes.Compare(x.AppendBucketStart(scratch, middle), bound) < orAt {
				low = middle
			} else {
				high = middle - 1
			}
		}
		return low
	}
	if end == nil {
		return lastBefore(start, 1), MaxBucket + 1
	}
	return lastBefore(start, 1), lastBefore(end, 0)
}

// AppendBucketHashes appends the slots of a bucket that is not NULL.
func (x *Index) AppendBucketHashes(dst []uint64, b Bucket) []uint64 {
	hash, slots := x.firstSlot(b)
	for slot := range uint64(slots) {
		dst = append(dst, partHash(hash, slot))
	}
	return dst
}

// firstSlot returns the hash of a bucket's first slot, and how many slots it has.
func (x *Index) firstSlot(b Bucket) (hash uint64, slots int) {
	// Each index starts elsewhere, or all small tables would be on the same shards. A rewritten table has a new primary
	// index, but must keep its rows' hashes: the entries that live with their rows are not always built again.
	const scatter = 0xd1b54a32d192ed03
	owner := uint64(x.ID)
	if x.Primary {
		owner = uint64(x.table.ID)
	}
	return b.HeavyHash() + owner*scatter, max(BucketSlots, x.Parts(b.HeavyHash()))
}

// routeByRange is route for an index that is routed by range.
func (x *Index) routeByRange(key []byte) (hash uint64, parts int, err error) {
	b, err := x.BucketOf(key)
	if err == nil && b.IsNull() && !x.Primary && !x.NullsNotDistinct { // no row has a NULL there, but a query may ask for one
		hash, err = x.rowHash(key)
		return hash, 1, err
	}
	hash, parts = x.firstSlot(b)
	return hash, parts, err
}
