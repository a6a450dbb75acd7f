package store

import (
	"os"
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
		return checkManifest(disk.FS, dir) == nil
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
