package shard

import (
	"bytes"
	"cmp"
	"container/heap"
	"iter"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// A run is what is left of one commit's writes.
type run struct {
	head shardapi.Write
	rest shardapi.Writes
	time base.Timestamp
}

// advance moves to the next write that is stored as a version, if there is one.
func (r *run) advance() bool {
	for len(r.rest) > 0 {
		r.rest, _ = r.rest.Cut(&r.head)
		if r.head.Op != shardapi.Check {
			return true
		}
	}
	return false
}

// runs are a heap, in the store's key order.
type runs []*run

func (h runs) Len() int      { return len(h) }
func (h runs) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)   { *h = append(*h, r.(*run)) }

func (h runs) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.head.Index != b.head.Index {
		return a.head.Index < b.head.Index
	}
	return cmp.Or(bytes.Compare(a.head.Bytes, b.head.Bytes), cmp.Compare(b.time, a.time)) < 0
}

func (h *runs) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// merge yields the writes of runs with their times, in the order of the store.
func merge(all []run) iter.Seq2[*shardapi.Write, base.Timestamp] {
	return func(yield func(*shardapi.Write, base.Timestamp) bool) {
		var h runs
		for _, r := range all {
			if r.advance() {
				heap.Push(&h, &r)
			}
		}
		for len(h) > 0 && yield(&h[0].head, h[0].time) {
			if h[0].advance() {
				heap.Fix(&h, 0)
			} else {
				heap.Pop(&h)
			}
		}
	}
}
