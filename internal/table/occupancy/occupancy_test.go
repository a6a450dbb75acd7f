package occupancy

import (
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/table/codec"
)

func TestASetKeepsAllThatWasAddedAndStaysSmall(t *testing.T) {
	bucket := rapid.OneOf(rapid.Int64Range(-2000, 2000), rapid.SampledFrom([]int64{int64(codec.MinBucket) - 1, int64(codec.MinBucket), int64(codec.MaxBucket), int64(codec.MaxBucket) + 1}))
	run := rapid.Custom(func(t *rapid.T) Run {
		b := codec.Bucket(bucket.Draw(t, "bucket"))
		return Run{b, b}.Widen(codec.Bucket(rapid.IntRange(0, 3).Draw(t, "margin")))
	})
	rapid.Check(t, func(t *rapid.T) {
		var set Set
		var added []Run
		for _, runs := range rapid.SliceOf(rapid.SliceOfN(run, 0, 3*maxRuns)).Draw(t, "batches") {
			before := set
			set, added = set.With(runs...), append(added, runs...)
			if len(set) > maxRuns || !set.Covers(added...) || !set.Covers(before...) {
				t.Fatalf("%v with %v is %v", before, runs, set)
			}
		}
		gaps := set.Gaps()
		for _, gap := range gaps {
			if len(set.Within(gap)) > 0 || set.Covers(Run{gap.First, gap.First}) {
				t.Fatalf("%v has the gap %v", set, gap)
			}
		}
		if set.Len()+gaps.Len() != codec.MaxBucket-codec.MinBucket+3 {
			t.Fatalf("%v has the gaps %v", set, gaps)
		}
	})
}
