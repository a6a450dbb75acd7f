package shard

import (
	"bytes"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
)

// A lookup is one key on its way through get.
type lookup struct {
	store.Version
	ticket ticket
	cached bool
	newest bool
}

// get returns the state of keys as stored, at the given time. The caller has
// waited for the claims that matter to it. Of a long list it may return only
// the first so many.
func (l *leader) get(keys []Span, at clock.Timestamp, found []lookup) ([]lookup, error) {
	budget, misses, size := l.host.cacheShare(), 0, 0
	needed := l.inherited
	for _, key := range keys {
		version, t := l.cache.get(key, at, budget)
		if found = append(found, lookup{Version: version, ticket: t, cached: version.Live}); !version.Live {
			misses++
			needed = max(needed, t.written)
		}
		if size += len(version.Value); size > maxReplyBytes {
			break
		}
	}
	cacheHits.Add(float64(len(found) - misses))
	if misses > 0 {
		cacheMisses.Add(float64(misses))
		if err := l.unlocked(func() (err error) { found, err = l.getStored(keys, at, needed, found); return err }); err != nil {
			return nil, err
		}
		for i := range found {
			if found[i].newest {
				l.cache.put(keys[i], found[i].Version, found[i].ticket, budget)
			}
		}
	}
	return found, l.state.checkReadable(at, keys)
}

// getStored fills in the lookups that the cache could not, as far as they fit.
func (m *machine) getStored(keys []Span, at clock.Timestamp, needed store.Position, found []lookup) ([]lookup, error) {
	reader, err := m.host.store.NewReaderUpTo(m.id, needed)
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
		if f.newest = f.Time <= at; err == nil && !f.newest {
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

// newest returns the newest stored version of one key.
func (l *leader) newest(key Span) (store.Version, error) {
	var one [1]lookup
	found, err := l.get([]Span{key}, store.Newest, one[:0])
	if err != nil {
		return store.Version{}, err
	}
	return found[0].Version, nil
}
