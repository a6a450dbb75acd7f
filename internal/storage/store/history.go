package store

import (
	"bytes"
	"cmp"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// A Position is a place among all the versions of a shard, which are in order of index, key and falling time.
// The zero Position is before the first.
type Position struct {
	Index base.IndexID
	Key   []byte
	Time  base.Timestamp
}

// Wire implements wire.Message.
func (p *Position) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	c.Bytes(&p.Key)
	wire.Int(c, &p.Time)
}

// BeginsKey reports whether a position that History has returned is before all the versions of its key.
func (p *Position) BeginsKey() bool { return p.Time == Newest }

// IsAfter reports whether the position is beyond all the versions of a key. A nil one is the shard's end.
func (p *Position) IsAfter(index base.IndexID, key []byte) bool {
	return p == nil || cmp.Or(cmp.Compare(p.Index, index), bytes.Compare(p.Key, key)) > 0
}

// History shows visit the versions of all the shard's indexes that a read between safePoint and until
// could see, from a position on. Which those are does not depend on how far garbage collection has come.
// It stops once it has passed about maxBytes, and returns where to go on, or nil at the end.
func (r *Reader) History(from Position, safePoint, until base.Timestamp, maxBytes int, visit func(base.IndexID, Version)) (*Position, error) {
	_, end := RecordSpan(r.shard, versionKind)
	r.endScan()
	r.iter.SetBounds(VersionKey(nil, r.shard, from.Index, from.Key, from.Time), end)
	r.bounded = true
	var last *Position // the version that has used up maxBytes
	for more := r.iter.First(); more; {
		index := indexOf(r.iter.Key())
		v, err := r.version()
		if err != nil {
			return nil, err
		}
		if last != nil {
			if last.Index == index && bytes.Equal(last.Key, v.Key) {
				return &Position{index, last.Key, v.Time}, nil
			}
			return &Position{index, bytes.Clone(v.Key), Newest}, nil
		}
		maxBytes -= len(v.Key) + len(v.Value) + VersionOverhead
		if maxBytes <= 0 {
			last = &Position{index, bytes.Clone(v.Key), v.Time}
		}
		if v.Time <= until && (v.Live || v.Time > safePoint) {
			visit(index, v)
		}
		if v.Time > safePoint {
			more = r.iter.Next()
		} else {
			more = r.iter.NextPrefix() // this version hides the rest
		}
	}
	return nil, r.iter.Error()
}
