package history

import (
	"slices"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/schema/catalog"
)

func TestNoMomentHasAPartOfATransactionsDDL(t *testing.T) {
	edit := catalog.Empty().Edit()
	edit.Reserve(catalog.Reservation{Job: 8})
	records := Formers{{At: 1, Job: 7, ObjectID: 1}, {At: 2, ObjectID: 2}, {At: 3, Job: 7, ObjectID: 3}, {At: 4, Job: 8, ObjectID: 4}}
	before, unfinished := records.Atomic(edit.Schema()).Split(100)
	if got := before.Changes(); !slices.Equal(got, []base.Timestamp{2, 3}) || len(unfinished) != 1 {
		t.Errorf("the definitions change at %v, and %v come later", got, unfinished)
	}
}

func TestTheFirstOfTwoRacingWritersHasTheFormerCounter(t *testing.T) {
	counters := Counters{}
	counters.Rewind(Formers{
		{At: 10, Counter: &catalog.Position{Sequence: 1, Last: 1, Revision: 6}},
		{At: 15, Counter: &catalog.Position{Sequence: 1, Last: 500, Revision: 5}},
	}, nil)
	if got := counters[1].Last; got != 500 {
		t.Errorf("before both, the counter was at %d", got)
	}
}
