package txn

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// From manyWrites on, a batch is divided among the shards by a counting sort, and their
// parts are sorted in parallel.
const manyWrites = 2048

// A slot stands for a write while it is sorted. It is far smaller, and decides most
// comparisons without reading the key.
type slot struct {
	head     uint64 // the first bytes of the key
	shard    base.ShardID
	index    base.IndexID
	position uint32
}

func slotOf(writes []Write, position int) slot {
	w := &writes[position]
	var head [8]byte
	copy(head[:], w.Bytes)
	return slot{binary.BigEndian.Uint64(head[:]), w.Shard, w.Index, uint32(position)}
}

// pack returns a request for each shard that is written to, in order of shard.
func pack(writes []Write) []shardapi.PrepareRequest {
	if len(writes) >= manyWrites {
		return packMany(writes)
	}
	slots := make([]slot, 0, 8) // on the stack, as a rule
	for i := range writes {
		slots = append(slots, slotOf(writes, i))
	}
	slices.SortStableFunc(slots, func(a, b slot) int { return cmp.Compare(a.shard, b.shard) })
	shards := 0
	for i := range slots {
		if i == 0 || slots[i].shard != slots[i-1].shard {
			shards++
		}
	}
	requests := make([]shardapi.PrepareRequest, 0, shards)
	for start, end := 0, 1; start < len(slots); end++ {
		if end == len(slots) || slots[end].shard != slots[start].shard {
			requests = append(requests, packPart(writes, slots[start:end]))
			start = end
		}
	}
	return requests
}

func packMany(writes []Write) []shardapi.PrepareRequest {
	var counts []int
	for i := range writes {
		id := int(writes[i].Shard)
		if id >= len(counts) {
			counts = append(counts, make([]int, id+1-len(counts))...)
		}
		counts[id]++
	}
	parts, free := make([][]slot, len(counts)), make([]slot, len(writes))
	for id, count := range counts {
		parts[id], free = free[:0], free[count:]
	}
	for i := range writes {
		parts[writes[i].Shard] = append(parts[writes[i].Shard], slotOf(writes, i))
	}
	parts = slices.DeleteFunc(parts, func(part []slot) bool { return len(part) == 0 })
	requests := make([]shardapi.PrepareRequest, len(parts))
	inParallel(len(parts), func(i int) { requests[i] = packPart(writes, parts[i]) })
	return requests
}

// packPart sorts and packs the writes to one shard.
func packPart(writes []Write, slots []slot) shardapi.PrepareRequest {
	size := 0
	for _, s := range slots {
		size += writes[s.position].Size()
	}
	slices.SortFunc(slots, func(a, b slot) int {
		switch {
		case a.index != b.index:
			return cmp.Compare(a.index, b.index)
		case a.head != b.head:
			return cmp.Compare(a.head, b.head)
		}
		return bytes.Compare(writes[a.position].Bytes, writes[b.position].Bytes)
	})
	packed := make(shardapi.Writes, 0, size)
	for _, s := range slots {
		packed = packed.Append(&writes[s.position])
	}
	return shardapi.PrepareRequest{Shard: slots[0].shard, Attempt: shardapi.Attempt{Writes: packed}}
}
