package shard

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/wire"
)

// A leader searches the memtable for every key until its shard's mark is flushed.
func TestOnlyVersionsRaiseAShardsMark(t *testing.T) {
	r := openLone(vfs.NewMem())
	defer r.host.store.Close()
	mark := r.host.marks.ofShard(r.id)
	apply := func(cmd command) {
		batch := r.host.store.NewBatch()
		defer batch.Close()
		check(r.Apply(t.Context(), [][]byte{wire.Marshal(&cmd)}, batch))
	}
	if apply(command{Renewal: &renewal{Ceiling: 1}}); mark.Load() != 0 {
		t.Error("a renewal has raised it")
	}
	row := Write{Key: Key{Index: 1, Bytes: rowName(1)}, Op: Put}
	apply(command{Record: &record{Vote{Status: Committed, Time: 2}, &Attempt{Writes: Pack(row)}}})
	if got, want := mark.Load(), r.host.store.Committed(); got != want {
		t.Errorf("after a commit it is at %d, and the store at %d", got, want)
	}
}
