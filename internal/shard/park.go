package shard

import (
	"bytes"
	"encoding/binary"
	"runtime"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// Pebble puts an ingested file above everything that it overlaps, and flushes
// the whole node's memtable first if that is among them. So a few live writes
// to a new index would cost a flush for each shard, and a rewrite of the index.
//
// A replica therefore parks Early writes in a queue, and leaves the index's span
// empty until it has ingested the backfill. Then it stores them, and those that
// follow, as usual. It does so at the latest when it applies the end of the pin,
// so every replica has by the time that anybody may read the index. Until then
// a check for duplicates misses them, and the build trusts none from that time.

// unparkBatchBytes bounds one batch of unparked writes to a fraction of a slice.
const unparkBatchBytes = 2 << 10

// earlyWrites are one commit's Early writes to one index.
type earlyWrites struct {
	Attempt ID
	Time    clock.Timestamp
	Writes  Writes
}

func (e *earlyWrites) Wire(c *wire.Codec) {
	e.Attempt.Wire(c)
	wire.Int(c, &e.Time)
	e.Writes.Wire(c)
}

func (e *earlyWrites) index() store.IndexID { return e.Writes.first().Index }

// parkedSpan returns the bounds of an index's queue.
func parkedSpan(shard store.ShardID, index store.IndexID) (lo, hi []byte) {
	return parkedKey(shard, index, ID{}), parkedKey(shard, index+1, ID{})
}

func parkedKey(shard store.ShardID, index store.IndexID, attempt ID) []byte {
	var name [24]byte
	return store.RecordKey(shard, parkedKind, attempt.appendTo(binary.BigEndian.AppendUint32(name[:0], uint32(index))))
}

// holdBack sets aside the first of the writes and those to the same index after
// it, for storeBatch to place. It returns the rest.
func (w *writer) holdBack(attempt ID, at clock.Timestamp, writes Writes) Writes {
	index, n := writes.first().Index, 0
	for write, rest := range writes.All() {
		if write.Index != index {
			break
		}
		n = len(writes) - len(rest)
	}
	w.early = append(w.early, earlyWrites{attempt, at, writes[:n]})
	return writes[n:]
}

// placeEarly adds to a writer's batch what it has held back. It needs
// m.parking until the batch is committed, or unpark might miss it.
func (m *machine) placeEarly(w *writer) {
	for i := range w.early {
		// Parking keeps tombstones too, and would hide that the pin is off.
		if e := &w.early[i]; m.unparked[e.index()] || fault.On("shard.no-pin") {
			w.setEarly(e, e.Time)
		} else {
			w.setRecord(parkedKey(m.id, e.index(), e.Attempt), e)
		}
	}
}

// setEarly stores the writes, and has what they overwrote collected once the
// horizon has reached the given time.
func (w *writer) setEarly(e *earlyWrites, collectAt clock.Timestamp) {
	var overwritten garbage
	for write := range e.Writes.All() {
		w.setVersion(&write, e.Time)
		overwritten.note(&write)
	}
	if len(overwritten) > 0 {
		name := store.RecordName(garbageKey(w.shard, collectAt, e.Attempt))
		w.setRecord(store.RecordKey(w.shard, garbageKind, binary.BigEndian.AppendUint32(name, uint32(e.index()))), &overwritten)
	}
}

// unpark stores an index's parked writes, and parks no more. The queue goes
// last and whole, so one that was cut short is simply done again.
//
// It needs a time that the horizon will not pass meanwhile, and that the index
// is not swept: a caller other than the applier holds m.upkeep for that.
func (m *machine) unpark(index store.IndexID, horizon clock.Timestamp) error {
	m.hurried.Add(1)
	defer m.hurried.Add(-1)
	return m.playParked(index, horizon, runtime.Gosched)
}

// unparkGently is unpark at the pace of background work, unless the applier
// comes to wait for it. A node's shards get their pieces at about the same time.
func (m *machine) unparkGently(index store.IndexID, horizon clock.Timestamp) error {
	yield := m.host.store.NewYield()
	return m.playParked(index, horizon, func() {
		if m.hurried.Load() == 0 && m.ctx.Err() == nil {
			yield()
		}
	})
}

func (m *machine) playParked(index store.IndexID, horizon clock.Timestamp, yield func()) error {
	m.unparking.Lock()
	defer m.unparking.Unlock()
	m.parking.Lock()
	m.unparked[index] = true
	m.parking.Unlock()
	fault.Reach("shard.unpark")

	w := writer{batch: m.host.store.NewBatch(), shard: m.id}
	defer w.batch.Close()
	lo, hi := parkedSpan(m.id, index)
	var found bool
	var marks []*store.Mark // of the batch's keys, which no claim stands for
	commit := func() error {
		err := m.storeBatch(&w)
		for _, mark := range marks {
			mark.Raise(m.host.store.Committed())
		}
		marks = marks[:0]
		return err
	}
	err := scanRecords(m.host.store, lo, hi, func(_, value []byte) (bool, error) {
		var e earlyWrites
		if err := wire.Unmarshal(bytes.Clone(value), &e); err != nil {
			return false, err
		}
		found = true
		w.setEarly(&e, max(e.Time, horizon+1)) // the collector may be past the earlier ones
		for write := range e.Writes.All() {
			marks = append(marks, m.host.marks.of(hashOf(Under(write.Index, write.Bytes))))
		}
		if w.batch.Len() < unparkBatchBytes {
			return true, nil
		}
		defer yield()
		defer w.batch.Reset()
		return true, commit()
	})
	if err != nil || !found {
		return err
	}
	if err := w.batch.DeleteRange(lo, hi, pebble.NoSync); err != nil {
		return err
	}
	return commit()
}
