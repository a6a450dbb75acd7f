package spool

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/storage/disk"
)

func put(t *testing.T, s *Spool, data []byte) Block {
	t.Helper()
	block, err := s.Put(data)
	if err != nil {
		t.Fatal(err)
	}
	return block
}

func TestSpoolsShareOneBudget(t *testing.T) {
	dir := t.TempDir()
	space := NewSpace(dir, 100)
	first, second := space.New(), space.New()
	defer second.Close()
	data := bytes.Repeat([]byte("x"), 60)

	if put(t, first, data).onDisk {
		t.Error("a block within the budget went to disk")
	}
	spilled := put(t, second, data)
	if !spilled.onDisk {
		t.Error("a block over the budget stayed in memory")
	}
	if got, err := second.Get(spilled, new([]byte)); err != nil || !bytes.Equal(got, data) {
		t.Errorf("Get = %q, %v", got, err)
	}
	if names, _ := os.ReadDir(dir); len(names) > 0 {
		t.Errorf("a crash would leave %v behind", names)
	}
	first.Close()
	if put(t, second, data).onDisk {
		t.Error("closing a spool did not return its memory")
	}
}

func TestCorruptBlockIsRefused(t *testing.T) {
	s := NewSpace(t.TempDir(), 0).New()
	defer s.Close()
	block := put(t, s, []byte("precious"))
	if _, err := s.spilled.file.WriteAt([]byte("X"), 3); err != nil {
		t.Fatal(err)
	}
	if got, err := s.Get(block, new([]byte)); err == nil {
		t.Errorf("Get returned %q", got)
	}
}

// A smallDisk holds nothing but the files of one space.
type smallDisk struct {
	vfs.FS
	space *Space
}

const smallDiskBytes = 64 << 20

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: smallDiskBytes, AvailBytes: uint64(smallDiskBytes - d.space.onDisk.Load())}, nil
}

func TestStatementsTogetherTakeHalfOfTheSpareDisk(t *testing.T) {
	space := NewSpace(t.TempDir(), 0)
	space.fs = smallDisk{space.fs, space}
	empty, _ := space.fs.GetDiskUsage("")
	half, block := int64(disk.Spare(empty)/2), make([]byte, 64<<10)
	for range 2 { // closing the spools makes room again
		spools := []*Spool{space.New(), space.Limited(smallDiskBytes).New()}
		var err error
		for i := 0; err == nil && i < smallDiskBytes/len(block); i++ {
			_, err = spools[i%2].Put(block)
		}
		if held := space.onDisk.Load(); !pgerr.Is(err, pgerr.DiskFull) || held < half-checkBytes || held > half+checkBytes {
			t.Errorf("the spools stopped at %d bytes, not near %d, with the error %v", held, half, err)
		}
		spools[0].Close()
		spools[1].Close()
	}
}
