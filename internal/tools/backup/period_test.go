package backup

import (
	"slices"
	"strings"
	"testing"
)

func TestAMomentHasTheDefinitionsOfItsPeriodOrIsRefused(t *testing.T) {
	views := func(names string) (all []definition) {
		for _, name := range strings.Fields(names) {
			all = append(all, definition{Kind: "view", Name: name})
		}
		return all
	}
	then := map[int64]string{200: "a b c d", 300: "d a x c", 301: "never listed", 400: "a c y"}
	increment := &manifest{After: 100, Snapshot: 400, Recorded: true, Definitions: views("a b y")}
	next := increment.Definitions
	for _, p := range longestPeriods(100, 400, []int64{100, 200, 300, 301, 500}, 3) {
		p.Pieces, next = piecesOf(views(then[p.Through]), next), views(then[p.Through])
		increment.Periods = append(increment.Periods, p)
	}
	links := chain{{manifest: &manifest{Snapshot: 100, Definitions: views("a")}}, {manifest: increment}}
	for moment, want := range map[int64]string{100: "a", 101: then[200], 200: then[200], 201: then[300], 300: then[300], 302: then[400], 400: "a b y"} {
		if got, err := links.definitionsAt(moment); err != nil || !slices.Equal(got, views(want)) {
			t.Errorf("at %d: got %v and %v, want %s", moment, got, err, want)
		}
	}
	if _, err := links.definitionsAt(301); err == nil || !strings.Contains(err.Error(), "--at 300 for a moment before it, or --at 302 ") {
		t.Errorf("in the shortest period: got %v", err)
	}
}
