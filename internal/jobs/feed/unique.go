package feed

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shard"
	"ledgerline/internal/table/codec"
)

// A uniqueKey is a unique index that a subscriber may have.
type uniqueKey struct {
	*codec.Index
	// Its drop has committed after droppedAfter, and taken effect by droppedBy.
	droppedAfter, droppedBy base.Timestamp
}

func (k uniqueKey) since() base.Timestamp {
	if !k.Published {
		return math.MaxInt64
	}
	return k.ReadableAt
}

func olderFirst(a, b uniqueKey) int {
	return cmp.Or(cmp.Compare(a.since(), b.since()), cmp.Compare(a.ID, b.ID))
}

// A standing says how sure it is that a transaction has kept to a key.
type standing int

const (
	held    standing = iota
	leaving          // the transaction may be the one that has dropped it
	younger          // a subscriber that is behind may have it already
)

func (k uniqueKey) standingAt(at base.Timestamp) standing {
	switch {
	case k.since() > at:
		return younger
	case !k.State.Reads() || at > k.droppedAfter:
		return leaving
	}
	return held
}

// findKeys fills p.keys with the unique indexes that p.tables have, and those that they have lost since the period began.
func (p *period) findKeys() {
	p.keys = map[base.IndexID][]uniqueKey{}
	lost := map[base.IndexID]bool{}
	for _, r := range slices.Backward(p.past.LostKeys) { // a record may be of a try that has failed
		primary := r.Object.Primary().ID
		t, isPublished := p.tables[primary]
		if !isPublished {
			continue
		}
		for _, index := range p.compile(r.Object).Secondary {
			if defined := t.Table.Table.Index(index.ID); !lost[index.ID] && (defined == nil || !defined.State.Reads()) {
				lost[index.ID] = true
				p.keys[primary] = append(p.keys[primary], uniqueKey{index, cmp.Or(r.ReservedAt, r.At), r.At})
			}
		}
	}
	for primary := range p.tables {
		p.addKeys(primary, lost)
		if len(lost) > 0 {
			p.keys[primary] = p.withoutRebuilds(p.keys[primary])
		}
	}
}

// addKeys adds the unique indexes that one of p.tables has, but for some.
func (p *period) addKeys(table base.IndexID, but map[base.IndexID]bool) {
	for _, index := range p.tables[table].Secondary {
		if index.Unique && !index.Hidden && !but[index.ID] {
			p.keys[table] = append(p.keys[table], uniqueKey{index, math.MaxInt64, math.MaxInt64})
		}
	}
}

// withoutRebuilds leaves out each key that is like an older one which outlasts the period. So an update costs no more for an index that has often been rebuilt since.
func (p *period) withoutRebuilds(keys []uniqueKey) (kept []uniqueKey) {
	slices.SortFunc(keys, olderFirst)
	lasting := map[string]bool{}
	for _, key := range keys {
		if rule := key.UniqueRule(); !lasting[rule] {
			kept, lasting[rule] = append(kept, key), key.State.Reads() && key.droppedAfter >= p.through
		}
	}
	return kept
}

type uniqueValue struct {
	key  int // its place among its table's
	hash uint64
}

// uniqueValues returns the values that an update gives up, and those that it takes.
func (p *period) uniqueValues(c *shard.Change) (freed, taken []uniqueValue) {
	for i, key := range p.keys[c.Index] {
		if c.Time > key.droppedBy || key.Deferrable && !p.canDisplace(c) { // a deferrable one takes any order
			continue
		}
		deriver := key.BorrowDeriver()
		valueOf := func(row []byte) []uniqueValue {
			entry, indexed, err := deriver.Derive(p.env, c.Key, row)
			if err != nil || !indexed || entry.UniqueLen == 0 { // after an error, the index is younger than the row
				return nil
			}
			return []uniqueValue{{i, xxhash.Sum64(entry.Key[:entry.UniqueLen]) + uint64(key.ID)}}
		}
		if !deriver.SameInputs(c.Before, c.After) {
			if before, after := valueOf(c.Before), valueOf(c.After); !slices.Equal(before, after) {
				freed, taken = append(freed, before...), append(taken, after...)
			}
		}
		deriver.Return()
	}
	return freed, taken
}
