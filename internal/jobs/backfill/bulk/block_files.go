package bulk

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/spool"
)

// A scan's blocks must outlast its session and the worker process, but should not pass through the node. So a session
// appends them to a block file, and tells the node only where they are. Such a file is never synced. Until
// WriteBack is called it stays in the page cache, and most are deleted before the kernel writes them.

// inlineBytes of a session's blocks go to the node instead, so that a small table needs no files.
const inlineBytes = 64 << 10

var errCorruptExtent = errors.New("a file of entries is corrupt")

// An Extent is a block in a block file.
type Extent struct {
	Path     string
	Offset   int64
	Length   int
	Checksum uint32
}

// Wire implements wire.Message.
func (e *Extent) Wire(c *wire.Codec) {
	c.String(&e.Path)
	wire.Int(c, &e.Offset)
	wire.Int(c, &e.Length)
	wire.Uint(c, &e.Checksum)
}

// A blockWriter writes a session's block file for one target.
type blockWriter struct {
	path    string   // empty if all blocks go to the node
	file    vfs.File // nil until it is needed
	size    int64
	inlined int // bytes
}

// put returns no extent for a block that must go to the node. On a full disk all do, since it may have memory for them.
func (w *blockWriter) put(block []byte) (_ *Extent, err error) {
	if w.path == "" || w.inlined == 0 || w.inlined < inlineBytes && !fault.On("spool.spill") {
		w.inlined += len(block)
		return nil, nil
	}
	if w.file == nil {
		w.file, err = disk.JobFS.Create(w.path, vfs.WriteCategoryUnspecified)
	}
	extent := &Extent{Offset: w.size, Length: len(block), Checksum: spool.Checksum(block)}
	if err == nil {
		_, err = w.file.WriteAt(block, w.size)
	}
	if disk.IsFull(err) {
		w.path = ""
		return nil, nil
	}
	w.size += int64(len(block))
	return extent, err
}

func (w *blockWriter) close() {
	if w.file != nil {
		_ = w.file.Close() // a write that was lost fails its checksum
	}
}

// ReadExtents shows each block to take, during which call it is valid. It has one file open at a time.
func ReadExtents(extents []Extent, take func(block []byte) error) (err error) {
	var file *os.File
	defer func() { file.Close() }()
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	block := buffer[:0]
	for _, e := range extents {
		if file == nil || file.Name() != e.Path {
			file.Close()
			if file, err = os.Open(e.Path); err != nil {
				return err
			}
		}
		block = slices.Grow(block[:0], e.Length)[:e.Length]
		if _, err := file.ReadAt(block, e.Offset); err != nil {
			return err
		} else if spool.Checksum(block) != e.Checksum {
			return errCorruptExtent
		}
		if err := take(block); err != nil {
			return err
		}
	}
	return nil
}

// eachBlock shows take the blocks of a command.
func eachBlock(c *command, take func(block []byte) error) error {
	for _, block := range c.Blocks {
		if err := take(block); err != nil {
			return err
		}
	}
	return ReadExtents(c.Extents, take)
}

func (s *servedSession) writeBack(part Extent) error {
	file, err := disk.FS.OpenReadWrite(part.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for done := 0; done < part.Length && err == nil; {
		step := min(disk.WritebackBytes, part.Length-done)
		done += step
		s.progress.Written += int64(step)
		if _, err = file.SyncTo(part.Offset + int64(done)); err == nil {
			err = s.yield()
		}
	}
	return err
}
