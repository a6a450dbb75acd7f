package raftlog

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
)

const (
	// An entry of minBorrowedBytes is written from where it is. Copying it would
	// double its memory, and hold the lock that every group's appends need.
	minBorrowedBytes = 64 << 10

	// StrideBytes is how much of a frame is written between syncs. So a large
	// frame shows progress, and other files' syncs never wait for all of it.
	StrideBytes = 4 << 20
)

// A frame, while it is being made, is its own bytes with borrowed ones set in.
type frame struct {
	own      []byte
	borrowed []insertion
	extra    int // the bytes of those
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

// pieces yields the frame, none of it longer than a stride, from an offset of its own bytes on.
func (f *frame) pieces(from int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		cut := func(data []byte) bool {
			for piece := range slices.Chunk(data, StrideBytes) {
				if !yield(piece) {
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

// seal fills in the header of a frame that starts at the given position.
func (f *frame) seal(at Position) {
	var sum uint32
	for piece := range f.pieces(frameHeaderLen) {
		sum = crc32.Update(sum, castagnoli, piece)
	}
	binary.LittleEndian.PutUint64(f.own, uint64(at))
	binary.LittleEndian.PutUint64(f.own[8:], uint64(f.len()-frameHeaderLen))
	binary.LittleEndian.PutUint32(f.own[16:], sum)
	binary.LittleEndian.PutUint32(f.own[20:], checksum(f.own[:20]))
}
