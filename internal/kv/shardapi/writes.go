package shardapi

import (
	"encoding/binary"
	"iter"
	"math"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
)

// Writes are one shard's writes, packed in order of index and key. A gateway packs them once,
// and they pass unchanged through messages, log entries and prepare records. A replica holds no
// pointer for a key, and looks at each only to store it. One write is:
//
//	flags index len(key) len(value) [Expect] [UniqueLen] key value
type Writes []byte

// The flags of a packed write, above its Op.
const (
	opMask              = 1<<2 - 1
	expectsFlag         = 1 << 2
	uniqueFlag          = 1 << 3
	refuseIfPendingFlag = 1 << 4
	replacesFlag        = 1 << 5
	_                   = 1 << 6 // set by format version 2, and ignored
	unchangedFlag       = 1 << 7
)

// writeOverhead is about what packing adds to a write's key and value.
const writeOverhead = 8

// Size returns about how many bytes w takes when it is packed.
func (w *Write) Size() int {
	size := len(w.Bytes) + len(w.Value) + writeOverhead
	if w.Expect > 0 || len(w.Value) >= 1<<14 { // or a wide value would be copied once more, for its length's last bytes
		size += binary.MaxVarintLen64
	}
	return size
}

// Pack returns writes that are in order, packed.
func Pack(writes ...Write) Writes {
	size := 0
	for i := range writes {
		size += writes[i].Size()
	}
	packed := make(Writes, 0, size)
	for i := range writes {
		packed = packed.Append(&writes[i])
	}
	return packed
}

// Append adds a write that follows all the others. Its shard is left out.
func (p Writes) Append(w *Write) Writes {
	p = append(p, byte(w.Op)|flagIf(w.Expect != 0, expectsFlag)|flagIf(w.UniqueLen != 0, uniqueFlag)|
		flagIf(w.RefuseIfPending, refuseIfPendingFlag)|flagIf(w.Replaces, replacesFlag)|flagIf(w.Unchanged, unchangedFlag))
	p = binary.AppendUvarint(p, uint64(w.Index))
	p = binary.AppendUvarint(p, uint64(len(w.Bytes)))
	p = binary.AppendUvarint(p, uint64(len(w.Value)))
	if w.Expect != 0 {
		p = binary.AppendUvarint(p, uint64(w.Expect-Absent))
	}
	if w.UniqueLen != 0 {
		p = binary.AppendUvarint(p, uint64(w.UniqueLen))
	}
	return append(append(p, w.Bytes...), w.Value...)
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// Cut unpacks the first write into w, and returns the rest. There must be one.
// It fails only on bytes that Wire would refuse.
func (p Writes) Cut(w *Write) (rest Writes, ok bool) {
	flags, h := p[0], header{rest: p[1:]}
	index, keyLen, valueLen := h.next(), h.next(), h.next()
	var expect base.Timestamp
	var uniqueLen uint64
	if flags&expectsFlag != 0 {
		expect = base.Timestamp(h.next()) + Absent
	}
	if flags&uniqueFlag != 0 {
		uniqueLen = h.next()
	}
	left := uint64(len(h.rest))
	if h.malformed || index > math.MaxUint32 || keyLen > left || valueLen > left-keyLen || uniqueLen > keyLen {
		return nil, false
	}
	end := keyLen + valueLen
	w.Index, w.Bytes, w.Value = base.IndexID(index), h.rest[:keyLen:keyLen], h.rest[keyLen:end:end]
	w.Op, w.Expect, w.UniqueLen = Op(flags&opMask), expect, int(uniqueLen)
	w.RefuseIfPending, w.Replaces = flags&refuseIfPendingFlag != 0, flags&replacesFlag != 0
	w.Unchanged = flags&unchangedFlag != 0
	return h.rest[end:], true
}

// A header yields the numbers at the start of a packed write.
type header struct {
	rest      []byte
	malformed bool
}

func (h *header) next() uint64 {
	if len(h.rest) > 0 && h.rest[0] < 0x80 {
		x := h.rest[0]
		h.rest = h.rest[1:]
		return uint64(x)
	}
	x, n := binary.Uvarint(h.rest)
	if n <= 0 {
		h.malformed = true
		return 0
	}
	h.rest = h.rest[n:]
	return x
}

// All yields each write, with those that follow it.
func (p Writes) All() iter.Seq2[Write, Writes] {
	return func(yield func(Write, Writes) bool) {
		var w Write
		for rest := p; len(rest) > 0; {
			rest, _ = rest.Cut(&w)
			if !yield(w, rest) {
				return
			}
		}
	}
}

// Count returns the number of writes.
func (p Writes) Count() (n int) {
	for range p.All() {
		n++
	}
	return n
}

// Contains reports whether any write matches.
func (p Writes) Contains(match func(Write) bool) bool {
	for w := range p.All() {
		if match(w) {
			return true
		}
	}
	return false
}

// Wire implements wire.Message.
func (p *Writes) Wire(c *wire.Codec) {
	c.Bytes((*[]byte)(p))
	if !c.Decoding() {
		return
	}
	var w Write
	for rest, ok := *p, true; len(rest) > 0; {
		rest, ok = rest.Cut(&w)
		if !ok {
			*p = nil
			c.Fail()
		}
	}
}
