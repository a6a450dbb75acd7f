package shard

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// sstFiles are temporary SSTs that are about to be ingested together.
type sstFiles struct {
	host  *Host
	paths []string
	open  *sstable.Writer // the last file, until it is finished
	size  int             // of the keys and values in that file
}

// newPath returns an unused name for one more file.
func (f *sstFiles) newPath() string {
	path := filepath.Join(f.host.scratchDir, fmt.Sprintf("%d.sst", f.host.scratchFiles.Add(1)))
	f.paths = append(f.paths, path)
	return path
}

// set appends a key to the open file. If none is open, it starts one.
func (f *sstFiles) set(key, value []byte) (err error) {
	if f.open == nil {
		if f.open, err = f.host.store.NewTableWriter(f.newPath()); err != nil {
			return err
		}
	}
	f.size += len(key) + len(value)
	return f.open.Set(key, value)
}

// finishFile closes the open file, if there is one.
func (f *sstFiles) finishFile() (err error) {
	if f.open != nil {
		err, f.open, f.size = f.open.Close(), nil, 0
	}
	return err
}

// discard removes the files that Pebble has not consumed.
func (f *sstFiles) discard() {
	_ = f.finishFile() // the file is about to be removed
	for _, path := range f.paths {
		os.Remove(path)
	}
	f.paths = nil
}
