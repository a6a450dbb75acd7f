package shard

import (
	"bytes"
	"context"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard/rowcache"
	"ledgerline/internal/storage/store"
)

// A lookup is the state of one key in a point read.
type lookup struct {
	store.Version
	ticket rowcache.Ticket
	cached bool
	newest bool // the version is the key's newest, and so may be cached
}

// getUnlocking appends to found the versions of keys as of a timestamp, from the row cache or
// else the store. The caller has waited for the intents that matter to it. If the values are
// large, it returns only the first of them.
func (l *leader) getUnlocking(ctx context.Context, keys []Span, at base.Timestamp, found []lookup) ([]lookup, error) {
	budget, misses, size := l.host.cacheShare(), 0, 0
	for _, key := range keys {
		version, t := l.cache.Get(key.Index, key.Start, at, budget)
		found = append(found, lookup{Version: version, ticket: t, cached: version.Live})
		if !version.Live {
			misses++
		}
		size += len(version.Value)
		if size > maxReplyBytes {
			break
		}
	}
	cacheHits.Add(float64(len(found) - misses))
	if misses > 0 {
		cacheMisses.Add(float64(misses))
		if err := l.runUnlocking(func() (err error) { found, err = l.getStored(ctx, keys, at, found); return err }); err != nil {
			return nil, err
		}
		for i := range found {
			if found[i].newest {
				l.cache.Fill(keys[i].Index, found[i].Version, found[i].ticket, budget)
			}
		}
	}
	return found, l.checkReadable(l.state, at, keys)
}

// getStored completes the lookups that missed the cache, as far as they fit in a reply.
func (m *machine) getStored(ctx context.Context, keys []Span, at base.Timestamp, found []lookup) ([]lookup, error) {
	reader, err := m.host.store.AwaitReader(ctx, m.id, store.BlocksPerGet)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	for i, size := 0, 0; i < len(found); i++ {
		if size > maxReplyBytes {
			return found[:i], nil
		}
		f := &found[i]
		if f.cached {
			continue
		}
		f.Version, err = reader.Get(keys[i].Index, keys[i].Start, store.Newest)
		f.newest = f.Time <= at
		if err == nil && !f.newest {
			f.Version, err = reader.Get(keys[i].Index, keys[i].Start, at)
		}
		if err != nil {
			return nil, err
		}
		f.Key, f.Value = keys[i].Start, bytes.Clone(f.Value)
		size += len(f.Value)
	}
	return found, nil
}

// newestUnlocking returns the newest stored version of one key.
func (l *leader) newestUnlocking(ctx context.Context, key Span) (store.Version, error) {
	var one [1]lookup
	found, err := l.getUnlocking(ctx, []Span{key}, store.Newest, one[:0])
	if err != nil {
		return store.Version{}, err
	}
	return found[0].Version, nil
}
