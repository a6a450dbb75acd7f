package shard

import (
	"testing"

	"pgregory.net/rapid"
)

// Keys are two bytes, of which the first is a unique index's value.
func drawClaim(t *rapid.T) *claim {
	var writes []Write
	for key := range byte(9) {
		if rapid.IntRange(0, 3).Draw(t, "written") == 0 {
			w := Write{Key: Key{Bytes: []byte{key / 3, key % 3}}, Op: rapid.SampledFrom([]Op{Put, Delete, Check}).Draw(t, "op")}
			switch rapid.IntRange(0, 2).Draw(t, "guard") {
			case 1:
				w.Expect = Absent
			case 2:
				w.UniqueLen = 1
			}
			writes = append(writes, w)
		}
	}
	return newClaim(&Attempt{Writes: Pack(writes...)})
}

func TestHashBitsHideNoConflict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, other := drawClaim(t), drawClaim(t)
		if got, want := c.disturbs(other), c.changes.intersects(other.guards); got != want {
			t.Fatalf("disturbs is %t, but by the keys it is %t", got, want)
		}
	})
}
