package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/disk"
)

// A Part is one shard's part of an index.
type Part struct {
	Shard base.ShardID
	Index base.IndexID
}

// Parts returns the parts with which some file begins or ends, the largest first.
func (s *Store) Parts() ([]Part, error) { return partsOf(s.DB) }

// PartsIn is Parts for a store that is not open. It writes nothing.
func PartsIn(dir string) ([]Part, error) {
	db, err := openReadOnly(disk.FS, dir)
	if err != nil {
		return nil, err
	}
	parts, err := partsOf(db)
	return parts, errors.Join(err, db.Close())
}

func partsOf(db *pebble.DB) ([]Part, error) {
	levels, err := db.SSTables()
	sizes := partSizes(slices.Concat(levels...))
	return slices.SortedFunc(maps.Keys(sizes), func(a, b Part) int { return cmp.Compare(sizes[b], sizes[a]) }), err
}

// partSizes credits half of each file to the part at either end of it. That is exact once the
// files respect the boundaries, and near enough to compute the first ones.
func partSizes(files []pebble.SSTableInfo) map[Part]uint64 {
	sizes := make(map[Part]uint64)
	for _, file := range files {
		for _, end := range [][]byte{file.Smallest.UserKey, file.Largest.UserKey} {
			if len(end) > versionHeaderLen && end[recordHeaderLen-1] == versionKind {
				sizes[Part{base.ShardID(binary.BigEndian.Uint32(end)), base.IndexID(binary.BigEndian.Uint32(end[recordHeaderLen:]))}] += file.Size / 2
			}
		}
	}
	return sizes
}
