package shard

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/kv/shardapi"
)

// Keys here are two bytes long, so none is a prefix of another.
func contains(s shardapi.Span, key []byte) bool {
	if s.Prefix {
		return bytes.HasPrefix(key, s.Start)
	}
	return bytes.Compare(s.Start, key) <= 0 && (len(s.End) == 0 || bytes.Compare(key, s.End) < 0)
}

func TestOverlapAndLimitAgreeWithEnumeration(t *testing.T) {
	alphabet := []byte{0, 1, 0xff}
	bound := rapid.SliceOfN(rapid.SampledFrom(alphabet), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		span := shardapi.Span{Prefix: rapid.Bool().Draw(t, "prefix"), Start: bound.Draw(t, "start"), End: bound.Draw(t, "end")}
		var list prefixList
		want := false
		for _, a := range alphabet {
			for _, b := range alphabet {
				key := []byte{a, b}
				if got := contains(shardapi.Span{Start: span.Start, End: span.Limit()}, key); got != contains(span, key) {
					t.Fatalf("limit %x is wrong about %x", span.Limit(), key)
				}
				if rapid.Bool().Draw(t, "listed") {
					list.add(0, len(list.bytes), len(key))
					list.bytes, want = append(list.bytes, key...), want || contains(span, key)
				}
			}
		}
		if got := list.overlaps(span); got != want {
			t.Fatalf("overlaps = %v", got)
		}
		other := prefixList{bytes: span.Start}
		other.add(0, 0, len(span.Start))
		if span.Prefix && (list.intersects(other) != want || other.intersects(list) != want) {
			t.Fatalf("intersects is not %v", want)
		}
		span.Index = 1
		if list.overlaps(span) {
			t.Fatal("spans of different indexes overlap")
		}
	})
}
