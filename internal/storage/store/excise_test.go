package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
)

// withDamagedIndex returns a store whose one file has a block for each of indexes 1 to 3, and the span of the second.
func withDamagedIndex(t *testing.T, bad base.IndexID, damaged func(error)) (*Store, pebble.KeyRange) {
	dir, path := t.TempDir(), filepath.Join(t.TempDir(), "table")
	value := func(index base.IndexID) []byte {
		v := make([]byte, 2*blockBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(v)
		return v
	}
	s := must(OpenOn(vfs.Default, dir, 64<<20))
	w := must(s.NewTableWriter(path))
	for index := base.IndexID(1); index <= 3; index++ {
		check(w.Set(VersionKey(nil, 0, index, []byte("k"), 1), value(index)))
	}
	check(w.Close())
	check(s.Ingest(t.Context(), []string{path}))
	check(s.Close())

	path = filepath.Join(dir, must(tableFiles(vfs.Default, dir))[0])
	data := must(os.ReadFile(path))
	data[bytes.Index(data, value(bad)[100:132])]++
	check(os.WriteFile(path, data, 0o600))
	s = must(Open(vfs.Default, dir, 64<<20, damaged))
	t.Cleanup(func() { check(s.Close()) })
	lo, hi := IndexSpan(0, 2)
	return s, pebble.KeyRange{Start: lo, End: hi}
}

func TestReplaceDoesNotDropADamagedNeighbor(t *testing.T) {
	for _, bad := range []base.IndexID{1, 3} {
		s, span := withDamagedIndex(t, bad, func(err error) {
			if errors.Is(err, ErrMustRestart) {
				t.Errorf("index %d: the damage was found too late", bad)
			}
		})
		if err := s.Replace(t.Context(), span, nil); !IsCorrupt(err) {
			t.Errorf("index %d: Replace returned %v", bad, err)
		}
		if empty, err := s.IsEmpty(IndexSpan(0, bad)); !IsCorrupt(err) {
			t.Errorf("index %d no longer counts as damaged: empty %t, error %v", bad, empty, err)
		}
	}
}

func TestDamageInTheMiddleOfACutAsksForARestart(t *testing.T) {
	for _, bad := range []base.IndexID{1, 3} {
		var told error
		s, span := withDamagedIndex(t, bad, func(err error) { told = err })
		_ = s.Excise(t.Context(), span)
		if !errors.Is(told, ErrMustRestart) {
			t.Errorf("index %d: the callback got %v", bad, told)
		}
	}
}
