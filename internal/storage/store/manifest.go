package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record of Pebble's manifest starts with checksum(4) length(2) kind(1).
const (
	manifestHeaderLen = 7
	wholeRecord       = 1 // the kind of one that is not split
)

// checkManifest fails if a bad record of the manifest has a good one after it.
// Pebble takes any bad record for a torn last one. It would open an older
// store, and delete every file that was added since.
func checkManifest(files vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, files)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !found.Exists {
		return nil
	} else if err != nil {
		return err
	}
	file, err := files.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	end := validPrefix(data)
	for at := end + 1; at+manifestHeaderLen < len(data); at++ {
		if data[at+manifestHeaderLen-1] == wholeRecord && validPrefix(data[at:]) > 0 {
			return fmt.Errorf("%s is corrupt at byte %d", found.ManifestFilename, end)
		}
	}
	return nil
}

// validPrefix returns the length of the good records that data starts with.
func validPrefix(data []byte) (end int) {
	for records := record.NewReader(bytes.NewReader(data), 0); ; end = int(records.Offset()) {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return end
		}
	}
}
