package shard

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A logModel draws a shard's log, and knows each attempt's last result in it. Attempt n writes row n.
type logModel struct{ results []shardapi.Outcome }

func valueOf(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 1+n%4*1000) }

func (m *logModel) draw(t *rapid.T) []byte {
	const commitTime = base.Timestamp(time.Hour)
	var cmd command
	for i := range m.results {
		if r := &m.results[i]; r.Status == shardapi.Prepared && rapid.Bool().Draw(t, "hears") {
			r.Status = rapid.SampledFrom([]shardapi.Status{shardapi.Prepared, shardapi.Committed, shardapi.Aborted}).Draw(t, "outcome")
			r.Time++
			cmd.Outcomes = append(cmd.Outcomes, *r)
		}
	}
	n := len(m.results)
	id := shardapi.ID{Time: base.Timestamp(rapid.IntRange(1, 8).Draw(t, "made")) * base.Timestamp(bundleSpan/4), Sequence: uint64(n)}
	result := shardapi.PrepareResult{Status: rapid.SampledFrom([]shardapi.Status{shardapi.Prepared, shardapi.Committed}).Draw(t, "result"), Time: commitTime}
	write := shardapi.Write{Key: shardapi.Key{Index: 1, Bytes: rowName(n)}, Value: valueOf(n)}
	cmd.Logged = &loggedAttempt{PrepareResult: result, Attempt: &shardapi.Attempt{ID: id, Writes: shardapi.Pack(write)}}
	m.results = append(m.results, shardapi.Outcome{ID: id, PrepareResult: result})
	return wire.Marshal(&cmd)
}

func (m *logModel) check(t *rapid.T, l *leader) {
	reader := must(l.host.store.NewReader(0))
	defer reader.Close()
	var open []shardapi.ID
	for n, want := range m.results {
		if got, _, err := l.appliedResult(want.ID); err != nil || got.Status != want.Status || got.Time != want.Time {
			t.Fatalf("attempt %d: got %+v, %v, want %+v", n, got, err, want)
		}
		row := must(reader.Get(1, rowName(n), store.Newest))
		if row.Live != (want.Status == shardapi.Committed) || row.Live && (row.Time != want.Time || !bytes.Equal(row.Value, valueOf(n))) {
			t.Fatalf("attempt %d is %+v, and its row is live: %t, at %d", n, want, row.Live, row.Time)
		}
		if want.Status == shardapi.Prepared {
			open = append(open, want.ID)
		}
	}
	slices.SortFunc(open, shardapi.ID.Compare)
	if got := slices.SortedFunc(maps.Keys(l.prepares), shardapi.ID.Compare); !slices.Equal(got, open) {
		t.Fatalf("the prepares are %v, want %v", got, open)
	}
}

func TestNoAnswerDependsOnWhereCheckpointsAndRestartsFall(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := must(store.OpenOn(vfs.NewMem(), "", 1<<20))
		defer s.Close()
		var model logModel
		var unrecorded [][]byte
		m := must(loadMachine(&Host{store: s}, nil, 0))
		for range 6 {
			var commands [][]byte
			if rapid.Bool().Draw(t, "restart") {
				m, commands, unrecorded = must(loadMachine(m.host, nil, 0)), unrecorded, nil
			}
			for range rapid.IntRange(0, 8).Draw(t, "commands") {
				commands = append(commands, model.draw(t))
			}
			unrecorded = append(unrecorded, commands...)
			var checkpoint *pebble.Batch
			if rapid.Bool().Draw(t, "checkpoint") {
				checkpoint, unrecorded = s.NewBatch(), nil
				defer checkpoint.Close()
			}
			check(m.Apply(t.Context(), commands, checkpoint))
			model.check(t, &leader{machine: m})
		}
	})
}
