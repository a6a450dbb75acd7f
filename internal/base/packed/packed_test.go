package packed

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// drawSlice gives a slice with other bytes in its spare capacity.
func drawSlice(t *rapid.T) []byte {
	all := slices.Clip(rapid.SliceOfN(rapid.Byte(), 48, 48).Draw(t, "bytes")[:rapid.IntRange(0, 48).Draw(t, "capacity")])
	return all[:rapid.IntRange(0, len(all)).Draw(t, "length")]
}

func TestSpareCapacityChangesNoResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dst, src := drawSlice(t), drawSlice(t)
		if got, want := Word(src), binary.BigEndian.Uint64(slices.Concat(src, make([]byte, 8))); got != want {
			t.Fatalf("the word of %x is %x", src, got)
		}
		if cap(src) >= len(src)+Slack && cap(dst) >= len(dst)+len(src)+Slack {
			if want, end := slices.Concat(dst, src), Move(dst, len(dst), src, 0, len(src)); !bytes.Equal(dst[:end], want) {
				t.Fatalf("moved %x, want %x", dst[:end], want)
			}
		}
		if want, got := slices.Concat(dst, src), Append(dst, src); !bytes.Equal(got, want) {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}
