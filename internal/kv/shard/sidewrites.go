package shard

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// Nodes of format version 2 keep the writes to an index that is being built in records of their own,
// until they have ingested its backfill. This file reads what they have left in a store, or have sent
// in a Raft snapshot. Nothing makes such records any more.

// maxConvertedBytes bounds one batch of convertSideWrites.
const maxConvertedBytes = 1 << 20

// sideWrites are one commit's writes to one index.
type sideWrites struct {
	Attempt ID
	Time    base.Timestamp
	Writes  Writes
}

func (s *sideWrites) Wire(c *wire.Codec) {
	s.Attempt.Wire(c)
	wire.Int(c, &s.Time)
	s.Writes.Wire(c)
}

// convertSideWrites stores the records' writes as versions, before the replica starts. It deletes
// the records last, so a conversion that was cut short is simply done again.
func (m *machine) convertSideWrites() error {
	w := newWriter(m.host.store, m.id)
	defer w.batch.Close()
	lo, hi := store.RecordSpan(m.id, sideWriteKind)
	var found bool
	err := scanRecords(m.host.store, lo, hi, func(_, value []byte) (bool, error) {
		var s sideWrites
		if err := wire.Unmarshal(bytes.Clone(value), &s); err != nil {
			return false, err
		}
		found = true
		for write := range s.Writes.All() {
			w.setVersion(&write, s.Time)
		}
		if w.batch.Len() < maxConvertedBytes {
			return true, nil
		}
		defer w.batch.Reset()
		return true, w.commit()
	})
	if err != nil || !found {
		return err
	}
	if err := w.batch.DeleteRange(lo, hi, pebble.NoSync); err != nil {
		return err
	}
	return w.commit()
}
