package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/disk"
)

// A record of Pebble's manifest starts with checksum(4) length(2) kind(1).
const (
	manifestHeaderLen = 7
	wholeRecord       = 1 // the kind of one that is not split
)

// secureManifest fails if a bad record of the manifest has a good one after it.
// Pebble takes any bad record for a torn last one. It would open an older
// store, and delete every file that was added since.
//
// It also makes the last record durable, which is the only one that may not be. Pebble deletes the
// files that the record replaces, and the Raft log is cut behind it, long before there is a new manifest.
func secureManifest(files vfs.FS, dir string) error {
	found, err := pebble.Peek(dir, files)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if !found.Exists { // Pebble would make an empty store, and delete them all
		tables, err := tableFiles(files, dir)
		if err == nil && len(tables) > 0 {
			err = errors.New("it has table files, but nothing names their manifest")
		}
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
	last, end := validPrefix(data)
	for at := end + 1; at+manifestHeaderLen < len(data); at++ {
		if data[at+manifestHeaderLen-1] != wholeRecord {
			continue
		}
		if _, length := validPrefix(data[at:]); length > 0 {
			return fmt.Errorf("%s is corrupt at byte %d", found.ManifestFilename, end)
		}
	}
	return disk.Rewrite(files, found.ManifestFilename, data[last:end], int64(last))
}

// tableFiles returns the names of the table files in dir.
func tableFiles(files vfs.FS, dir string) ([]string, error) {
	names, err := files.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }), err
}

// CheckBeforeDeleting calls check with the store in dir, read-only, if opening it would delete table
// files. Those that the manifest does not name are normally the unfinished work of a crash. But if
// its last record is damaged or missing they hold data, and only the caller can tell that some is gone.
func CheckBeforeDeleting(files vfs.FS, dir string, check func(s pebble.Reader, unnamed []string) error) (err error) {
	tables, err := tableFiles(files, dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(tables) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	db, err := openReadOnly(files, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	named := map[string]bool{}
	for _, file := range slices.Concat(levels...) {
		named[file.BackingSSTNum.String()+".sst"] = true
	}
	unnamed := slices.DeleteFunc(tables, func(name string) bool { return named[name] })
	if len(unnamed) == 0 {
		return nil
	}
	return check(db, unnamed)
}

func openReadOnly(files vfs.FS, dir string) (*pebble.DB, error) {
	options := tunedOptions(minMemtableBytes)
	options.FS, options.Comparer, options.Logger, options.ReadOnly = strictFS{files}, comparer, logger{}, true
	options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}} // the read fails
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	return db, nil
}

// validPrefix returns where the last of the good records that data starts with begins and ends.
func validPrefix(data []byte) (last, end int) {
	for records := record.NewReader(bytes.NewReader(data), 0); ; last, end = end, int(records.Offset()) {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return last, end
		}
	}
}
