package expr

import (
	"encoding/binary"
	"math/bits"
)

// Applications make the keys of advisory locks with these, and some store the values. So they are PostgreSQL's.
var hashFunctions = []builtin{
	{"hashtext(text) int4 v6", total1(func(text string) int64 { return int64(int32(lookup3(text, 0))) })},
	{"hashtextextended(text, int8) int8 v6", total2(lookup3)},
}

// lookup3 is Bob Jenkins's hash, as PostgreSQL computes it on a little-endian machine.
func lookup3(text string, seed int64) int64 {
	start := 0x9e3779b9 + uint32(len(text)) + 3923095
	a, b, c := start, start, start
	mix := func() {
		for _, shift := range [...]int{4, 6, 8, 16, 19, 4} {
			a, b, c = b, c+b, (a-c)^bits.RotateLeft32(c, shift)
		}
	}
	if seed != 0 {
		a, b = a+uint32(seed>>32), b+uint32(seed)
		mix()
	}
	for word := binary.LittleEndian.Uint32; ; text = text[12:] {
		var block [12]byte
		isLast := copy(block[:], text) < len(block)
		a, b = a+word(block[:]), b+word(block[4:])
		if isLast {
			c += word(block[8:]) << 8
			break
		}
		c += word(block[8:])
		mix()
	}
	for _, shift := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		a, b, c = b, (c^b)-bits.RotateLeft32(b, shift), a
	}
	return int64(a)<<32 | int64(b)
}
