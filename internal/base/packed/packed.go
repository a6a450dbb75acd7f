// Package packed handles many short byte strings that lie end to end in one buffer, as the keys of
// a block do. Calling memmove or bytes.Compare for ten bytes costs more than the work, so its
// functions move and compare whole words instead, and the compiler inlines them.
//
// To that end they may read a slice beyond its length, and Append and Move may write beyond it, though never
// beyond the capacity. So no other goroutine may be changing those bytes.
package packed

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"ledgerline/internal/base/invariant"
)

// Strings is a list of byte strings. It must be Reset before its first use.
type Strings struct {
	Data    []byte
	Offsets []uint32 // where each string begins in Data, and then where the last ends
}

// Reset empties the list, and keeps its memory.
func (s *Strings) Reset() { s.Data, s.Offsets = s.Data[:0], append(s.Offsets[:0], 0) }

// Resize makes the list one of so many strings, and returns their ends for the caller to fill in.
func (s *Strings) Resize(count int) (ends []uint32) {
	s.Offsets = append(slices.Grow(s.Offsets[:0], count+1), 0)[:count+1]
	return s.Offsets[1:]
}

// Len returns the number of strings.
func (s *Strings) Len() int { return len(s.Offsets) - 1 }

// At returns a string, whose capacity reaches into those after it.
func (s *Strings) At(i int) []byte { return s.Data[s.Offsets[i]:s.Offsets[i+1]] }

// AppendTo appends the strings from first up to end, without copying their bytes.
func (s *Strings) AppendTo(dst [][]byte, first, end int) [][]byte {
	data, from, ends := s.Data, s.Offsets[first], s.Offsets[first+1:end+1]
	dst = slices.Grow(dst, len(ends))
	added := dst[len(dst):][:len(ends)]
	for i, to := range ends {
		added[i], from = data[from:to], to
	}
	return dst[:len(dst)+len(ends)]
}

// Add appends a copy of a string.
func (s *Strings) Add(item []byte) {
	s.Data = Append(s.Data, item)
	s.End()
}

// End closes the string that has been appended to Data.
func (s *Strings) End() { s.Offsets = append(s.Offsets, uint32(len(s.Data))) }

// Slack is how many bytes one instruction moves.
const Slack = 16

// Window returns the Slack bytes from s[at] on, which must lie within the capacity of s. Only a build
// with invariants checks that: the checks take more instructions than the work that follows them.
func Window(s []byte, at int) *[Slack]byte {
	if invariant.Enabled {
		return (*[Slack]byte)(s[at : at+Slack])
	}
	return (*[Slack]byte)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(s)), at))
}

// Append is append(dst, src...), but may overwrite dst's spare capacity.
func Append(dst, src []byte) []byte {
	end := len(dst)
	if len(src) > Slack || cap(src) < Slack || cap(dst)-end < Slack {
		return append(dst, src...)
	}
	*Window(dst, end) = *Window(src, 0)
	return dst[:end+len(src)]
}

// Move copies src[from:to] to dst[at:], and returns where it ends there. Both must have Slack bytes of
// capacity beyond that. Unlike Append it never makes a call, so a loop around it keeps its variables in registers.
func Move(dst []byte, at int, src []byte, from, to int) int {
	for ; from < to; at, from = at+Slack, from+Slack {
		*Window(dst, at) = *Window(src, from)
	}
	return at + to - from
}

// Copy is Move for all of a string that may have no spare capacity.
func Copy(dst []byte, at int, src []byte) int {
	if len(src) <= Slack && cap(src) >= Slack {
		*Window(dst, at) = *Window(src, 0)
	} else {
		copy(dst[at:cap(dst)], src)
	}
	return at + len(src)
}

// Words returns the first length bytes of a window as two little-endian words, padded with zeros.
func Words(window *[Slack]byte, length int) (first, second uint64) {
	mask := &wordMasks[length]
	return binary.LittleEndian.Uint64(window[:]) & mask[0], binary.LittleEndian.Uint64(window[8:]) & mask[1]
}

var wordMasks = func() (masks [Slack + 1][2]uint64) {
	for length := range masks {
		masks[length] = [2]uint64{1<<(8*length) - 1, 1<<(8*max(0, length-8)) - 1}
	}
	return masks
}()

// Word returns the first eight bytes of s, padded with zeros. Words that differ order as their strings do.
func Word(s []byte) (word uint64) {
	if cap(s) >= 8 {
		return binary.BigEndian.Uint64(s[:8]) &^ (^uint64(0) >> (8 * uint(len(s))))
	}
	for i, b := range s {
		word |= uint64(b) << (56 - 8*uint(i))
	}
	return word
}
