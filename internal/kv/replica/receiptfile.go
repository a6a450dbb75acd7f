package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/storage/disk"
)

// The file has one slot for each shard ID: an index, a term, and their checksum, padded so that no slot
// straddles two sectors. A slot whose checksum is wrong has no receipt.
const (
	receiptFileName = "RECEIPTS"
	slotLen         = 32
	slotDataLen     = 16

	// receiptSyncTimeout is how long one write of the file may hold commits up.
	receiptSyncTimeout = time.Second
)

// A receiptFile keeps receipts on disk, with group commit.
type receiptFile struct {
	fs   vfs.FS
	path string
	// unread is an error of the reading that may pass. The node must not go on, or it would overwrite the receipts.
	unread error
	due    chan struct{} // tells keepWriting that there is something to write
	failed bool          // the last write has failed, so the next takes all slots. Only the writer uses this.

	mu       sync.Mutex
	slots    []byte        // what the file should hold
	from, to int           // the part of that which no write has taken yet
	next     chan struct{} // is closed when that part has been written; nil if there is none
	writing  chan struct{} // likewise for the write under way
	began    time.Time     // of that write
}

// readReceiptFile returns a directory's file, and the receipts in it. One on a bad sector has none.
func readReceiptFile(fs vfs.FS, dir string) (*receiptFile, map[base.ShardID]entryID) {
	f := &receiptFile{fs: fs, path: fs.PathJoin(dir, receiptFileName), due: make(chan struct{}, 1)}
	err := f.read()
	if disk.MayPass(err) {
		err = disk.Confirm(f.read)
	}
	if disk.MayPass(err) && !disk.IsUnreadable(err) {
		f.unread = err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Error("this node's receipts cannot be read", "error", err)
	}
	stored := map[base.ShardID]entryID{}
	for shard := range base.ShardID(len(f.slots) / slotLen) {
		if entry := decodeSlot(f.slots[int(shard)*slotLen:]); entry != (entryID{}) {
			stored[shard] = entry
		}
	}
	return f, stored
}

func (f *receiptFile) read() error {
	file, err := f.fs.Open(f.path)
	if err != nil {
		return err
	}
	f.slots, err = io.ReadAll(file)
	return errors.Join(err, file.Close())
}

// rewrite makes what was read durable, since it may be only in the kernel's cache: see disk.Rewrite.
func (f *receiptFile) rewrite() {
	if len(f.slots) > 0 && f.unread == nil {
		f.noteWrite(disk.Rewrite(f.fs, f.path, f.slots, 0))
	}
}

// noteWrite takes the result of a write. One that finds no space is only logged, since its commits stand anyway.
func (f *receiptFile) noteWrite(err error) {
	if err != nil && !f.failed {
		slog.Warn("this node keeps its receipts only in memory for now", "error", err)
	}
	f.failed = err != nil
}

func decodeSlot(slot []byte) entryID {
	if binary.LittleEndian.Uint32(slot[slotDataLen:]) != crc32.ChecksumIEEE(slot[:slotDataLen]) {
		return entryID{}
	}
	return entryID{binary.LittleEndian.Uint64(slot), binary.LittleEndian.Uint64(slot[8:])}
}

// put begins to store a receipt, unless the file has a later one.
func (f *receiptFile) put(r Receipt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := int(r.shard) * slotLen
	f.slots = append(f.slots, make([]byte, max(at+slotLen-len(f.slots), 0))...)
	slot := f.slots[at : at+slotLen]
	if !decodeSlot(slot).before(r.entry) {
		return
	}
	binary.LittleEndian.PutUint64(slot, r.entry.index)
	binary.LittleEndian.PutUint64(slot[8:], r.entry.term)
	binary.LittleEndian.PutUint32(slot[slotDataLen:], crc32.ChecksumIEEE(slot[:slotDataLen]))
	if f.next == nil {
		f.next, f.from, f.to = make(chan struct{}), at, at
		signal(f.due)
	}
	f.from, f.to = min(f.from, at), max(f.to, at+slotLen)
}

// await returns once all that has been put is written, or the disk has proved too slow.
func (f *receiptFile) await(ctx context.Context) {
	f.mu.Lock()
	done, patience := f.next, receiptSyncTimeout
	if done == nil {
		done = f.writing
	}
	if f.writing != nil {
		patience -= time.Since(f.began)
	}
	f.mu.Unlock()
	if done == nil || patience <= 0 {
		return
	}
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	select {
	case <-done:
	case <-timeout.C:
	case <-ctx.Done():
	}
}

// keepWriting runs until ctx ends.
func (f *receiptFile) keepWriting(ctx context.Context) {
	var file vfs.File
	for {
		select {
		case <-f.due:
		case <-ctx.Done():
			if file != nil {
				_ = file.Close() // it is synced
			}
			return
		}
		data, at := f.beginWrite(f.failed)
		var err error
		if file == nil {
			file, err = f.open()
		}
		if err == nil {
			if _, err = file.WriteAt(data, int64(at)); err == nil {
				err = file.SyncData()
			}
		}
		f.noteWrite(err)
		f.endWrite()
	}
}

// beginWrite takes the slots that have changed, or all of them.
func (f *receiptFile) beginWrite(all bool) (data []byte, at int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if all {
		f.from, f.to = 0, len(f.slots)
	}
	f.writing, f.next, f.began = f.next, nil, time.Now()
	return slices.Clone(f.slots[f.from:f.to]), f.from
}

func (f *receiptFile) endWrite() {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.writing)
	f.writing = nil
}

// open makes the file if need be, and its name durable.
func (f *receiptFile) open() (vfs.File, error) {
	dir, err := f.fs.OpenDir(f.fs.PathDir(f.path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	file, err := f.fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := dir.Sync(); err != nil {
		return nil, errors.Join(fmt.Errorf("sync the directory of %s: %w", f.path, err), file.Close())
	}
	return file, nil
}
