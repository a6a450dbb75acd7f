package node

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/store"
)

const (
	// spareFile holds the space that it takes to open the store and delete from it. Unlike the disk
	// monitor's ballast, it outlasts a restart, and nothing else gets to use it.
	// It is empty, or has a checksum and a list of parts whose removal is committed.
	spareFile  = "spare"
	spareBytes = 4 << 20
)

// takeSpare must first run before the replicas do. Catching up can fill the disk again within a second.
func (n *node) takeSpare() {
	file, err := disk.FS.Create(filepath.Join(n.Dir, spareFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		n.hasSpare = !disk.IsFull(errors.Join(file.Preallocate(0, spareBytes), file.Close())) // some file systems cannot preallocate
	}
}

// noteDrops writes into the space that the spare file has already.
func (n *node) noteDrops(parts []store.Part) error {
	list, err := json.Marshal(parts)
	if err != nil {
		return err
	}
	list = append(list, '\n') // the end of a longer note may follow
	file, err := disk.FS.OpenReadWrite(filepath.Join(n.Dir, spareFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(list)), list...), 0)
	return errors.Join(err, file.Sync(), file.Close())
}

// notedDrops returns what the process before this one has given to noteDrops, if that is whole.
func (n *node) notedDrops() (parts []store.Part) {
	note, err := os.ReadFile(filepath.Join(n.Dir, spareFile))
	if err != nil || len(note) < crc32.Size {
		return nil
	}
	list := bytes.SplitAfterN(note[crc32.Size:], []byte("\n"), 2)[0]
	if binary.BigEndian.Uint32(note) != crc32.ChecksumIEEE(list) || json.Unmarshal(list, &parts) != nil {
		return nil
	}
	return parts
}
