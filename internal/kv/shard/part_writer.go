package shard

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"

	"ledgerline/internal/base"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/store"
)

// A part's file ends with the first index that takes it beyond smallFileBytes. So a large index has files of its own,
// which its drop can delete whole, and small ones share theirs.
const smallFileBytes = 256 << 10

var errNotOffered = errors.New("the part's files are gone")

// A PartWriter makes one Part, on the parent's leader. It must be closed.
type PartWriter struct {
	part    Part
	files   sstFiles
	garbage tallies
	index   base.IndexID // of the last version
	key     []byte
}

// NewPartWriter begins a child's part of the snapshot, from State.Resume on.
func (p *Parent) NewPartWriter(child base.ShardID) *PartWriter {
	h := p.l.host
	part := Part{Shard: child, ID: rand.Int64() | 1, From: *p.State.Resume, Snapshot: p.State.CaughtUp, Source: h.transport.Self()}
	return &PartWriter{part: part, files: sstFiles{host: h}}
}

// Add is given the versions in the order of ReadSnapshot.
func (w *PartWriter) Add(v *Copied) error {
	if v.Index != w.index && w.files.size > smallFileBytes {
		if err := w.files.finishFile(); err != nil {
			return err
		}
	}
	if v.MayHide {
		w.garbage.add(v.Index, 1+len(v.Value)/store.StepBytes)
	}
	w.index, w.key = v.Index, v.AppendKey(w.key[:0], w.part.Shard, v.Index)
	return w.files.set(w.key, v.Value)
}

// Offer ends the part at a position that begins a key, and lets the child's replicas copy its files until Close.
// It returns nil if the part is empty. pace is called for each chunk that is sent, on any goroutine.
func (w *PartWriter) Offer(to *store.Position, pace func(bytes int)) (*Part, error) {
	if err := w.files.finishFile(); err != nil || len(w.files.paths) == 0 {
		return nil, err
	}
	w.part.To, w.part.Files, w.part.Garbage = to, len(w.files.paths), w.garbage
	w.files.host.offered.Store(w.part.ID, &offer{w.files.paths, pace})
	return &w.part, nil
}

// Close removes the files.
func (w *PartWriter) Close() {
	w.files.host.offered.Delete(w.part.ID)
	w.files.discard()
}

type offer struct {
	paths []string
	pace  func(bytes int)
}

type partFileRequest struct {
	Part   int64
	File   int
	Offset int64
}

func (r *partFileRequest) Wire(c *wire.Codec) {
	wire.Int(c, &r.Part)
	wire.Int(c, &r.File)
	wire.Int(c, &r.Offset)
}

type partFileChunk struct {
	Data []byte
	Last bool
}

func (k *partFileChunk) Wire(c *wire.Codec) {
	c.Bytes(&k.Data)
	c.Bool(&k.Last)
}

func (h *Host) findOffered(req *partFileRequest) (_ *offer, path string, _ error) {
	found, _ := h.offered.Load(req.Part)
	o, _ := found.(*offer)
	if o == nil || uint(req.File) >= uint(len(o.paths)) {
		return nil, "", errNotOffered
	}
	return o, o.paths[req.File], nil
}

func (h *Host) servePartFile(_ context.Context, _ base.NodeID, req *partFileRequest) (*partFileChunk, error) {
	o, path, err := h.findOffered(req)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, fetchPageBytes)
	n, err := file.ReadAt(data, req.Offset)
	if err != nil && err != io.EOF {
		return nil, err
	}
	o.pace(n)
	return &partFileChunk{data[:n], err == io.EOF}, nil
}
