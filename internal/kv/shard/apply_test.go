package shard

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// insertLog returns one of twelve shards' log of inserts into a table with two indexes, at 2,000 entries a second.
func insertLog(entries int) (log [][]byte) {
	const inFlight, began, gap = 8, 1 << 60, base.Timestamp(500 * time.Microsecond)
	random, row := rand.New(rand.NewPCG(1, 2)), make([]byte, 130)
	idOf := func(n int) shardapi.ID {
		return shardapi.ID{Time: began + base.Timestamp(n)*gap, Gateway: 1, Sequence: uint64(n)}
	}
	for n := range entries {
		id := idOf(n)
		w := shardapi.Write{Key: shardapi.Key{Index: base.IndexID(1 + n%3), Bytes: binary.BigEndian.AppendUint64(nil, random.Uint64())}}
		if w.Index == 1 {
			w.Bytes, w.Value, w.Expect = binary.BigEndian.AppendUint64(nil, uint64(n)), row, shardapi.Absent
		}
		participants := []base.ShardID{0, 1 + base.ShardID(random.IntN(5)), 6 + base.ShardID(random.IntN(6))}
		attempt := &shardapi.Attempt{ID: id, Txn: id, SchemaLease: shardapi.SchemaLease{Version: 1, End: id.Time}, Participants: participants, Writes: shardapi.Pack(w)}
		cmd := command{Logged: &loggedAttempt{PrepareResult: shardapi.PrepareResult{Status: shardapi.Prepared, Time: id.Time}, Attempt: attempt}}
		if earlier := idOf(n - inFlight); n >= inFlight {
			cmd.Outcomes = []shardapi.Outcome{{ID: earlier, PrepareResult: shardapi.PrepareResult{Status: shardapi.Committed, Time: earlier.Time}}}
		}
		log = append(log, wire.Marshal(&cmd))
	}
	return log
}

// BenchmarkApply times one entry at one replica.
func BenchmarkApply(b *testing.B) {
	for _, c := range []struct{ batch, checkpoint int }{{16, 16}, {16, 256}, {32, 32}, {64, 256}, {256, 256}} {
		b.Run(fmt.Sprintf("batch=%d,checkpoint=%d", c.batch, c.checkpoint), func(b *testing.B) {
			s := must(store.OpenOn(vfs.NewMem(), "", 1<<30))
			defer s.Close()
			m, log, applied := must(loadMachine(&Host{store: s}, nil, 0)), insertLog(b.N), 0
			b.ReportAllocs()
			b.ResetTimer()
			for commands := range slices.Chunk(log, c.batch) {
				applied += c.batch
				if applied%c.checkpoint != 0 {
					check(m.Apply(b.Context(), commands, nil))
					continue
				}
				checkpoint := s.NewBatch()
				check(m.Apply(b.Context(), commands, checkpoint))
				check(checkpoint.Close())
			}
		})
	}
}
