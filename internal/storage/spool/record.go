package spool

import "encoding/binary"

// AppendRecord appends a key and a value to a block under construction.
func AppendRecord(block, key, value []byte) []byte {
	block = binary.AppendUvarint(block, uint64(len(key)))
	block = binary.AppendUvarint(block, uint64(len(value)))
	return append(append(block, key...), value...)
}

// CutRecord splits the first record off a block that AppendRecord made.
func CutRecord(block []byte) (key, value, rest []byte) {
	keyLength, valueLength, start := uint64(block[0]), uint64(block[1]), 2
	if keyLength|valueLength >= 0x80 {
		var n int
		keyLength, start = binary.Uvarint(block)
		valueLength, n = binary.Uvarint(block[start:])
		start += n
	}
	block = block[start:]
	end := keyLength + valueLength
	return block[:keyLength:keyLength], block[keyLength:end:end], block[end:]
}
