package shard

import (
	"bytes"
	"encoding/binary"
	"slices"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/storage/store"
)

// A prepare is stored as the command that logged it, in pieces under consecutive keys. Pebble never
// divides a value among blocks. So one value of tens of megabytes would be read and decompressed by every
// lookup of a neighbouring record, until a compaction removed it, and would be too large for the block cache.
const maxPieceBytes = 32 << 10

// pieceKey returns the key of one piece of a prepare.
func pieceKey(shard base.ShardID, id shardapi.ID, piece int) []byte {
	if piece == 0 {
		return attemptKey(shard, prepareKind, id)
	}
	return store.RecordKey(shard, prepareKind, binary.BigEndian.AppendUint32(id.AppendTo(nil), uint32(piece)))
}

// storePrepare stores a prepare, in place of what was stored of it before.
func (a *applier) storePrepare(p *prepare) {
	pieces := 0
	for piece := range slices.Chunk(p.entry, maxPieceBytes) {
		a.set(pieceKey(a.id, p.ID, pieces), piece)
		pieces++
	}
	a.deletePieces(p, pieces)
}

// deletePieces deletes all but the first pieces of a stored prepare.
func (a *applier) deletePieces(p *prepare, kept int) {
	for piece := kept; piece < p.pieces; piece++ {
		a.delete(pieceKey(a.id, p.ID, piece))
	}
	p.pieces = kept
}

// storedPrepares returns the prepares whose keys are in [lo, hi).
func (m *machine) storedPrepares(lo, hi []byte) (prepares []*prepare, err error) {
	var name, entry []byte // of the prepare whose pieces are being read
	var pieces int
	finish := func() error {
		if pieces == 0 {
			return nil
		}
		var cmd command
		if err := wire.Unmarshal(entry, &cmd); err != nil {
			return err
		}
		p := newPrepare(cmd.Logged, nil)
		p.pieces, prepares = pieces, append(prepares, p)
		return nil
	}
	err = scanRecords(m.host.store, lo, hi, func(key, value []byte) (more bool, err error) {
		if pieces == 0 || !bytes.HasPrefix(store.RecordName(key), name) {
			err = finish()
			name, entry, pieces = bytes.Clone(store.RecordName(key)), nil, 0
		}
		entry, pieces = append(entry, value...), pieces+1
		return true, err
	})
	if err == nil {
		err = finish()
	}
	return prepares, err
}
