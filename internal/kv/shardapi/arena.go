package shardapi

import "bytes"

// An Arena first has room for one usual row, and grows by up to maxArenaBytes at a time.
const usualRowBytes, maxArenaBytes = 192, 32 << 10

// An Arena keeps copies of many small values in few allocations.
type Arena []byte

// Copy returns a copy that stays valid.
func (a *Arena) Copy(value []byte) []byte {
	if len(value) == 0 {
		return bytes.Clone(value)
	}
	if len(value) > cap(*a)-len(*a) {
		*a = make([]byte, 0, max(len(value), min(4*cap(*a), maxArenaBytes)))
	}
	*a = append(*a, value...)
	return (*a)[len(*a)-len(value) : len(*a) : len(*a)]
}
