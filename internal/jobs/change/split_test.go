package change

import (
	"testing"

	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement"
)

// Splits begin and end in any order, and the job plans again after each.
func TestAJobEndsWithItsNumberOfShardsAndEvenRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := hashspace.Even(rapid.IntRange(1, 9).Draw(t, "founded"))
		j := splitState{SplitTo: rapid.IntRange(layout.Founded(), 70).Draw(t, "to")}
		nextID := base.ShardID(layout.Founded())
		var underWay []placement.Split
		for wanted := j.splitsWanted(nil, layout); len(wanted)+len(underWay) > 0; wanted = j.splitsWanted(underWay, layout) {
			if len(wanted) > 0 && (len(underWay) == 0 || rapid.Bool().Draw(t, "begin")) {
				s := rapid.SampledFrom(wanted).Draw(t, "split")
				s.FirstChild, nextID = nextID, nextID+base.ShardID(len(s.Cuts)+1)
				underWay = append(underWay, placement.Split{Split: s})
			} else {
				layout, underWay = layout.With(underWay[0].Split), underWay[1:]
			}
		}
		if got := len(layout.Live()); got != j.SplitTo {
			t.Fatalf("there are %d shards", got)
		}
		for _, id := range layout.Live() {
			if share := layout.Range(id).Share() * float64(j.SplitTo); share < 0.5 || share >= 2 || j.SplitTo%layout.Founded() == 0 && (share < 0.999 || share > 1.001) {
				t.Fatalf("shard %d has %.2f times the mean", id, share)
			}
		}
	})
}
