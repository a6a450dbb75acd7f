package placement

import (
	"reflect"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	clientv3 "go.etcd.io/etcd/client/v3"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/kv/hashspace"
	"ledgerline/internal/kv/placement/balance"
)

// It runs alone, since it counts the process's scans.
func TestOnlyANodeThatHasMissedEditsScansTheMap(t *testing.T) {
	const shards = 2 * minPackedKeys
	ctx, plane := t.Context(), controltest.Start(t).Found(3, control.Config{Shards: shards})[0]
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() *Map {
		m, err := Open(ctx, plane)
		check(err)
		return m
	}
	editor, follower := open(), open()
	follow := func() *Map { check(follower.Refresh(ctx)); return follower }
	expect := func(what string, wantScans float64, get func() *Map) {
		before := countScans()
		got := get().current.Load()
		scanned := countScans() - before
		want, err := new(view).refreshed(ctx, plane)
		check(err)
		if scanned != wantScans || !reflect.DeepEqual(got, want) {
			t.Errorf("%s took %v scans, and gave %+v, want %+v", what, scanned, got, want)
		}
	}
	moveAll := func(nodes ...base.NodeID) {
		var edits []clientv3.Op
		for shard := range shards {
			edits = append(edits, setAssignment(shard, balance.Assignment{Nodes: nodes}))
		}
		check(editor.Refresh(ctx))
		check(editor.current.Load().commit(ctx, plane, edits))
		check(editor.Refresh(ctx))
	}

	moveAll(2, 3, 1)
	expect("an edit", 0, follow)
	check(editor.BeginSplit(ctx, Split{Split: hashspace.Split{Parent: 1, Cuts: editor.Layout().Range(1).Cuts(2)}}))
	expect("a split", 0, follow)
	check(editor.pack(ctx))
	expect("a start", 0, open)
	check(editor.EditSplit(ctx, shards, func(s *Split) { s.Phase = Switched }, Founding))
	expect("a switch", 0, follow)
	moveAll(3, 1, 2)
	moveAll(1, 3, 2)
	expect("two edits", 1, follow)
	expect("a start from an old copy", 1, open)
	_, err := plane.Txn(ctx).Then(setState(2, Draining), clientv3.OpPut(editedKey, "")).Commit()
	check(err)
	expect("an edit by an earlier release", 1, follow)
}

func countScans() float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(scans)
	families, _ := registry.Gather()
	return families[0].Metric[0].GetCounter().GetValue()
}
