package store

import (
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/disk"
)

// strictFS makes a table that cannot be read, time after time, count as corrupt. Pebble reports
// only bad checksums as such, and not a bad sector or a file that was cut short.
type strictFS struct{ vfs.FS }

func (fs strictFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".sst") {
		file = strictFile{file}
	}
	return file, err
}

type strictFile struct{ vfs.File }

func (f strictFile) ReadAt(data []byte, at int64) (int, error) {
	n, err := f.File.ReadAt(data, at)
	if disk.MayPass(err) {
		err = disk.Confirm(func() (err error) { n, err = f.File.ReadAt(data, at); return err })
	}
	if n < len(data) && disk.MayPass(err) {
		err = fmt.Errorf("%w: read at %d: %w", pebble.ErrCorruption, at, err)
	} else if n < len(data) { // it must not pass for io.EOF
		err = fmt.Errorf("%w: read at %d: %v", pebble.ErrCorruption, at, err)
	}
	return n, err
}
