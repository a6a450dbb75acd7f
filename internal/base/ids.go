// Package base has the identifiers and the timestamp type that every layer uses.
package base

import "math/bits"

// A NodeID names a node for as long as its cluster lasts. IDs start at 1.
type NodeID uint32

// A ShardID names a shard. They count from 0.
type ShardID uint32

// An IndexID names an index, or a table by its primary index. None is reused.
type IndexID uint32

// ShardOf returns which of a number of shards owns a hash. Shards own equal ranges, in order.
func ShardOf(hash uint64, shards int) ShardID {
	shard, _ := bits.Mul64(hash, uint64(shards))
	return ShardID(shard)
}
