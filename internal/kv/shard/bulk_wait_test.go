package shard

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// Ingests go one at a time, so on slow disks those of sixty shards take longer than a lease.
func TestALargeCommitDoesNotWaitLongBehindOtherIngests(t *testing.T) {
	stuck, goOn := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(goOn) })
	stick := sync.OnceFunc(func() { close(stuck); <-goOn })
	r := openReplica(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, "other.sst") {
			stick()
		}
		return nil
	})))
	s := r.host.store
	defer s.Close()
	file := must(s.NewTableWriter("other.sst"))
	check(errors.Join(file.Set(store.VersionKey(nil, 1, newIndex, rowName(0), 1), nil), file.Close()))
	var other sync.WaitGroup
	defer other.Wait()
	defer release()
	other.Go(func() { check(s.Ingest(t.Context(), []string{"other.sst"})) })
	<-stuck

	timeout := time.AfterFunc(time.Minute, release)
	writes := shardapi.Pack(shardapi.Write{Key: shardapi.Key{Index: newIndex, Bytes: rowName(0)}, Value: make([]byte, startIngestBytes)})
	b := &build{log: [][]byte{wire.Marshal(&command{Logged: &loggedAttempt{PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: 1}, Attempt: &shardapi.Attempt{Writes: writes}}})}}
	check(r.applyUpTo(t, b, 1))
	if !timeout.Stop() || len(r.entriesAfter(0)) != 1 {
		t.Errorf("it waited, or stored %v", r.entriesAfter(0))
	}
}
