package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/virtual"
	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/storage/sst"
)

// windowBytes is how much of a file an SST scan reads with one system call.
const windowBytes = 64 << 10

var windows = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// A scannedFile is a segmentReader's position in one of Pebble's tables.
type scannedFile struct {
	sst.Scanner
	empty  bool          // nothing of it lies in the segment
	seqNum pebble.SeqNum // of all its entries, or 0 if each has its own

	reader *sstable.Reader
	env    sstable.ReadEnv
}

// open moves to the table's first entry in [from, to). Even if it fails, f must be closed, which
// closes the file.
func (f *scannedFile) open(file objstorage.Readable, table segmentTable, from, to []byte, buffers *sstable.BufferPool) (err error) {
	if f.reader, err = sstable.NewReader(context.Background(), file, fileOptions().MakeReaderOptions()); err != nil {
		return errors.Join(err, file.Close())
	}
	f.env.Block.BufferPool, f.seqNum = buffers, table.SeqNum
	bounds := sst.Bounds{Lower: from, Upper: to}
	if table.Virtual {
		f.env.Virtual = &virtual.VirtualReaderParams{Lower: table.Smallest, Upper: table.Largest}
		bounds.IncludesUpper, bounds.Lower, bounds.Upper = f.env.Virtual.ConstrainBounds(from, to, false, comparer.Compare)
	}
	f.empty = !f.Open(f.reader, bounds, buffers)
	return f.Err()
}

func memoryFile(data []byte) objstorage.Readable {
	file := new(objstorage.MemObj)
	_ = file.Write(data) // it cannot fail
	return file
}

// appendDeletions appends the ranges that the table deletes within [from, to).
func (f *scannedFile) appendDeletions(spans []sstable.Span, from, to []byte) ([]sstable.Span, error) {
	transforms := sstable.FragmentIterTransforms{SyntheticSeqNum: sstable.SyntheticSeqNum(f.seqNum)}
	iter, err := f.reader.NewRawRangeDelIter(context.Background(), transforms, f.env)
	if iter == nil {
		return spans, err
	}
	defer iter.Close()
	span, err := iter.SeekGE(from)
	for ; span != nil && comparer.Compare(span.Start, to) < 0; span, err = iter.Next() {
		spans = append(spans, span.Clone())
	}
	return spans, err
}

// written returns the sequence number of the current entry.
func (f *scannedFile) written() pebble.SeqNum { return cmp.Or(f.seqNum, f.Trailer().SeqNum()) }

// close drops the reader's error: nothing was written.
func (f *scannedFile) close() {
	f.Close()
	if f.reader != nil {
		_ = f.reader.Close()
	}
}

// compareFiles orders files by their entries, as Pebble does.
func compareFiles(a, b *scannedFile) int {
	if order := bytes.Compare(a.Prefix(), b.Prefix()); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(a.Suffix(), b.Suffix()), cmp.Compare(b.written(), a.written()))
}

// A windowedFile is an objstorage.Readable that reads many blocks at a time.
// It serves one goroutine.
type windowedFile struct {
	file   vfs.File
	size   int64
	buffer *[windowBytes]byte
	window []byte // the part of buffer that holds the file from start on
	start  int64
}

func openWindowed(fs vfs.FS, path string) (*windowedFile, error) {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &windowedFile{file: file, size: info.Size(), buffer: windows.Get().(*[windowBytes]byte)}, nil
}

func (f *windowedFile) ReadAt(_ context.Context, data []byte, at int64) error {
	end := at + int64(len(data))
	if len(data) > windowBytes || end > f.size {
		_, err := f.file.ReadAt(data, at)
		return err
	}
	if at < f.start || end > f.start+int64(len(f.window)) {
		f.start, f.window = at, f.buffer[:min(windowBytes, f.size-at)]
		if _, err := f.file.ReadAt(f.window, at); err != nil {
			f.window = nil
			return err
		}
	}
	copy(data, f.window[at-f.start:])
	return nil
}

func (f *windowedFile) Size() int64 { return f.size }

func (f *windowedFile) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(f))
}

func (f *windowedFile) Close() error {
	windows.Put(f.buffer)
	return f.file.Close()
}
