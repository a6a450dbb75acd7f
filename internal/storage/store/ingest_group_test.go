package store

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
)

func TestWaitingIngestsShareOneAndACancelledOneIsLeftOut(t *testing.T) {
	const shards, index = 4, base.IndexID(1)
	s := must(OpenOn(vfs.NewMem(), "", 64<<20))
	defer func() { check(s.Close()) }()
	g := &s.ingestGroup
	g.turn <- struct{}{}
	ingest := func(ctx context.Context, shard base.ShardID) error {
		path := fmt.Sprint("set", shard)
		file := must(s.NewTableWriter(path))
		check(file.Set(VersionKey(nil, shard, index, []byte("k"), 1), nil))
		check(file.Close())
		return s.IngestGrouped(ctx, []string{path})
	}
	results := make(chan error)
	for shard := base.ShardID(1); shard < shards; shard++ {
		go func() { results <- ingest(t.Context(), shard) }()
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if ingest(cancelled, 0) == nil {
		t.Error("a cancelled ingest has succeeded")
	}
	for waiting := 0; waiting < shards-1; time.Sleep(time.Millisecond) {
		g.mu.Lock()
		waiting = len(g.waiting)
		g.mu.Unlock()
	}
	<-g.turn
	for range shards - 1 {
		check(<-results)
	}
	for shard := range base.ShardID(shards) {
		if empty := must(s.IsEmpty(IndexSpan(shard, index))); empty != (shard == 0) {
			t.Errorf("shard %d is empty: %t", shard, empty)
		}
	}
	if count := s.Metrics().Ingest.Count; count != 1 {
		t.Errorf("there were %d ingests", count)
	}
}
