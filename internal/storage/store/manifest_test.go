package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/disk"
)

func TestATornManifestIsToldFromACorruptOne(t *testing.T) {
	dir := t.TempDir()
	s := must(OpenOn(disk.FS, dir, 1<<20))
	path := must(pebble.Peek(dir, disk.FS)).ManifestFilename
	var beforeLast int
	for shard := range base.ShardID(2) {
		beforeLast = len(must(os.ReadFile(path)))
		if s.Set(RecordKey(shard, 'A', nil), nil, pebble.NoSync) != nil || s.Flush() != nil {
			t.Fatal("cannot write")
		}
	}
	sound := must(os.ReadFile(path))
	s.Close()
	accepts := func(data []byte) bool {
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return secureManifest(disk.FS, dir) == nil
	}
	for at := range sound {
		if !accepts(sound[:at]) {
			t.Errorf("a manifest that is torn at byte %d is refused", at)
		}
		flipped := slices.Clone(sound)
		flipped[at] ^= 0x10
		if at < beforeLast && accepts(flipped) {
			t.Errorf("a flipped bit in byte %d is not noticed", at)
		}
	}
}

// storeOfTwoFlushes returns a closed store, in which each of two flushes has made a file.
func storeOfTwoFlushes(t *testing.T) (dir string, tables []string) {
	dir = t.TempDir()
	s := must(OpenOn(disk.FS, dir, 1<<20))
	defer s.Close()
	for shard := range base.ShardID(2) {
		if s.Set(RecordKey(shard, 'A', nil), nil, pebble.NoSync) != nil || s.Flush() != nil {
			t.Fatal("cannot write")
		}
	}
	return dir, must(filepath.Glob(filepath.Join(dir, "*.sst")))
}

func TestAStoreWhoseManifestIsNotNamedKeepsItsFiles(t *testing.T) {
	dir, tables := storeOfTwoFlushes(t)
	if err := os.Remove(must(filepath.Glob(filepath.Join(dir, "marker.manifest.*")))[0]); err != nil {
		t.Fatal(err)
	}
	if s, err := OpenOn(disk.FS, dir, 1<<20); err == nil {
		s.Close()
		t.Error("the store was opened")
	}
	if left := must(filepath.Glob(filepath.Join(dir, "*.sst"))); !slices.Equal(left, tables) {
		t.Errorf("of %v, %v are left", tables, left)
	}
}

func TestAStoreIsCheckedOnlyIfOpeningItWouldDeleteFiles(t *testing.T) {
	dir, tables := storeOfTwoFlushes(t)
	hasLastFlush := func(s pebble.Reader, _ []string) error {
		_, closer, err := s.Get(RecordKey(1, 'A', nil))
		if err != nil {
			return err
		}
		return errors.Join(errors.New("a sound store was checked"), closer.Close())
	}
	if err := CheckBeforeDeleting(disk.FS, dir, hasLastFlush); err != nil {
		t.Fatal(err)
	}
	path := must(pebble.Peek(dir, disk.FS)).ManifestFilename
	if err := os.Truncate(path, must(os.Stat(path)).Size()-1); err != nil {
		t.Fatal(err)
	}
	if err := CheckBeforeDeleting(disk.FS, dir, hasLastFlush); !errors.Is(err, pebble.ErrNotFound) {
		t.Errorf("got %v, want the check's error", err)
	}
	if left := must(filepath.Glob(filepath.Join(dir, "*.sst"))); !slices.Equal(left, tables) {
		t.Errorf("of %v, %v are left", tables, left)
	}
}
