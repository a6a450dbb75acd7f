package rowcache

import (
	"encoding/binary"
	"hash/maphash"

	"ledgerline/internal/base"
)

// An entry is the bytes of a page from the start of one cached item:
//
//	timestamp(8) index(2) size(2) value length(2) key length(1) flags(1) key… value… spare…
type entry []byte

const (
	headerLen = 16
	alignment = 8

	// maxKeyBytes lets the length of a key's successor fit in a byte.
	maxKeyBytes = 254
	// MaxValueBytes keeps a few large rows from evicting many small ones.
	MaxValueBytes = 2 << 10
)

// A kind says what an entry holds.
type kind uint8

const (
	rowKind kind = iota
	forwardKind
	reverseKind
	obsoleteKind // it is not in the table any more
)

// An entry's flags are its kind and these.
const (
	kindMask      = 3
	usedFlag      = 4  // it was read since it was last passed over for eviction
	liveFlag      = 8  // of a row
	elsewhereFlag = 16 // of a row: only its timestamp is here, since its value is too large
)

func (e entry) time() base.Timestamp { return base.Timestamp(binary.LittleEndian.Uint64(e)) }
func (e entry) size() int            { return int(binary.LittleEndian.Uint16(e[10:])) }
func (e entry) flags() *byte         { return &e[15] }
func (e entry) has(flag byte) bool   { return e[15]&flag != 0 }

func (e entry) name() name {
	return name{binary.LittleEndian.Uint16(e[8:]), kind(e[15] & kindMask), e[headerLen : headerLen+int(e[14])]}
}

func (e entry) value() []byte {
	start := headerLen + int(e[14])
	end := start + int(binary.LittleEndian.Uint16(e[12:]))
	return e[start:end:end]
}

func sizeFor(key, value []byte) int {
	return (headerLen + len(key) + len(value) + alignment - 1) &^ (alignment - 1)
}

func (e entry) write(size int, n name, flags byte, at base.Timestamp, value []byte) {
	binary.LittleEndian.PutUint64(e, uint64(at))
	binary.LittleEndian.PutUint16(e[8:], n.index)
	binary.LittleEndian.PutUint16(e[10:], uint16(size))
	binary.LittleEndian.PutUint16(e[12:], uint16(len(value)))
	e[14], e[15] = byte(len(n.key)), flags|byte(n.kind)
	copy(e[headerLen+copy(e[headerLen:], n.key):], value)
}

// A name identifies an entry.
type name struct {
	index uint16 // its place in Cache.numbered
	kind  kind
	key   []byte
}

var seed = maphash.MakeSeed()

// hash is never 0.
func (n name) hash() uint32 {
	const odd = 0x9e3779b1
	return (uint32(maphash.Bytes(seed, n.key)) + (uint32(n.index)<<2|uint32(n.kind))*odd) | bucketSlots
}
