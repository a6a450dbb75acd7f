package store

import (
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
)

// Newest is the time to read at for the newest version of everything.
const Newest base.Timestamp = math.MaxInt64

// A Version is the state of an index key at the time asked for. Its slices
// are valid until the Reader that it came from is next used.
type Version struct {
	Key, Value []byte
	Time       base.Timestamp // of the put or deletion; 0 if there was none yet
	Live       bool
}

// A Reader sees a shard as it was stored when the Reader was made. It serves
// one Get or one Cursor at a time.
type Reader struct {
	iter            *pebble.Iterator
	store           *Store
	charged         int64 // see AwaitReader
	turnBegan       time.Time
	shard           base.ShardID
	bounded         bool   // by the span of an earlier Scan
	cursor          Cursor // of that Scan
	lo, hi, scratch []byte
	inline          [3][48]byte
}

// NewReader returns a Reader, which the caller must close.
func (s *Store) NewReader(shard base.ShardID) (*Reader, error) {
	iter, err := s.NewIter(nil)
	if err != nil {
		return nil, err
	}
	r := &Reader{iter: iter, store: s, shard: shard}
	r.lo, r.hi, r.scratch = r.inline[0][:0], r.inline[1][:0], r.inline[2][:0]
	return r, nil
}

// Close releases the Reader.
func (r *Reader) Close() error {
	r.endScan()
	if r.charged > 0 {
		defer r.store.wideBlocks.readers.Release(r.charged)
	}
	return r.iter.Close()
}

// Get returns the state of one key at the given time.
func (r *Reader) Get(index base.IndexID, key []byte, at base.Timestamp) (Version, error) {
	if !r.seek(index, key, at) {
		return Version{Key: key}, r.iter.Error()
	}
	return r.version()
}

// Older returns the version that came before the one that Get or Older has just found.
func (r *Reader) Older() (Version, error) {
	if !r.iter.Next() {
		return Version{}, r.iter.Error()
	}
	return r.version()
}

// Record returns the value under a RecordKey.
func (r *Reader) Record(key []byte) (value []byte, found bool, err error) {
	r.unbound()
	if !r.iter.SeekPrefixGE(key) {
		return nil, false, r.iter.Error()
	}
	value, err = r.iter.ValueAndErr()
	return value, err == nil, err
}

func (r *Reader) unbound() {
	if r.bounded {
		r.endScan()
		r.iter.SetBounds(nil, nil)
		r.bounded = false
	}
}

// seek moves to the version of key that is visible at the given time, and confines the iterator to that key.
func (r *Reader) seek(index base.IndexID, key []byte, at base.Timestamp) bool {
	r.unbound()
	r.scratch = VersionKey(r.scratch[:0], r.shard, index, key, at)
	return r.iter.SeekPrefixGE(r.scratch)
}

// version returns the version under the iterator.
func (r *Reader) version() (v Version, err error) {
	stored := r.iter.Key()
	v = Version{Key: keyOf(stored), Time: timeOf(stored), Live: isLive(stored)}
	if v.Live || indexOf(stored) >= TranscriptIndex {
		v.Value, err = r.iter.ValueAndErr()
		r.store.NoteValue(v.Value)
	}
	return v, err
}
