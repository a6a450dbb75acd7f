package shard

import (
	"testing"

	"ledgerline/internal/base"
	"ledgerline/internal/kv/shardapi"
)

func TestADeletionInAnotherIndexPutsNoLoadInDoubt(t *testing.T) {
	f, load := freedTimes{unseen: 1}, shardapi.KeyIndex{ID: 1, Since: 5}
	for id := range base.IndexID(200) {
		f.note([]base.IndexID{id + 2}, 10)
	}
	if !f.noneSince(load) {
		t.Error("other indexes count")
	}
	for id := range base.IndexID(2 * maxFreedIndexes) {
		f.note([]base.IndexID{id + 1}, 10)
		if f.noneSince(load) {
			t.Fatalf("the load's own index is forgotten after %d others", id)
		}
	}
}
