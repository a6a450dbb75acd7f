package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bytesPerInode is what each of a file system's last inodes counts for.
const bytesPerInode = 1 << 20

// inodeFS counts a file system as short of space once it can make few more files, however many bytes it has.
type inodeFS struct{ vfs.FS }

func (fs inodeFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	var stat syscall.Statfs_t
	// One that makes its inodes as it needs them reports none.
	if err == nil && syscall.Statfs(path, &stat) == nil && stat.Files > 0 && stat.Ffree < maxReserve/bytesPerInode {
		usage.AvailBytes = min(usage.AvailBytes, uint64(stat.Ffree)*bytesPerInode)
	}
	return usage, err
}
