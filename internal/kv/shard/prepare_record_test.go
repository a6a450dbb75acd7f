package shard

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

func TestALargePrepareIsStoredInPiecesAndLoadedWhole(t *testing.T) {
	for version, wantRecords := range map[wire.Version]int{wire.Oldest: 3, wire.V3: 9} {
		s := must(store.OpenOn(vfs.NewMem(), "", 1<<20))
		defer s.Close()
		restart := func() *machine {
			return must(loadMachine(&Host{store: s, version: func() wire.Version { return version }}, nil, 0))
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
		var attempts []*Attempt
		for i, size := range []int{3 * maxPieceBytes, 1, 3 * maxPieceBytes} {
			value := bytes.Repeat([]byte{byte(i)}, size)
			a := &Attempt{ID: ID{Time: 1, Sequence: uint64(i)}, Writes: Pack(Write{Key: Key{Index: 1, Bytes: rowName(i)}, Value: value})}
			apply(command{Logged: &loggedAttempt{PrepareResult: PrepareResult{Status: Prepared, Time: 2}, Attempt: a}})
			attempts = append(attempts, a)
		}
		if got := records(); got != wantRecords {
			t.Errorf("version %d stores %d records, want %d", version, got, wantRecords)
		}
		for _, a := range attempts {
			const raised base.Timestamp = 1 << 60
			apply(command{Outcomes: []Outcome{{a.ID, PrepareResult{Status: Prepared, Time: raised}}}})
			m := restart()
			if result, _, err := m.storedResult(a.ID); err != nil || result.Time != raised || !bytes.Equal(m.prepares[a.ID].Writes, a.Writes) {
				t.Errorf("version %d, attempt %v: got %v, %v, or other writes", version, a.ID, result, err)
			}
			apply(command{Outcomes: []Outcome{{a.ID, PrepareResult{Status: Aborted}}}})
		}
		if got := records(); got != 0 {
			t.Errorf("version %d leaves %d records", version, got)
		}
	}
}
