package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
)

const (
	// An entry of minBorrowedBytes or more is written from the caller's buffer. Copying it would double
	// its memory, and hold the lock that every group's appends need.
	minBorrowedBytes = 64 << 10

	// BytesPerSync is how much of a frame is written between syncs. So a large
	// frame shows progress, and other files' syncs never wait for all of it.
	BytesPerSync = 4 << 20
)

// A frame is built from a buffer of its own, and from references to large entries (borrowed bytes) that
// are inserted into it as it is written.
type frame struct {
	own      []byte
	borrowed []insertion
	extra    int // the total size of the borrowed data
}

// An insertion comes before the given offset of a frame's own bytes.
type insertion struct {
	offset int
	data   []byte
}

func (f *frame) len() int { return len(f.own) + f.extra }

// add appends data, which must never change.
func (f *frame) add(data []byte) {
	if len(data) < minBorrowedBytes {
		f.own = append(f.own, data...)
		return
	}
	f.borrowed, f.extra = append(f.borrowed, insertion{len(f.own), data}), f.extra+len(data)
}

// chunks yields the frame in slices of at most BytesPerSync, starting at an offset in its own bytes.
func (f *frame) chunks(from int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		cut := func(data []byte) bool {
			for chunk := range slices.Chunk(data, BytesPerSync) {
				if !yield(chunk) {
					return false
				}
			}
			return true
		}
		for _, in := range f.borrowed {
			if !cut(f.own[from:in.offset]) || !cut(in.data) {
				return
			}
			from = in.offset
		}
		cut(f.own[from:])
	}
}

// writeHeader fills in the header of a frame that starts at the given position.
func (f *frame) writeHeader(at Position) {
	var sum uint32
	for chunk := range f.chunks(frameHeaderLen) {
		sum = crc32.Update(sum, castagnoli, chunk)
	}
	binary.LittleEndian.PutUint64(f.own, uint64(at))
	binary.LittleEndian.PutUint64(f.own[8:], uint64(f.len()-frameHeaderLen))
	binary.LittleEndian.PutUint32(f.own[16:], sum)
	binary.LittleEndian.PutUint32(f.own[20:], checksum(f.own[:20]))
}
