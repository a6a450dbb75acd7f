package shard

import (
	"bytes"
	"context"
	"errors"
	"os"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/store"
)

// A parent's snapshot reaches a child as SST sets, as a build's entries do (ingest.go): each replica ingests the files,
// and the log has only a sideloaded entry. The node that has written the files offers them for a moment. A replica
// that comes later fetches the same range of keys from a peer. That peer's GC may have removed some versions, but only
// together with the tombstone that hides them, or under a later version, which this replica's log will bring.
// So a part ends only between two keys.

// These belong to format version 6. Each is safe to repeat.
var (
	// LogPartMethod has a child's leader log a part. It is then as durable as any committed write.
	LogPartMethod = transport.NewMethod[Part, shardapi.Redirect](244, "shard.log-part").FailFast()

	copyPartMethod     = transport.NewMethod[Part, wire.Empty](245, "shard.copy-part").FailFast()
	partFileMethod     = transport.NewMethod[partFileRequest, partFileChunk](246, "shard.part-file")
	partVersionsMethod = transport.NewMethod[Part, partVersions](247, "shard.part-versions")
)

// A Part is a child's share of a range of its parent's keys.
type Part struct {
	Shard    base.ShardID
	ID       int64 // random, and positive
	From     store.Position
	To       *store.Position // nil at the end
	Snapshot base.Timestamp  // no version is newer
	Source   base.NodeID     // which offers the files
	Files    int
	Garbage  []tally
}

// Wire implements wire.Message.
func (p *Part) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Shard)
	wire.Int(c, &p.ID)
	p.From.Wire(c)
	wire.Optional(c, &p.To)
	wire.Int(c, &p.Snapshot)
	wire.Uint(c, &p.Source)
	wire.Int(c, &p.Files)
	wire.Messages(c, &p.Garbage)
}

func (p *Part) set() sstSet { return sstSet{FromParent, base.Timestamp(p.ID)} }

// partVersions are some of a part's versions, under their stored keys.
type partVersions struct {
	Entries []shardapi.Entry
	Next    *store.Position // nil at the part's end
}

func (v *partVersions) Wire(c *wire.Codec) {
	wire.Messages(c, &v.Entries)
	wire.Optional(c, &v.Next)
}

func (h *Host) handleParts() {
	t := h.transport
	LogPartMethod.Handle(t, func(ctx context.Context, _ base.NodeID, p *Part) (*shardapi.Redirect, error) {
		return atLeader(h, p.Shard, func(l *leader) (*shardapi.Redirect, error) { return new(shardapi.Redirect), l.logPart(ctx, p) })
	})
	copyPartMethod.Handle(t, func(ctx context.Context, _ base.NodeID, p *Part) (*wire.Empty, error) {
		return nil, h.withReplica(p.Shard, func(m *machine) error { return m.ingester.copyPart(ctx, p) })
	})
	partFileMethod.Handle(t, forJobs(h, h.servePartFile))
	partVersionsMethod.Handle(t, forJobs(h, h.servePartVersions))
}

// CopyPart has a node's replica ingest a part that this node offers.
func (h *Host) CopyPart(ctx context.Context, node base.NodeID, p *Part) error {
	_, err := copyPartMethod.Call(ctx, h.transport, node, p)
	return err
}

func (l *leader) logPart(ctx context.Context, p *Part) error {
	set := sideload{p.set(), p}
	err := l.runUnlocking(func() error { return l.ingester.secure(ctx, set) })
	if l.group.OutOfSpace() || disk.IsFull(err) {
		return errDiskFull
	} else if err != nil {
		return err
	}
	refused, err := l.logSSTSet(ctx, set)
	if err == nil && refused && l.state.filling {
		return errLacksSSTSet
	}
	return err
}

// applyPart tells GC of the garbage in a part.
func (a *applier) applyPart(p *Part) {
	for _, t := range p.Garbage {
		a.hidden.add(t.Index, t.Count)
	}
	a.latest = max(a.latest, p.Snapshot)
}

// copyPart ingests a part from the files that its source offers.
func (g *ingester) copyPart(ctx context.Context, p *Part) error {
	files := sstFiles{host: g.host}
	defer files.discard()
	for i := range p.Files {
		path := files.newPath()
		if err := g.copyPartFile(ctx, p, i, path); err != nil {
			return err
		}
		if err := g.host.store.ScrubTable(ctx, path); err != nil {
			return errors.New(err.Error()) // the store itself is not corrupt
		}
	}
	return g.ingestFetched(ctx, p.set(), &files)
}

func (g *ingester) copyPartFile(ctx context.Context, p *Part, number int, path string) (err error) {
	req := partFileRequest{Part: p.ID, File: number}
	if p.Source == g.host.transport.Self() {
		_, offered, err := g.host.findOffered(&req)
		if err != nil {
			return err
		}
		return os.Link(offered, path) // Pebble consumes what it ingests
	}
	file, err := store.CreateTable(disk.JobFS, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for g.lifetime.Err() == nil {
		chunk, err := partFileMethod.Call(ctx, g.host.transport, p.Source, &req)
		if err != nil {
			return err
		}
		if _, err := file.Write(chunk.Data); err != nil {
			return err
		}
		if chunk.Last {
			return file.Sync()
		}
		req.Offset += int64(len(chunk.Data))
	}
	return ErrNoReplica
}

// fetchPart ingests a part from the store of a peer that holds it.
func (g *ingester) fetchPart(ctx context.Context, peer base.NodeID, p *Part) error {
	files := sstFiles{host: g.host}
	defer files.discard()
	for rest := *p; ; {
		reply, err := partVersionsMethod.Call(ctx, g.host.transport, peer, &rest)
		if err != nil {
			return err
		}
		for _, e := range reply.Entries {
			if err := files.set(e.Key, e.Value); err != nil {
				return err
			}
		}
		if reply.Next == nil {
			break
		}
		rest.From = *reply.Next
	}
	if err := files.finishFile(); err != nil {
		return err
	}
	fault.Reach("shard.fetched-part")
	return g.ingestFetched(ctx, p.set(), &files)
}

// servePartVersions is serveFetch for a part.
func (h *Host) servePartVersions(_ context.Context, _ base.NodeID, p *Part) (*partVersions, error) {
	reader, err := h.store.NewReader(p.Shard)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	if _, held, err := reader.Record(p.set().markerKey(p.Shard)); !held {
		return nil, errors.Join(errLacksSSTSet, err)
	}
	reply := new(partVersions)
	next, err := reader.History(p.From, 0, p.Snapshot, fetchPageBytes, func(index base.IndexID, v store.Version) {
		if p.To.IsAfter(index, v.Key) {
			reply.Entries = append(reply.Entries, shardapi.Entry{Key: v.AppendKey(nil, p.Shard, index), Value: bytes.Clone(v.Value)})
		}
	})
	if next != nil && p.To.IsAfter(next.Index, next.Key) {
		reply.Next = next
	}
	return reply, err
}
