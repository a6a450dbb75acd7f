package shard

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// fetchPageBytes keeps a page small enough to share a connection with requests.
	fetchPageBytes = 128 << 10
	// fetchFileBytes is the size at which a fetch starts another file.
	fetchFileBytes = 64 << 20
	// fetchRetryPause separates rounds of asking every peer for a piece.
	fetchRetryPause = 200 * time.Millisecond
)

var errLacksPiece = errors.New("the peer lacks the piece")

var fetchMethod = transport.NewMethod[fetchRequest, fetchReply](39, "shard.fetch")

type fetchRequest struct {
	Shard store.ShardID
	Piece piece
	From  []byte
}

func (r *fetchRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Piece.Wire(c)
	c.Bytes(&r.From)
}

type fetchReply struct {
	Removed bool
	Pieces  []uint32 // that the peer held throughout this page
	Page
}

func (r *fetchReply) Wire(c *wire.Codec) {
	c.Bool(&r.Removed)
	wire.Slice(c, &r.Pieces, wire.Uint)
	r.Page.Wire(c)
}

// obtain returns once this replica holds a piece that the log says is in. It
// never gives up: a majority had the piece, no snapshot takes it from them, and
// going on without it would serve a short index.
func (m *machine) obtain(ctx context.Context, p piece) error {
	for {
		if held, err := m.holds(p); err != nil || held {
			return err
		}
		fault.Reach("shard.fetch-piece")
		for _, peer := range m.group.Peers() {
			err := m.fetch(ctx, peer, p)
			if err == nil {
				return nil
			}
			slog.Debug("cannot fetch backfilled entries", "shard", m.id, "peer", peer, "error", err)
		}
		select {
		case <-time.After(fetchRetryPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Salvage implements replica.Machine. The gaps are the markers of the pinned
// pieces that the view lacks. The receiver's copy of one may be the last: a new
// leader need not have been among the majority that held it.
func (m *machine) Salvage(ctx context.Context, receiver transport.NodeID, view *pebble.Iterator) (gaps [][]byte, err error) {
	if !m.enter() {
		return nil, ErrNoReplica
	}
	defer m.workers.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.ctx, cancel)()
	wanted, err := pinnedPieces(view, m.id)
	if err != nil {
		return nil, err
	}
	for _, p := range wanted {
		marker := p.key(m.id)
		if view.SeekGE(marker) && bytes.Equal(view.Key(), marker) {
			continue
		}
		gaps = append(gaps, marker)
		if err := m.fetch(ctx, receiver, p); err != nil && err != errLacksPiece {
			return nil, err
		}
	}
	return gaps, nil
}

// pinnedPieces returns the first piece of each build that is pinned in a view.
func pinnedPieces(view *pebble.Iterator, shard store.ShardID) (pieces []piece, err error) {
	lo, hi := store.RecordSpan(shard, indexKind)
	for more := view.SeekGE(lo); more && bytes.Compare(view.Key(), hi) < 0; more = view.Next() {
		id, index, err := decodeIndex(view.Key(), view.Value())
		if err != nil {
			return nil, err
		}
		if index.Phase == pinned {
			pieces = append(pieces, piece{Index: id, Snapshot: index.Snapshot})
		}
	}
	return pieces, view.Error()
}

// fetch copies all of a build's entries that a peer holds. The peer may have
// collected some, but only under later versions that our log will bring too.
func (m *machine) fetch(ctx context.Context, peer transport.NodeID, p piece) error {
	files := fetchedFiles{machine: m}
	defer files.discard()
	var pieces []piece
	for req := (fetchRequest{Shard: m.id, Piece: p}); ; {
		reply, err := fetchMethod.Call(ctx, m.host.transport, peer, &req)
		if err != nil || reply.Removed { // our log will remove it as well
			return err
		}
		if req.From == nil {
			for _, number := range reply.Pieces {
				pieces = append(pieces, piece{p.Index, p.Snapshot, number})
			}
		}
		pieces = slices.DeleteFunc(pieces, func(q piece) bool { return !slices.Contains(reply.Pieces, q.Number) })
		if !slices.Contains(pieces, p) {
			return errLacksPiece
		}
		if err := files.add(p, reply.Entries); err != nil {
			return err
		}
		if req.From = reply.Resume; req.From == nil {
			break
		}
	}
	if err := files.finish(); err != nil {
		return err
	}
	m.upkeep.Lock()
	defer m.upkeep.Unlock()
	// Its files may have come meanwhile.
	if held, err := m.holds(p); err != nil || held || m.current().indexes[p.Index].Phase > pinned {
		return err
	}
	if err := m.ingest(ctx, files.paths, pieces); err != nil {
		return err
	}
	return m.unpark(p.Index, p.Snapshot)
}

func (h *Host) serveFetch(_ context.Context, _ transport.NodeID, req *fetchRequest) (*fetchReply, error) {
	m := h.enter(req.Shard)
	if m == nil {
		return &fetchReply{}, nil // with no pieces
	}
	defer m.workers.Done()
	p := req.Piece
	pieces, err := m.pieces(p.Index, p.Snapshot)
	if err != nil {
		return nil, err
	}
	reader, err := h.store.NewReader(m.id)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	reply := &fetchReply{Pieces: pieces, Removed: m.current().indexes[p.Index].Phase == removed}
	cursor := reader.Scan(p.Index, req.From, nil, p.Snapshot, false)
	for size := 0; cursor.Step(); size += len(cursor.Key) + len(cursor.Value) {
		if size > fetchPageBytes {
			reply.Resume = bytes.Clone(cursor.Key)
			break
		}
		if cursor.Live && cursor.Time == p.Snapshot {
			reply.Entries = append(reply.Entries, Entry{Key: bytes.Clone(cursor.Key), Value: bytes.Clone(cursor.Value)})
		}
	}
	return reply, cursor.Err()
}

// fetchedFiles writes fetched entries to files of bounded size.
type fetchedFiles struct {
	*machine
	paths []string
	open  *sstable.Writer
	size  int
	key   []byte
}

func (f *fetchedFiles) add(p piece, entries []Entry) (err error) {
	for _, e := range entries {
		if f.open == nil {
			path := f.host.scratchPath()
			if f.open, err = f.host.store.NewTableWriter(path); err != nil {
				return err
			}
			f.paths, f.size = append(f.paths, path), 0
		}
		f.key = store.VersionKey(f.key[:0], f.id, p.Index, e.Key, p.Snapshot)
		if err := f.open.Set(f.key, e.Value); err != nil {
			return err
		}
		f.size += len(f.key) + len(e.Value)
	}
	if f.size > fetchFileBytes {
		return f.finish()
	}
	return nil
}

func (f *fetchedFiles) finish() (err error) {
	if f.open != nil {
		err, f.open = f.open.Close(), nil
	}
	return err
}

func (f *fetchedFiles) discard() {
	_ = f.finish() // the file is about to go
	for _, path := range f.paths {
		os.Remove(path)
	}
}
