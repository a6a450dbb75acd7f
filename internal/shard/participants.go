package shard

import (
	"math/bits"

	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// Every part of an attempt names all the others, in each message, log and store
// that it passes. For a COPY on hundreds of shards that list would outweigh the
// rows. So where it is shorter, only the first is listed, and a bitmap of the shards
// from that one on follows. No attempt has a list of one otherwise.

// manyParticipants is the number from which a bitmap is considered.
const manyParticipants = 16

// wireParticipants visits shards that are in order.
func wireParticipants(c *wire.Codec, shards *[]store.ShardID) {
	var bitmap []byte
	if c.Decoding() {
		if wire.Slice(c, shards, wire.Uint); len(*shards) == 1 {
			c.Bytes(&bitmap)
			*shards = shardsIn(bitmap, (*shards)[0])
		}
		return
	}
	listed := *shards
	if n := len(listed); n == 1 || n >= manyParticipants && int(listed[n-1]-listed[0])/8 < n {
		listed, bitmap = listed[:1], bitmapOf(listed)
	}
	if wire.Slice(c, &listed, wire.Uint); len(listed) == 1 {
		c.Bytes(&bitmap)
	}
}

func bitmapOf(shards []store.ShardID) []byte {
	first := shards[0]
	bitmap := make([]byte, (shards[len(shards)-1]-first)/8+1)
	for _, id := range shards {
		bitmap[(id-first)/8] |= 1 << ((id - first) % 8)
	}
	return bitmap
}

func shardsIn(bitmap []byte, first store.ShardID) []store.ShardID {
	shards := make([]store.ShardID, 0, 8*len(bitmap))
	for i, b := range bitmap {
		for ; b != 0; b &= b - 1 {
			shards = append(shards, first+store.ShardID(8*i+bits.TrailingZeros8(b)))
		}
	}
	return shards
}
