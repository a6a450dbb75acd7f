package txn

import (
	"bytes"
	"slices"

	"ledgerline/internal/shard"
	"ledgerline/internal/store"
)

// maxReadSpans bounds what a transaction remembers of its reads on one shard.
// Past it, it claims to have read the whole of each index: that can cause a
// needless 40001, but never a missed one.
const maxReadSpans = 512

// A readSet is what a SERIALIZABLE transaction has read. If it writes, the
// shards check at its commit that none of that has changed since its snapshot,
// so it could as well have run at that instant. If it only reads, it ran at
// its snapshot.
type readSet map[store.ShardID][]shard.Span

// DependOn has the commit treat all of an index as read.
func (t *Txn) DependOn(index store.IndexID) {
	for id := range store.ShardID(t.db.Shards()) {
		t.noteRead(id, shard.Span{Index: index})
	}
}

func (t *Txn) noteRead(id store.ShardID, span shard.Span) {
	if t.isolation != Serializable {
		return
	}
	if t.reads == nil {
		t.reads = readSet{}
	}
	spans := t.reads[id]
	if slices.ContainsFunc(spans, func(s shard.Span) bool { return s.Index == span.Index && isWholeIndex(s) }) {
		return
	}
	span.Start, span.End = bytes.Clone(span.Start), bytes.Clone(span.End)
	if spans = append(spans, span); len(spans) > maxReadSpans {
		for i, s := range spans {
			spans[i] = shard.Span{Index: s.Index}
		}
		slices.SortFunc(spans, func(a, b shard.Span) int { return int(a.Index) - int(b.Index) })
		spans = slices.CompactFunc(spans, func(a, b shard.Span) bool { return a.Index == b.Index })
	}
	t.reads[id] = spans
}

func isWholeIndex(s shard.Span) bool { return len(s.Start) == 0 && len(s.End) == 0 }
