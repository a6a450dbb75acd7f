package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/storage/spool"
	"ledgerline/internal/storage/sst"
)

const (
	// maxUnflushedBytes is about the most of the memtable that one segment carries.
	maxUnflushedBytes = 1 << 20
	// copyStride is how many versions of it are passed between two yields.
	copyStride = 128
)

// errMustFlush says that the memtable cannot be read apart from the files just now.
var errMustFlush = errors.New("the memtable must be flushed first")

// A memtableView sees the versions in a range that are not in files yet. It spares an SSTScan a
// flush, which would write a file for every shard of the node and bring a compaction forward.
//
// Pebble has no iterator over the memtable alone, but it skips every file that a block property
// filter rejects. Such an iterator does not show the memtable's deletions, which come from MVCC
// garbage collection. Missing one brings back a version that a newer one hides anyway, unless that
// newer one is a tombstone that was collected too. So the view adds those tombstones.
type memtableView struct {
	store      *Store
	iter       *pebble.Iterator
	tombstones [][]byte // in order
	complete   bool     // the store has remembered them all
}

// rejectFiles is a block property filter that no file with sst.ObsoleteKeyProperty passes.
type rejectFiles struct{}

func (rejectFiles) Name() string                                        { return sst.ObsoleteKeyProperty }
func (rejectFiles) Intersects([]byte) (bool, error)                     { return false, nil }
func (rejectFiles) SyntheticSuffixIntersects(_, _ []byte) (bool, error) { return false, nil }

// viewMemtable returns a view of a range within one shard. The caller must close it.
func (s *Store) viewMemtable(from, to []byte) (_ *memtableView, err error) {
	v := &memtableView{store: s}
	v.iter, err = s.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to, PointKeyFilters: []pebble.BlockPropertyFilter{rejectFiles{}}})
	if err != nil {
		return nil, err
	}
	v.tombstones, v.complete = s.collected.within(from, to)
	return v, nil
}

// hasUnflushed reports whether the memtable has a version, or the deletion of one, in a range within one shard.
func (s *Store) hasUnflushed(from, to []byte) bool {
	v, err := s.viewMemtable(from, to)
	if err != nil {
		return false
	}
	defer v.close()
	return v.iter.First() || v.iter.Stats().InternalStats.PointCount > 0
}

// isExact reports whether the view can be used, given the tables in its range. Format version 2 wrote
// backfilled files without the property, and the view would show their versions even after a newer
// file has deleted them. A compaction writes no such file.
func (v *memtableView) isExact(tables []pebble.SSTableInfo) bool {
	if fault.On("store.flush-scans") {
		return false
	}
	return v.complete && !slices.ContainsFunc(tables, func(t pebble.SSTableInfo) bool { return !v.store.hasObsoleteKeyProperty(t) })
}

// hasObsoleteKeyProperty reads the file of a virtual table, for which Pebble lists no such
// properties. It reports false if it cannot.
func (s *Store) hasObsoleteKeyProperty(t pebble.SSTableInfo) bool {
	properties := t.Properties.UserProperties
	if t.Virtual {
		file, err := sst.Open(s.fs, s.fs.PathJoin(s.dir, fileOf(t)), fileOptions().MakeReaderOptions())
		if err != nil {
			return false
		}
		defer file.Close()
		properties = file.UserProperties
	}
	_, has := properties[sst.ObsoleteKeyProperty]
	return has
}

func (v *memtableView) close() error { return v.iter.Close() }

// copyInto gives a segment the versions that are visible in its period, as plain records: this runs in
// the node, and so does the least that it can. If there are too many, it makes the segment end earlier.
func (v *memtableView) copyInto(segment *Segment, yield func()) error {
	var records []byte
	var last []byte // the version that was copied last
	for passed, more := 1, v.iter.First(); more || len(v.tombstones) > 0; passed++ {
		if passed%copyStride == 0 {
			yield()
		}
		var key, value []byte
		fromMemtable := more && (len(v.tombstones) == 0 || comparer.Compare(v.iter.Key(), v.tombstones[0]) <= 0)
		if fromMemtable {
			key, value = v.iter.Key(), v.iter.Value()
		} else {
			key, v.tombstones = v.tombstones[0], v.tombstones[1:]
		}
		sameKey := last != nil && bytes.Equal(bareOf(key), bareOf(last))
		if !sameKey && len(records) >= maxUnflushedBytes {
			segment.To = slices.Clone(bareOf(key))
			break
		}
		hidden := sameKey && (timeOf(last) <= segment.Period.First || bytes.Equal(key, last))
		if !hidden && timeOf(key) <= segment.Period.Last {
			if cap(records)-len(records) < len(key)+len(value)+spool.ShortRecordBytes {
				records = slices.Grow(records, 2*len(records)) // append would make five times the garbage
			}
			records, last = spool.AppendRecord(records, key, value), append(last[:0], key...)
		}
		if fromMemtable {
			more = v.iter.Next()
		}
	}
	segment.Unflushed = records
	return v.iter.Error()
}
