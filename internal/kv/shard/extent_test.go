package shard

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

// drawSpan returns a span whose bounds share some bytes, and then have a few more.
func drawSpan(t *rapid.T, shared int) shardapi.Span {
	key := func() []byte {
		return append(bytes.Repeat([]byte{1}, shared), rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0xff}), 0, 3).Draw(t, "key")...)
	}
	s := shardapi.Span{Index: base.IndexID(rapid.IntRange(0, 1).Draw(t, "index")), Start: key(), End: key()}
	s.Prefix = s.Precedes(s) || rapid.Bool().Draw(t, "prefix")
	return s
}

func TestSpansThatOverlapHaveExtentsThatDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared := rapid.IntRange(0, 9).Draw(t, "shared bytes")
		var all extents
		var spans []shardapi.Span
		for range 3 * fewExtents {
			spans = append(spans, drawSpan(t, shared))
			all = all.with(spans[len(spans)-1])
			probe := drawSpan(t, shared)
			overlaps := slices.ContainsFunc(spans, func(s shardapi.Span) bool { return !s.Precedes(probe) && !probe.Precedes(s) })
			if overlaps && !all.overlap(&extents{}.with(probe)[0]) {
				t.Fatalf("the extents of %v miss %v", spans, probe)
			}
		}
	})
}

func TestExtentsHideNoIntent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set intentSet
		for range 8 {
			a := drawIntent(t).Attempt
			if rapid.Bool().Draw(t, "reads") {
				a.Reads = []shardapi.Span{drawSpan(t, 0)}
			}
			in := newIntent(a)
			if set.firstConflict(in) != set.first(in.mustWaitFor) {
				t.Fatal("a new intent would not wait for the oldest in its way")
			}
			set.add(in)
			if rapid.Bool().Draw(t, "one reads more") {
				set.addReads(set.list[rapid.IntRange(0, set.len()-1).Draw(t, "reader")], []shardapi.Span{drawSpan(t, 0)})
			}
			if rapid.Bool().Draw(t, "one ends") {
				set.remove(set.list[rapid.IntRange(0, set.len()-1).Draw(t, "which")])
			}
			span := drawSpan(t, 0)
			changes := func(in *intent) bool { return in.changes.overlaps(span) }
			if !slices.Equal(set.matchingIn(changes, span), set.matching(changes)) {
				t.Fatalf("a read of %v would not wait for just the intents that change it", span)
			}
		}
	})
}
