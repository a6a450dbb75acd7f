package disk

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A crowdedFS has no descriptor before some time.
type crowdedFS struct {
	vfs.FS
	until time.Time
}

func (fs *crowdedFS) open(file vfs.File, err error) (vfs.File, error) {
	if time.Now().Before(fs.until) {
		return nil, syscall.EMFILE
	}
	return file, err
}

func (fs *crowdedFS) OpenDir(name string) (vfs.File, error) { return fs.open(fs.FS.OpenDir(name)) }

func (fs *crowdedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return fs.open(fs.FS.OpenReadWrite(name, category))
}

func TestAWriteThatMustNotFailWaitsForADescriptor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowded := &crowdedFS{FS: vfs.NewMem()}
		fs := Retrying(crowded)
		for lack, want := range map[time.Duration]error{5 * time.Second: nil, time.Hour: syscall.EMFILE} {
			crowded.until = time.Now().Add(lack)
			_, opening := fs.OpenReadWrite("segment", vfs.WriteCategoryUnspecified)
			crowded.until = time.Now().Add(lack)
			if syncing := SyncDir(fs, ""); !errors.Is(opening, want) || !errors.Is(syncing, want) {
				t.Errorf("without a descriptor for %v: %v and %v", lack, opening, syncing)
			}
		}
	})
}
