package store

import (
	"bufio"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableWriteBytes is how much of an SST file goes to the kernel at a time.
const tableWriteBytes = 64 << 10

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableWriteBytes) }}

// A bufferedFile turns the writes of an SST file, which Pebble makes a block at a time, into large and aligned ones.
// Linux sizes the pieces of its page cache by the writes that fill them, and a scan reads large pieces for
// a third of the cost. See journal 4790.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer // keeps its first error; nil once the file is closed
}

// buffered takes over an empty file, which may then only be appended to, synced and closed.
func buffered(file vfs.File) vfs.File {
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedFile{file, buffer}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error { return f.flushAnd(f.File.Sync) }

func (f *bufferedFile) SyncData() error { return f.flushAnd(f.File.SyncData) }

func (f *bufferedFile) flushAnd(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}

// SyncTo leaves the buffer as it is, so it never reports that all of the file is durable.
func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *bufferedFile) Close() (err error) {
	if f.buffer != nil {
		err = f.buffer.Flush()
		f.buffer.Reset(nil)
		tableBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return errors.Join(err, f.File.Close())
}
