package placement

import (
	"maps"
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/cluster/control"
	"ledgerline/internal/cluster/control/controltest"
	"ledgerline/internal/kv/replica"
)

func TestALateWriteOfTheShunnedPeersFails(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), DiskEpochs{controltest.Start(t).Join(control.Config{})}
	first := replica.ShunRecord{Excused: map[base.ShardID]base.NodeID{0: 3, 7: 4}}
	if err := store.Report(ctx, replica.DiskEpoch{Number: 2}); err != nil {
		t.Fatal(err)
	}
	if err := store.ReplaceShunned(ctx, first, 2); err != nil {
		t.Fatal(err)
	}
	stored, err := store.LoadShunned(ctx)
	if err != nil || !maps.Equal(stored.Excused, first.Excused) {
		t.Fatalf("read %v back: %v", stored, err)
	}
	if store.ReplaceShunned(ctx, first, 2) == nil {
		t.Error("a write took effect after a later one")
	}
	if err := store.Report(ctx, replica.DiskEpoch{Number: 3}); err != nil || store.ReplaceShunned(ctx, stored, 2) == nil {
		t.Errorf("a write took effect after the next start: %v", err)
	}
}
