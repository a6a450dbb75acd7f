package spool

import (
	"encoding/binary"

	"ledgerline/internal/base/packed"
)

// AppendRecord appends a key and a value to a block under construction, as packed.Append does.
func AppendRecord(block, key, value []byte) []byte {
	// Most entries of an index are short, and have no value.
	if len(value) == 0 && len(key) <= packed.Slack && cap(key) >= packed.Slack && cap(block)-len(block) >= ShortRecordBytes {
		AppendShortKey(&block, key, 0, len(key))
		return block
	}
	block = binary.AppendUvarint(block, uint64(len(key)))
	block = binary.AppendUvarint(block, uint64(len(value)))
	return packed.Append(packed.Append(block, key), value)
}

// AppendShortKey is AppendRecord for the key keys[from:to] of at most packed.Slack bytes, and no value. It is inlined.
// The keys must have packed.Slack bytes of spare capacity, and the block ShortRecordBytes.
func AppendShortKey(block *[]byte, keys []byte, from, to int) {
	at := len(*block)
	*block = (*block)[:at+2+to-from]
	binary.LittleEndian.PutUint16(packed.Window(*block, at)[:], uint16(to-from))
	*packed.Window(*block, at+2) = *packed.Window(keys, from)
}

// ShortRecordBytes is the most that AppendShortKey writes.
const ShortRecordBytes = 2 + packed.Slack

// CutRecord splits the first record off a block that AppendRecord made.
func CutRecord(block []byte) (key, value, rest []byte) {
	keyAt, valueAt, end := LocateShortRecord(block, 0)
	if end == 0 {
		keyAt, valueAt, end = LocateRecord(block, 0)
	}
	return block[keyAt:valueAt:valueAt], block[valueAt:end:end], block[end:]
}

// LocateRecord returns where the key and the value of the record at block[at] begin, and where it ends.
func LocateRecord(block []byte, at int) (key, value, end int) {
	keyLength, first := binary.Uvarint(block[at:])
	valueLength, second := binary.Uvarint(block[at+first:])
	key = at + first + second
	return key, key + int(keyLength), key + int(keyLength+valueLength)
}

// LocateShortRecord is LocateRecord, but is inlined. It returns zeros unless each length takes one byte.
func LocateShortRecord(block []byte, at int) (key, value, end int) {
	keyLength, valueLength := int(block[at]), int(block[at+1])
	if keyLength|valueLength >= 0x80 {
		return 0, 0, 0
	}
	return at + 2, at + 2 + keyLength, at + 2 + keyLength + valueLength
}
