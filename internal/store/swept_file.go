package store

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/virtual"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// windowBytes is how much of a file a sweep reads with one system call.
const windowBytes = 64 << 10

var windows = sync.Pool{New: func() any { return new([windowBytes]byte) }}

// A sweptFile is a Sweep's position in one of Pebble's tables.
type sweptFile struct {
	key   pebble.InternalKey
	entry interface { // its type is internal to Pebble
		Value(buffer []byte) (value []byte, inBuffer bool, err error)
	}

	reader  *sstable.Reader
	options sstable.IterOptions
	iter    sstable.Iterator
}

// open moves to the table's first entry in [from, to). Even if it fails, the
// file must be closed.
func (f *sweptFile) open(s *Store, table pebble.SSTableInfo, from, to []byte, buffers *sstable.BufferPool) error {
	file, err := openWindowed(s.options.FS, s.options.FS.PathJoin(s.dir, table.BackingSSTNum.String()+".sst"))
	if err != nil {
		return err
	}
	if f.reader, err = sstable.NewReader(context.Background(), file, s.options.MakeReaderOptions()); err != nil {
		return errors.Join(err, file.Close())
	}
	f.options = sstable.IterOptions{
		Lower:          from,
		Upper:          to,
		Env:            sstable.ReadEnv{Block: block.ReadEnv{BufferPool: buffers}},
		ReaderProvider: sstable.MakeTrivialReaderProvider(f.reader),
		BlobContext:    sstable.AssertNoBlobHandles,
	}
	if table.Virtual { // an excise has left it only a part of its file
		f.options.Env.Virtual = &virtual.VirtualReaderParams{Lower: table.Smallest, Upper: table.Largest, FileNum: table.FileNum}
	}
	if table.SmallestSeqNum == table.LargestSeqNum { // an ingested file does not hold its own
		f.options.Transforms.SyntheticSeqNum = sstable.SyntheticSeqNum(table.SmallestSeqNum)
	}
	if f.iter, err = f.reader.NewPointIter(context.Background(), f.options); err != nil {
		return err
	}
	if entry := f.iter.SeekGE(from, 0); entry != nil {
		f.key, f.entry = entry.K, entry
	}
	return f.iter.Error()
}

// appendDeletions appends the ranges that the table deletes.
func (f *sweptFile) appendDeletions(spans []sstable.Span) ([]sstable.Span, error) {
	transforms := sstable.FragmentIterTransforms{SyntheticSeqNum: f.options.Transforms.SyntheticSeqNum}
	iter, err := f.reader.NewRawRangeDelIter(context.Background(), transforms, f.options.Env)
	if iter == nil {
		return spans, err
	}
	defer iter.Close()
	span, err := iter.SeekGE(f.options.Lower)
	for ; span != nil && comparer.Compare(span.Start, f.options.Upper) < 0; span, err = iter.Next() {
		spans = append(spans, span.Clone())
	}
	return spans, err
}

// advance moves to the next entry. If there is none, see the iterator's Error.
func (f *sweptFile) advance() bool {
	entry := f.iter.Next()
	if entry != nil {
		f.key, f.entry = entry.K, entry
	}
	return entry != nil
}

func (f *sweptFile) isEmpty() bool { return f.entry == nil }

// close drops errors: an iterator's has been reported, and nothing was written.
func (f *sweptFile) close() {
	if f.iter != nil {
		_ = f.iter.Close()
	}
	if f.reader != nil {
		_ = f.reader.Close()
	}
}

// compareFiles orders files by their entries, as Pebble does.
func compareFiles(a, b *sweptFile) int {
	if order := comparer.Compare(a.key.UserKey, b.key.UserKey); order != 0 {
		return order
	}
	return cmp.Compare(b.key.Trailer, a.key.Trailer)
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
