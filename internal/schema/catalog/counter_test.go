package catalog

import (
	"context"
	"testing"

	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
)

func TestCounters(t *testing.T) {
	plane := controltest.Start(t).Join(control.Config{})
	node := func() *Sequences { return NewSequences(plane, transporttest.NewNetwork(t).Start(1), clock.Local()) }
	a, b := node(), node()
	draw := func(from *Sequences, sequence *Sequence, want int64) {
		t.Helper()
		if got, err := from.Next(t.Context(), sequence); got != want || err != nil {
			t.Fatalf("drew %d, %v; want %d", got, err, want)
		}
	}
	set := func(from *Sequences, sequence *Sequence, value int64, wantOthers bool) {
		t.Helper()
		others := false
		err := from.Set(t.Context(), sequence, value, true, nil, func(v Setval) (err error) {
			others = true
			_, err = plane.Do(t.Context(), v.write())
			return err
		})
		if others != wantOthers || err != nil {
			t.Fatalf("setval gave %v, %v", others, err)
		}
	}

	// A counter of format version 2 says how many values have been reserved.
	old := &Sequence{ID: 1, Start: 10, Increment: 5}
	if _, err := plane.Put(t.Context(), old.ID.key(), "1"); err != nil {
		t.Fatal(err)
	}
	draw(a, old, 15)
	draw(b, old, 15+5*minBlock)
	draw(node(), old, 15+2*5*minBlock)

	// The version that follows a setval ends the blocks of that sequence, and of no other.
	other := &Sequence{ID: 2, Start: 1, Increment: 1}
	draw(b, other, 1)
	set(a, old, 1000, true)
	edit := Empty().Edit()
	edit.Setval(&Setval{Sequence: old.ID})
	b.Observe(edit.Schema())
	draw(b, old, 1005)
	draw(b, other, 2)

	// A setval whose version is not published has no effect on any node.
	if err := a.Set(t.Context(), old, 10, true, nil, func(Setval) error { return context.Canceled }); err == nil {
		t.Error("setval succeeded without its version")
	}
	draw(b, old, 1010)
	if got, err := a.Next(t.Context(), old); got <= 1010 || err != nil {
		t.Errorf("drew %d, %v", got, err)
	}

	// A node that is the only one to have drawn needs no version.
	set(b, other, 7, false)
	draw(b, other, 8)
	set(a, other, 7, true)

	// One node does not take all of a few values.
	few := &Sequence{ID: 3, Start: 1, Increment: 1, Max: new(int64(3)), Cycle: true}
	for i, from := range []*Sequences{a, b, a, b} {
		draw(from, few, int64(i%3+1))
	}
}

func TestOneVersionCarriesSeveralSetvals(t *testing.T) {
	plane, edit := controltest.Start(t).Join(control.Config{}), Empty().Edit()
	var sequences []*Sequence
	for _, name := range []string{"a", "b"} {
		id := edit.NewID()
		sequences = append(sequences, &Sequence{ID: SequenceID(id), Start: 1, Increment: 1})
		edit.Put(&Table{ID: TableID(id), Name: name, Sequence: sequences[len(sequences)-1]})
		edit.Setval(&Setval{Sequence: SequenceID(id), Last: 100})
	}
	if err := Commit(t.Context(), plane, edit); err != nil {
		t.Fatal(err)
	}
	if got, err := Positions(t.Context(), plane, sequences); err != nil || got[0].Last != 100 || got[1].Last != 100 {
		t.Errorf("the counters are %v, %v", got, err)
	}
}
