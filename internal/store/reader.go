package store

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/clock"
)

// Newest is the time to read at for the newest version of everything.
const Newest clock.Timestamp = math.MaxInt64

// A Version is the state of an index key at the time asked for. Its slices
// are valid until the Reader that it came from is next used.
type Version struct {
	Key, Value []byte
	Time       clock.Timestamp // of the put or deletion; 0 if there was none yet
	Live       bool
}

// A Reader sees a shard as it was stored when the Reader was made. It serves
// one Get or one Cursor at a time.
type Reader struct {
	iter    *pebble.Iterator
	shard   ShardID
	bounded bool // by the span of an earlier Scan
	scratch []byte
	inline  [96]byte

	files   *fileSet // set if it reads files alone
	edition uint64
	visible Position // it sees what those files hold of the batches up to here
}

// NewReader returns a Reader, which the caller must close.
func (s *Store) NewReader(shard ShardID) (*Reader, error) { return s.newReader(shard, nil) }

func (s *Store) newReader(shard ShardID, options *pebble.IterOptions) (*Reader, error) {
	iter, err := s.NewIter(options)
	if err != nil {
		return nil, err
	}
	r := &Reader{iter: iter, shard: shard}
	r.scratch = r.inline[:0]
	return r, nil
}

// Close releases the Reader.
func (r *Reader) Close() error {
	if r.files != nil && r.iter.Error() == nil && r.files.keep(r) {
		return nil
	}
	return r.iter.Close()
}

// Get returns the state of one key at the given time.
func (r *Reader) Get(index IndexID, key []byte, at clock.Timestamp) (Version, error) {
	if !r.seek(index, key, at) {
		return Version{Key: key}, r.iter.Error()
	}
	return r.version()
}

// maxPointDeletions is how many of a key's versions are deleted one by one. A
// hot row whose history was pinned for hours has millions, and the rest of
// those go by one range deletion.
const maxPointDeletions = 4096

// Collect adds to batch the deletion of those versions of a key that no read
// at or above horizon can see. The batch must be committed whole: a tombstone
// that went before the versions under it would bring them back to life.
func (r *Reader) Collect(batch *pebble.Batch, index IndexID, key []byte, horizon clock.Timestamp) error {
	found := r.seek(index, key, horizon)
	if found && isLive(r.iter.Key()) {
		found = r.iter.Next()
	}
	for n := 0; found; n++ {
		if n == maxPointDeletions {
			return batch.DeleteRange(r.iter.Key(), append(appendBare(nil, r.shard, index, key), endOfKey), nil)
		}
		if err := batch.Delete(r.iter.Key(), nil); err != nil {
			return err
		}
		found = r.iter.Next()
	}
	return r.iter.Error()
}

// seek moves to the version of key that is in force at the given time, and
// confines the iterator to that key.
func (r *Reader) seek(index IndexID, key []byte, at clock.Timestamp) bool {
	if r.bounded {
		r.iter.SetBounds(nil, nil)
		r.bounded = false
	}
	r.scratch = VersionKey(r.scratch[:0], r.shard, index, key, at)
	return r.iter.SeekPrefixGE(r.scratch)
}

// version returns the version under the iterator.
func (r *Reader) version() (v Version, err error) {
	stored := r.iter.Key()
	v = Version{Key: keyOf(stored), Time: timeOf(stored), Live: isLive(stored)}
	if v.Live {
		v.Value, err = r.iter.ValueAndErr()
	}
	return v, err
}
