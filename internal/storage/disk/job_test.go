package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A smallFS has a size, of which only its one file takes any.
type smallFS struct {
	vfs.FS
	total uint64
}

func (fs smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	info, err := fs.Stat("file")
	if err != nil {
		return vfs.DiskUsage{}, err
	}
	return vfs.DiskUsage{TotalBytes: fs.total, AvailBytes: fs.total - uint64(info.Size())}, nil
}

func TestAJobLeavesTheReserve(t *testing.T) {
	fs := smallFS{vfs.NewMem(), 16 << 20}
	file, err := jobFS{fs}.Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	written, block := 0, make([]byte, 10000)
	for ; err == nil && written < int(fs.total)-len(block); written += len(block) {
		_, err = file.Write(block)
	}
	usage, _ := fs.GetDiskUsage("")
	if !IsFull(err) || !hasSpaceAgain(usage) || written < 10<<20 {
		t.Errorf("it wrote %d bytes, left %d, and got %v", written, usage.AvailBytes, err)
	}
}
