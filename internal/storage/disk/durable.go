package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/fault"
)

// Rewrite makes bytes durable that were just read from a file at an offset, and the file's name too.
// Whoever goes on from the end of an earlier process's file must call it first, with the very bytes
// that it goes by.
//
// A sync alone would not do. After a failed one, Linux keeps the pages in its cache and marks them
// clean. They read back well, no later sync writes them, and they are gone once they are evicted.
func Rewrite(fs vfs.FS, path string, data []byte, at int64) error {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !fault.On("disk.trust-cache") {
		_, err = file.WriteAt(data, at)
	}
	return errors.Join(err, file.SyncData(), file.Close(), SyncDir(fs, fs.PathDir(path)))
}

// Replace gives a small file new contents, atomically and durably.
func Replace(fs vfs.FS, path string, data []byte) error {
	draft := path + ".new"
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(draft, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// SyncDir makes the names in a directory durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
