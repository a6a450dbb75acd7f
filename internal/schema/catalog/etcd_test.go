package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"testing"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/cluster/clock"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/net/transport/transporttest"
)

// One follower only watches and one only refreshes, skipping versions. Both
// must arrive at what was published, without decoding a table that is unchanged.
func TestFollowersLoadOnlyWhatChanged(t *testing.T) {
	plane := controltest.Start(t).Join(control.Config{})
	schema := Empty()
	publish := func(change func(*Edit)) {
		t.Helper()
		e := schema.Edit()
		change(e)
		if err := Commit(t.Context(), plane, e); err != nil {
			t.Fatal(err)
		}
		schema = e.Schema()
	}
	watcher, refresher := NewFollower(plane), NewFollower(plane)
	ctx, stop := context.WithCancel(t.Context())
	var watching sync.WaitGroup
	watching.Go(func() { watcher.Watch(ctx) })
	defer watching.Wait()
	defer stop()
	catchUp := func() (steady [2]*Table) {
		t.Helper()
		if _, err := refresher.Refresh(ctx); err != nil {
			t.Fatal(err)
		}
		for watcher.Schema().Version < schema.Version {
			select {
			case <-watcher.Changed():
			case <-time.After(time.Minute):
				t.Fatal("the watch is stuck")
			}
		}
		for i, f := range []*Follower{watcher, refresher} {
			if !reflect.DeepEqual(f.Schema(), schema) {
				t.Fatalf("follower %d has\n%+v, want\n%+v", i, f.Schema(), schema)
			}
			steady[i] = f.Schema().Table(InPublic("steady"))
		}
		return steady
	}

	publish(func(e *Edit) { e.AddTable(orders(t, "steady", nil)) })
	publish(func(e *Edit) { e.AddTable(orders(t, "a", nil)); e.AddTable(orders(t, "b", nil)) })
	publish(func(e *Edit) {
		e.AddIndex(schema.Table(InPublic("b")).ID, &Index{Name: "i", Keys: keys(1)}, DeleteOnly)
	})
	before := catchUp()
	// The name i passes to a table that is loaded before the one that had it.
	publish(func(e *Edit) {
		e.SetIndex(schema.Table(InPublic("b")).Indexes[1].ID, func(ix *Index) { ix.State = Absent })
	})
	publish(func(e *Edit) {
		e.AddIndex(schema.Table(InPublic("a")).ID, &Index{Name: "i", Keys: keys(2)}, DeleteOnly)
	})
	catchUp()
	publish(func(e *Edit) { e.RemoveTable(schema.Table(InPublic("b")).ID, 7) })
	if after := catchUp(); after != before {
		t.Error("an unchanged table was loaded again")
	}
	if err := Commit(ctx, plane, Empty().Edit()); !errors.Is(err, ErrSuperseded) {
		t.Errorf("an edit of an old version gave %v", err)
	}
}

func TestADropIsRememberedByNameUntilThereAreTooMany(t *testing.T) {
	e := Empty().Edit()
	visibleAt := func(name string, snapshot base.Timestamp) bool {
		return e.Schema().Edit().AddTable(orders(t, name, nil)).Primary().UsableAt(snapshot)
	}
	drop := func(n int) { e.RemoveTable(e.AddTable(orders(t, fmt.Sprint("t", n), nil)).ID, base.Timestamp(10*n)) }
	for n := range maxDrops {
		drop(n + 1)
	}
	if !visibleAt("other", 5) || visibleAt("t1", 5) || !visibleAt("t1", 15) {
		t.Error("a drop must count for its own name alone")
	}
	drop(maxDrops + 1)
	if len(e.Schema().drops) != maxDrops || visibleAt("t1", 5) || !visibleAt("other", 15) {
		t.Error("the oldest drop must count for every name once it is forgotten")
	}
}

func TestSequenceValuesAreNeverRepeated(t *testing.T) {
	plane := controltest.Start(t).Join(control.Config{})
	sequence := &Sequence{ID: 1, Start: 10, Increment: 5}
	var seen sync.Map
	var drawing sync.WaitGroup
	for range 4 {
		node := NewSequences(plane, transporttest.NewNetwork(t).Start(1), clock.Local())
		for range 2 {
			drawing.Go(func() {
				for range 1000 {
					value, err := node.Next(t.Context(), sequence)
					if _, again := seen.LoadOrStore(value, true); err != nil || again || value%5 != 0 || value < 10 {
						t.Errorf("drew %d (again: %v), %v", value, again, err)
						return
					}
				}
			})
		}
	}
	drawing.Wait()
}

func TestSequenceDoesNotWrapAround(t *testing.T) {
	node := NewSequences(controltest.Start(t).Join(control.Config{}), transporttest.NewNetwork(t).Start(1), clock.Local())
	sequence := &Sequence{ID: 1, Start: math.MaxInt64 - 1, Increment: 1}
	for _, want := range []int64{math.MaxInt64 - 1, math.MaxInt64} {
		if got, err := node.Next(t.Context(), sequence); got != want || err != nil {
			t.Fatalf("got %d, %v; want %d", got, err, want)
		}
	}
	if _, err := node.Next(t.Context(), sequence); !pgerr.Is(err, pgerr.SequenceLimitExceeded) {
		t.Errorf("past the end: %v", err)
	}
}
