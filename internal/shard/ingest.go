package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/wire"
)

// A backfill's entries do not pass through the log. All are stamped with the
// pinned snapshot, and every logged write that matters is later, so it makes
// no difference when a replica adds them, as long as the pin has kept the
// tombstones. Each replica therefore ingests them by itself, with the log
// applying all the while. The log then records only that a piece is in, and a
// replica that missed it fetches it before going past that entry.

var (
	// ErrNoReplica reports that this node has no usable replica of a shard.
	ErrNoReplica = errors.New("this node has no replica of the shard")
	// ErrNotPinned reports that a build's pin has ended, or was replaced.
	ErrNotPinned = errors.New("the index is not pinned at that snapshot")
)

// A piece is a part of one build's entries for one shard, ingested as a whole.
type piece struct {
	Index    store.IndexID
	Snapshot clock.Timestamp
	Number   uint32
}

func (p *piece) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	wire.Int(c, &p.Snapshot)
	wire.Uint(c, &p.Number)
}

// key returns the key of the marker that is ingested along with the piece.
func (p piece) key(shard store.ShardID) []byte {
	name := binary.BigEndian.AppendUint32(nil, uint32(p.Index))
	name = binary.BigEndian.AppendUint64(name, uint64(p.Snapshot))
	return store.RecordKey(shard, pieceKind, binary.BigEndian.AppendUint32(name, p.Number))
}

// pieceSpan returns the bounds of an index's markers.
func pieceSpan(shard store.ShardID, index store.IndexID) (lo, hi []byte) {
	return piece{Index: index}.key(shard), piece{Index: index + 1}.key(shard)
}

func (m *machine) holds(p piece) (bool, error) {
	return getRecord(m.host.store, p.key(m.id), new(wire.Empty))
}

// pieces returns the numbers of a build's pieces that this replica holds, in order.
func (m *machine) pieces(index store.IndexID, snapshot clock.Timestamp) (numbers []uint32, err error) {
	lo, hi := piece{index, snapshot, 0}.key(m.id), piece{index, snapshot + 1, 0}.key(m.id)
	err = scanRecords(m.host.store, lo, hi, func(key, _ []byte) (bool, error) {
		name := store.RecordName(key)
		numbers = append(numbers, binary.BigEndian.Uint32(name[len(name)-4:]))
		return true, nil
	})
	return numbers, err
}

// ReadPinned lets read use this node's replica of a shard at a pinned
// snapshot, be it leader or follower. Unless it returns nil, what was read
// must be discarded. The replica cannot be closed while read runs, so read
// should return within a second or so. A sweep only opens its files there.
func (h *Host) ReadPinned(ctx context.Context, shard store.ShardID, index store.IndexID, snapshot clock.Timestamp, read func(*store.Store) error) error {
	m := h.enter(shard)
	if m == nil {
		return ErrNoReplica
	}
	defer m.workers.Done()
	if err := m.awaitPin(ctx, index, snapshot); err != nil {
		return err
	}
	if err := read(h.store); err != nil {
		return err
	}
	return m.awaitPin(ctx, index, snapshot)
}

// Ingest adds a piece to this node's replica of a shard, durably, unless it is
// there already. The files hold versions stamped with the snapshot and do not
// overlap. They stay the caller's.
func (h *Host) Ingest(ctx context.Context, shard store.ShardID, index store.IndexID, snapshot clock.Timestamp, number uint32, paths []string) error {
	m := h.enter(shard)
	if m == nil {
		return ErrNoReplica
	}
	defer m.workers.Done()
	if err := m.awaitPin(ctx, index, snapshot); err != nil {
		return err
	}
	fault.Reach("shard.before-ingest")
	m.upkeep.Lock()
	defer m.upkeep.Unlock()
	// Check again, now that the collector is shut out.
	if err := m.awaitPin(ctx, index, snapshot); err != nil {
		return err
	}
	p := piece{index, snapshot, number}
	if held, err := m.holds(p); err != nil || held {
		return err
	}
	links := make([]string, len(paths)) // Pebble consumes what it ingests
	for i, path := range paths {
		links[i] = h.scratchPath()
		defer os.Remove(links[i])
		if err := os.Link(path, links[i]); err != nil {
			return err
		}
	}
	if err := m.ingest(ctx, links, []piece{p}); err != nil {
		return err
	}
	return m.unparkGently(index, snapshot)
}

// HasPiece reports whether this node's replica of a shard has ingested a piece.
func (h *Host) HasPiece(shard store.ShardID, index store.IndexID, snapshot clock.Timestamp, number uint32) (bool, error) {
	m := h.enter(shard)
	if m == nil {
		return false, ErrNoReplica
	}
	defer m.workers.Done()
	m.upkeep.Lock() // a marker shows before it is durable
	defer m.upkeep.Unlock()
	return m.holds(piece{index, snapshot, number})
}

// Unpark has this node's replica of a shard store a pinned index's live writes.
// An ingest does so too, but a shard may get no piece, or restart in between.
func (h *Host) Unpark(ctx context.Context, shard store.ShardID, index store.IndexID, snapshot clock.Timestamp) error {
	m := h.enter(shard)
	if m == nil {
		return ErrNoReplica
	}
	defer m.workers.Done()
	if err := m.awaitPin(ctx, index, snapshot); err != nil {
		return err
	}
	m.upkeep.Lock()
	defer m.upkeep.Unlock()
	// Check again, now that the collector is shut out.
	if err := m.awaitPin(ctx, index, snapshot); err != nil {
		return err
	}
	return m.unparkGently(index, snapshot)
}

// ingest adds files together with the markers of the pieces that they hold.
// It needs m.upkeep.
func (m *machine) ingest(ctx context.Context, paths []string, pieces []piece) error {
	path := m.host.scratchPath()
	defer os.Remove(path)
	markers, err := m.host.store.NewTableWriter(path)
	if err != nil {
		return err
	}
	for _, p := range pieces {
		err = errors.Join(err, markers.Set(p.key(m.id), nil))
	}
	if err := errors.Join(err, markers.Close()); err != nil {
		return err
	}
	return m.host.store.Ingest(ctx, append([]string{path}, paths...))
}

// scratchPath returns an unused name for a file that is about to be ingested.
func (h *Host) scratchPath() string {
	return filepath.Join(h.scratchDir, fmt.Sprintf("%d.sst", h.scratchFiles.Add(1)))
}
