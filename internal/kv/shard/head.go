package shard

import (
	"bytes"
	"context"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/invariant"
	"ledgerline/internal/kv/shard/rowcache"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A scan of all the keys with some prefix begins with that prefix's head, from the row cache. It goes
// on in the store only if it needs more. Equality on an index's leading columns makes such a scan.
// So, nearly, does IS NOT NULL on the next column, as for min and max. That leaves out the keys that go on with 0 or 0xff.

const (
	// spareEntries lets a head outlast a few deletions.
	spareEntries = 2
	// maxHeadSteps bounds how many deleted keys one request adds to a head, to about a millisecond.
	maxHeadSteps = 4096
)

// headPrefix returns the prefix whose head a scan can begin with, if there is one.
func headPrefix(scan *shardapi.Scan) (prefix []byte, ok bool) {
	last := len(scan.Start) - 1
	if scan.Search != nil || len(scan.Keys) > 0 || len(scan.Start) > rowcache.MaxPrefixBytes {
		return nil, false
	}
	if last >= 0 && len(scan.End) == last+1 && scan.Start[last] == 1 && scan.End[last] == 0xff {
		return scan.Start[:last], bytes.Equal(scan.End[:last], scan.Start[:last])
	}
	for last >= 0 && scan.Start[last] == 0xff {
		last--
	}
	return scan.Start, len(scan.End) == last+1 && (last < 0 || scan.End[last] == scan.Start[last]+1 && bytes.Equal(scan.End[:last], scan.Start[:last]))
}

// mayBeCached reports whether readCachedPage could answer a scan. What the cache has is seldom worth trimming.
func mayBeCached(scan *shardapi.Scan) bool {
	_, hasHead := headPrefix(scan)
	return (len(scan.Pushdown) == 0 || scan.OnlyTrims) && (hasHead || len(scan.Keys) > 0)
}

// headEntries returns how many entries of its head a scan has use for.
func headEntries(scan *shardapi.Scan) int {
	return limitTo(scan.MaxEntries, rowcache.MaxHeadEntries-spareEntries)
}

// cachedHead returns the head of an admitted scan, and its index's cache. That is nil if the scan can have no head.
// The head is valid only until the cache is next used, or the mutex is released.
func (l *leader) cachedHead(at base.Timestamp, scan *shardapi.Scan) (rowcache.Head, *rowcache.Index) {
	prefix, ok := headPrefix(scan)
	if !ok {
		return rowcache.Head{}, nil
	}
	cache := l.cached(scan.Index)
	head := cache.Head(prefix, scan.Reverse)
	if head.Newest > at {
		return rowcache.Head{}, nil
	}
	if invariant.Enabled && (head.Complete() || len(head.Rest) > 0) {
		span, entries := spanOfPrefix(scan.Index, prefix), slices.Collect(head.All)
		bound := &span.End
		if scan.Reverse {
			bound = &span.Start
			slices.Reverse(entries)
		}
		if !head.Complete() {
			*bound = head.Rest
		}
		l.assertStored(span, at, head.Newest, entries)
	}
	return head, cache
}

// readCachedPage answers an admitted scan if that takes neither the store nor a pushdown. It puts the page in space, as far as that goes.
func (l *leader) readCachedPage(at base.Timestamp, scan *shardapi.Scan, answer *shardapi.Answer[shardapi.Page], space *readSpace) bool {
	if !mayBeCached(scan) {
		return false
	}
	page, done := pageWriter{answer: answer, scan: scan, reducer: everything{}, arena: space.bytes}, false
	answer.Found.Entries = space.entries
	if versions := l.cachedKeys(at, scan); versions != nil {
		done, _ = versions.begin(&page) // only a pushdown fails
	} else if head, _ := l.cachedHead(at, scan); head.Complete() || head.Len() >= limitTo(scan.MaxEntries, maxKeysPerPage) {
		done, _ = page.takeHead(&head)
	}
	needsTrimming := scan.OnlyTrims && page.size >= limitTo(scan.MaxBytes, maxReplyBytes)
	if !done || needsTrimming || l.checkReadable(l.state, at, []shardapi.Span{scan.Span()}) != nil {
		*answer = shardapi.Answer[shardapi.Page]{}
		return false
	}
	entries := answer.Found.Entries
	answer.Found.Entries, *space = slices.Clip(entries), readSpace{entries[len(entries):], page.arena}
	return true
}

// headUnlocking returns a copy of an admitted scan's head, which may cover nothing. It continues one that is too short.
func (l *leader) headUnlocking(ctx context.Context, at base.Timestamp, scan *shardapi.Scan) (rowcache.Head, error) {
	cached, cache := l.cachedHead(at, scan)
	if cache == nil {
		return rowcache.Head{}, nil
	}
	head := cached.Clone()
	if head.Lacks(headEntries(scan)) {
		headMisses.Inc()
		head.Wanted = max(head.Wanted, headEntries(scan)+spareEntries)
		ticket := l.cache.Ticket()
		prefix, _ := headPrefix(scan)
		if err := l.runUnlocking(func() error { return l.continueHead(ctx, spanOfPrefix(scan.Index, prefix), &head) }); err != nil {
			return rowcache.Head{}, err
		}
		cache.FillHead(prefix, &head, ticket)
		if head.Newest > at {
			return rowcache.Head{}, nil
		}
	} else {
		headHits.Inc()
	}
	return head, l.checkReadable(l.state, at, []shardapi.Span{scan.Span()})
}

func (m *machine) continueHead(ctx context.Context, span shardapi.Span, head *rowcache.Head) error {
	reader, err := m.host.store.AwaitReader(ctx, m.id, store.BlocksPerScan)
	if err != nil {
		return err
	}
	defer reader.Close()
	start, end := restOf(span, head)
	cursor := reader.Scan(span.Index, start, end, store.Newest, head.Reverse)
	for range maxHeadSteps {
		if !cursor.Step() {
			head.End()
			break
		} else if !head.Add(cursor.Version) {
			break
		}
	}
	return cursor.Err()
}

func spanOfPrefix(index base.IndexID, prefix []byte) shardapi.Span {
	return shardapi.Span{Index: index, Start: prefix, End: shardapi.PrefixSpan(index, prefix).Limit()}
}

// restOf returns the bounds of what an incomplete head leaves of a span.
func restOf(span shardapi.Span, head *rowcache.Head) (start, end []byte) {
	start, end = span.Start, span.Limit()
	switch {
	case len(head.Rest) == 0:
	case head.Reverse && (end == nil || bytes.Compare(head.Rest, end) < 0):
		end = bytes.Clone(head.Rest)
	case !head.Reverse && bytes.Compare(head.Rest, start) > 0:
		start = bytes.Clone(head.Rest)
	}
	return start, end
}

// takeHead begins a page.
func (p *pageWriter) takeHead(head *rowcache.Head) (done bool, err error) {
	p.answer.Seen = head.Newest
	p.start, p.end = restOf(p.scan.Span(), head)
	return p.takeCached(head.All, head.Complete() || p.end != nil && bytes.Compare(p.start, p.end) >= 0)
}
