package shard

import (
	"iter"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/rowcache"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A scan that lists the keys which its span can have is answered from the row cache, if that knows them all. A short range
// of integers has a few on every shard, and to seek in the store costs as much as to look up dozens.

// cachedKeys returns the versions of an admitted scan's Keys, in its order, or nil. Their values are valid
// only until the mutex is released, or the cache is next changed.
func (l *leader) cachedKeys(at base.Timestamp, scan *shardapi.Scan) listedVersions {
	if len(scan.Keys) == 0 || l.checkReadable(l.state, at, []shardapi.Span{scan.Span()}) != nil {
		return nil
	}
	cache, versions := l.cached(scan.Index), make(listedVersions, len(scan.Keys))
	for i, key := range scan.Keys {
		rowcache.Prefetch(cache, scan.Keys, i, func(key []byte) []byte { return key })
		v, hit := l.getCached(cache, shardapi.Span{Index: scan.Index, Start: key}, at)
		if !hit {
			return nil
		}
		versions[i] = v
	}
	if scan.Reverse {
		slices.Reverse(versions)
	}
	return versions
}

// listedVersions are all that a scan would find.
type listedVersions []store.Version

// detach copies the values out of the cache.
func (versions listedVersions) detach() {
	size := 0
	for _, v := range versions {
		size += len(v.Value)
	}
	values := make(shardapi.Arena, 0, size)
	for i, v := range versions {
		versions[i].Value = values.Copy(v.Value)
	}
}

func (versions listedVersions) begin(p *pageWriter) (done bool, err error) {
	for _, v := range versions {
		p.answer.Seen = max(p.answer.Seen, v.Time)
	}
	return p.takeCached(slices.Values(versions), true)
}

// takeCached begins a page with those of some versions that lie in its span. complete says that the span has no others.
func (p *pageWriter) takeCached(versions iter.Seq[store.Version], complete bool) (done bool, err error) {
	emit, span := p.add, p.scan.Span()
	for v := range versions {
		if v.Time == 0 || !span.Contains(v.Key) {
			continue
		}
		if done, err := p.take(shardapi.Entry{Key: v.Key, Value: v.Value, Time: v.Time}, v.Live, emit); done || err != nil {
			return done, err
		}
	}
	if complete {
		return true, p.reducer.Finish(emit)
	}
	return false, nil
}
