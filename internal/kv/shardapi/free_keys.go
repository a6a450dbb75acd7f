package shardapi

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A KeyIndex says how a transaction has locked the free keys that it takes in a primary or a unique index. It is new in wire.V6.
type KeyIndex struct {
	ID       base.IndexID
	LockedAs base.IndexID // see Lock.LockedAs
	// Since, unless it is 0, asks the shard to confirm that nobody else has had those keys. No rival has committed at or below it.
	Since base.Timestamp
	// These say that some were locked in another index, where that keeps nobody out any more. With Rewritten, the shard refuses what it cannot confirm.
	// An index change must fail no write. So Rerouted says that the gateway has held garbage collection back since before one moved or replaced the index.
	Rewritten, Rerouted bool
	Unlocked            []uint64 // the KeyDigest of each of those, in order
}

// IsUnlocked reports whether the index may lack some of the transaction's locks, though no leader has lost any.
func (k KeyIndex) IsUnlocked() bool { return k.Rewritten || k.Rerouted }

// KeyDigest stands for a key or a unique value.
func KeyDigest(key []byte) uint64 { return xxhash.Sum64(key) }

// Lists reports whether a write's key or unique value is among the Unlocked.
func (k KeyIndex) Lists(w *Write) bool {
	if w.Index != k.ID {
		return false
	}
	_, found := slices.BinarySearch(k.Unlocked, w.keyDigest())
	return found
}

func (w *Write) keyDigest() uint64 { return KeyDigest(w.Bytes[:cmp.Or(w.UniqueLen, len(w.Bytes))]) }

// KeyIndexesFor leaves out the Unlocked keys that some writes do not have.
func KeyIndexesFor(indexes []KeyIndex, writes Writes) []KeyIndex {
	for i, index := range indexes {
		if len(index.Unlocked) == 0 {
			continue
		}
		var kept []uint64
		for w := range writes.All() {
			if index.Lists(&w) {
				kept = append(kept, w.keyDigest())
			}
		}
		slices.Sort(kept)
		indexes = slices.Clone(indexes)
		indexes[i].Unlocked = kept
	}
	return indexes
}

// Wire implements wire.Message.
func (k *KeyIndex) Wire(c *wire.Codec) {
	wire.Uint(c, &k.ID)
	wire.Uint(c, &k.LockedAs)
	wire.Int(c, &k.Since)
	c.Flags(&k.Rewritten, &k.Rerouted)
	wire.Slice(c, &k.Unlocked, wire.Uint[uint64])
}

// A commit leaves a given-up mark for each key that its transaction has taken and no longer has. A leader must find the mark,
// and knows no hashes. So unlike the other marks it has none, and a split copies it to every child.
// Where those have a hash and an index, it has this.
const givenUpPrefix = "\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xff\xff"

// GivenUpMark returns a key in store.ReferenceIndex. It belongs on the shard of the key that it stands for.
func GivenUpMark(index base.IndexID, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(givenUpPrefix), uint32(index)), key...)
}

// IsGivenUpMark reports whether GivenUpMark has made a key.
func IsGivenUpMark(index base.IndexID, key []byte) bool {
	return index == store.ReferenceIndex && bytes.HasPrefix(key, []byte(givenUpPrefix))
}

// IndexOfGivenUp returns the index that GivenUpMark was given.
func IndexOfGivenUp(mark []byte) base.IndexID {
	return base.IndexID(binary.BigEndian.Uint32(mark[len(givenUpPrefix):]))
}
