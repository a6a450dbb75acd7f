package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/disk"
)

// Writes on both sides of a large index must not drag it into a compaction,
// while small indexes go on sharing files.
func TestLargeIndexKeepsItsFiles(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := OpenOn(disk.FS, t.TempDir(), 64<<20)
	must(err)
	defer s.Close()
	const large, indexes = 5, 10

	path := filepath.Join(t.TempDir(), "large.sst")
	file, err := s.NewTableWriter(path)
	must(err)
	value := make([]byte, 1<<10)
	for i := range uint32(largeBytes / len(value)) {
		rand.Read(value)
		must(file.Set(VersionKey(nil, 0, large, binary.BigEndian.AppendUint32(nil, i), 1), value))
	}
	must(file.Close())
	must(s.Ingest(t.Context(), []string{path}))

	for index := range base.IndexID(indexes) {
		if index != large {
			must(s.Set(VersionKey(nil, 0, index, []byte("key"), 1), nil, pebble.NoSync))
		}
	}
	must(s.Flush())
	levels, err := s.SSTables()
	must(err)
	files := slices.Concat(levels...)
	if len(files) != 3 {
		t.Errorf("%d files, want the large index's and one on each side", len(files))
	}
	lo, hi := IndexSpan(0, large)
	for _, f := range files {
		if bytes.Compare(f.Smallest.UserKey, lo) < 0 && bytes.Compare(f.Largest.UserKey, hi) > 0 {
			t.Errorf("file %s encloses the large index", f.FileNum)
		}
	}
}
