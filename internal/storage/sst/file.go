package sst

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// windowBytes is how much of a file is read with one system call.
const windowBytes = 128 << 10

var windows = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// A File is an SST whose data blocks are read in order, many at a time, and used where they lie.
// It serves one goroutine.
type File struct {
	*sstable.Reader
	source objstorage.Readable
	buffer *[windowBytes]byte
	window []byte // holds the file from start on
	start  uint64
}

// Open returns a File, which the caller must close.
func Open(fs vfs.FS, path string, options sstable.ReaderOptions) (*File, error) {
	file, err := fs.Open(path, vfs.SequentialReadsOption)
	if err != nil {
		return nil, err
	}
	source, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), source, options)
	if err != nil {
		return nil, errors.Join(err, source.Close())
	}
	return &File{Reader: reader, source: source}, nil
}

// Close closes the file.
func (f *File) Close() error {
	if f.buffer != nil {
		windows.Put(f.buffer)
	}
	return f.Reader.Close()
}

// Scrub fails unless every block passes its checksum. It calls yield before it reads more of the file.
func (f *File) Scrub(yield func() error) error {
	layout, err := f.Layout()
	if err != nil {
		return err
	}
	var handles []block.Handle
	for _, data := range layout.Data {
		handles = append(handles, data.Handle)
	}
	for _, filter := range layout.Filter {
		handles = append(handles, filter.Handle)
	}
	others := []block.Handle{layout.TopIndex, layout.RangeDel, layout.RangeKey, layout.ValueIndex, layout.BlobReferenceIndex, layout.Properties, layout.MetaIndex}
	for _, handle := range slices.Concat(handles, layout.Index, layout.ValueBlock, others) {
		if handle.Length == 0 {
			continue
		}
		if !f.inWindow(handle) {
			if err := yield(); err != nil {
				return err
			}
		}
		if _, _, err := f.storedBlock(handle); err != nil {
			return err
		}
	}
	return nil
}

// storedBlock returns a block that has passed its checksum. It is valid until the next call.
func (f *File) storedBlock(handle block.Handle) ([]byte, block.CompressionIndicator, error) {
	length := handle.Length + block.TrailerLen
	if !f.inWindow(handle) {
		if err := f.moveWindow(handle.Offset, length); err != nil {
			return nil, 0, err
		}
	}
	stored := f.window[handle.Offset-f.start:][:length]
	return stored[:handle.Length], block.CompressionIndicator(stored[handle.Length]), block.ValidateChecksum(f.BlockReader().ChecksumType(), stored, handle)
}

func (f *File) inWindow(handle block.Handle) bool {
	return handle.Offset >= f.start && handle.Offset+handle.Length+block.TrailerLen <= f.start+uint64(len(f.window))
}

func (f *File) moveWindow(start, atLeast uint64) error {
	size := uint64(f.source.Size())
	if start+atLeast > size {
		return io.ErrUnexpectedEOF
	}
	if f.buffer == nil {
		f.buffer = windows.Get().(*[windowBytes]byte)
	}
	f.start, f.window = start, f.buffer[:min(windowBytes, size-start)]
	if atLeast > windowBytes {
		f.window = make([]byte, atLeast)
	}
	err := f.source.ReadAt(context.Background(), f.window, int64(start))
	if err != nil {
		f.window = nil
	}
	return err
}
