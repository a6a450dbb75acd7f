package backfill

import (
	"slices"
	"testing"
)

func TestAPollGetsOnePageOfDuplicates(t *testing.T) {
	half := &result{Duplicates: []DuplicatePair{{First: make([]byte, pageBytes/4), Second: make([]byte, pageBytes/4)}}}
	reply := pollReply{Ended: []taskReport{{Try: 1, Result: half}, {Try: 2, Result: half}, {Try: 3, Result: half}, {Try: 4, Result: &result{}}, {Try: 5, Problem: "lost"}}}
	reply.deferDuplicates()
	var tries []uint64
	for _, e := range reply.Ended {
		tries = append(tries, e.Try)
	}
	if !slices.Equal(tries, []uint64{1, 2, 4, 5}) {
		t.Errorf("the reply reports the tries %v", tries)
	}
}
