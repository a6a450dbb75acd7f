package shard

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

func TestALargePrepareIsStoredInPiecesAndLoadedWhole(t *testing.T) {
	const wantRecords = 9
	s := must(store.OpenOn(vfs.NewMem(), "", 1<<20))
	defer s.Close()
	restart := func() *machine {
		return must(loadMachine(&Host{store: s}, nil, 0))
	}
	apply := func(cmd command) {
		batch := s.NewBatch()
		defer batch.Close()
		check(restart().Apply(t.Context(), [][]byte{wire.Marshal(&cmd)}, batch))
	}
	records := func() (count int) {
		lo, hi := store.RecordSpan(0, prepareKind)
		check(scanRecords(s, lo, hi, func(_, _ []byte) (bool, error) { count++; return true, nil }))
		return count
	}
	var attempts []*shardapi.Attempt
	for i, size := range []int{3 * maxPieceBytes, 1, 3 * maxPieceBytes} {
		value := bytes.Repeat([]byte{byte(i)}, size)
		a := &shardapi.Attempt{ID: shardapi.ID{Time: 1, Sequence: uint64(i)}, Writes: shardapi.Pack(shardapi.Write{Key: shardapi.Key{Index: 1, Bytes: rowName(i)}, Value: value})}
		apply(command{Logged: &loggedAttempt{PrepareResult: shardapi.PrepareResult{Status: shardapi.Prepared, Time: 2}, Attempt: a}})
		attempts = append(attempts, a)
	}
	if got := records(); got != wantRecords {
		t.Errorf("it stores %d records, want %d", got, wantRecords)
	}
	for _, a := range attempts {
		const raised base.Timestamp = 1 << 60
		apply(command{Outcomes: []shardapi.Outcome{{ID: a.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Prepared, Time: raised}}}})
		m := restart()
		if result, _, err := m.storedResult(a.ID); err != nil || result.Time != raised || !bytes.Equal(m.prepares[a.ID].Writes, a.Writes) {
			t.Errorf("attempt %v: got %v, %v, or other writes", a.ID, result, err)
		}
		apply(command{Outcomes: []shardapi.Outcome{{ID: a.ID, PrepareResult: shardapi.PrepareResult{Status: shardapi.Aborted}}}})
	}
	if got := records(); got != 0 {
		t.Errorf("it leaves %d records", got)
	}
}
