package shardapi

import (
	"math/bits"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// Each shard's part of an attempt lists all the participants, in every message, log entry and
// record. For a COPY on hundreds of shards that list would be larger than the rows. So where it
// is shorter, the encoding lists only the first shard, followed by a bitmap of the shards from
// that one on. A list of one cannot be mistaken, because a single-shard attempt lists none.

// manyParticipants is the number from which a bitmap is considered.
const manyParticipants = 16

// wireParticipants encodes or decodes a sorted list of shards.
func wireParticipants(c *wire.Codec, shards *[]base.ShardID) {
	var bitmap []byte
	if c.Decoding() {
		wire.Slice(c, shards, wire.Uint)
		if len(*shards) == 1 {
			c.Bytes(&bitmap)
			*shards = shardsIn(bitmap, (*shards)[0])
		}
		return
	}
	listed := *shards
	if n := len(listed); n == 1 || n >= manyParticipants && int(listed[n-1]-listed[0])/8 < n {
		listed, bitmap = listed[:1], bitmapOf(listed)
	}
	wire.Slice(c, &listed, wire.Uint)
	if len(listed) == 1 {
		c.Bytes(&bitmap)
	}
}

func bitmapOf(shards []base.ShardID) []byte {
	first := shards[0]
	bitmap := make([]byte, (shards[len(shards)-1]-first)/8+1)
	for _, id := range shards {
		bitmap[(id-first)/8] |= 1 << ((id - first) % 8)
	}
	return bitmap
}

func shardsIn(bitmap []byte, first base.ShardID) []base.ShardID {
	shards := make([]base.ShardID, 0, 8*len(bitmap))
	for i, b := range bitmap {
		for ; b != 0; b &= b - 1 {
			shards = append(shards, first+base.ShardID(8*i+bits.TrailingZeros8(b)))
		}
	}
	return shards
}
