package shard

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/kv/shardapi"
	"ledgerline/internal/net/transport"
	"ledgerline/internal/storage/store"
)

const (
	// fetchPageBytes keeps a page small enough to share a connection with requests.
	fetchPageBytes = 128 << 10
	// fetchFileBytes is the size at which a fetch starts another file.
	fetchFileBytes = 64 << 20
	// fetchRetryPause separates rounds of asking every peer for an SST set.
	fetchRetryPause = 200 * time.Millisecond
	// warnRounds is after how many such rounds a replica says what it waits for.
	warnRounds = 50
	// holdsTimeout is how long a node has to say that it holds an SST set.
	holdsTimeout = 3 * time.Second
)

var errLacksSSTSet = errors.New("the peer lacks the SST set")

var (
	fetchMethod = transport.NewMethod[fetchRequest, fetchReply](39, "shard.fetch")
	holdsMethod = transport.NewMethod[fetchRequest, fetchReply](64, "shard.holds") // its reply sets only Held
)

type fetchRequest struct {
	Shard  base.ShardID
	SSTSet sstSet
	From   []byte
}

func (r *fetchRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.SSTSet.Wire(c)
	c.Bytes(&r.From)
}

type fetchReply struct {
	Removed bool // the index has been removed, so the set is no longer needed
	Held    bool // the peer had the set when it read this page
	shardapi.Page
}

func (r *fetchReply) Wire(c *wire.Codec) {
	c.Bool(&r.Removed)
	c.Bool(&r.Held)
	r.Page.Wire(c)
}

// Holds implements replica.Machine.
func (m *machine) Holds(entry []byte) bool {
	set, err := sideloadOf(entry)
	return err == nil && m.ingester.mayAppend(set.sstSet)
}

// Fetch implements replica.Machine.
func (m *machine) Fetch(ctx context.Context, entry []byte) error {
	set, err := sideloadOf(entry)
	if err != nil {
		return err
	}
	return m.ingester.secure(ctx, set)
}

// A sideload is the SST set that a command refers to.
type sideload struct {
	sstSet
	part *Part // nil for a build's
}

func sideloadOf(entry []byte) (sideload, error) {
	var cmd command
	if err := wire.Unmarshal(entry, &cmd); err != nil || cmd.SSTSet == nil {
		return sideload{}, wire.ErrMalformed
	}
	return sideload{*cmd.SSTSet, cmd.Part}, nil
}

// secure makes one try at fetching a set, if this replica needs it.
func (g *ingester) secure(ctx context.Context, set sideload) error {
	if ended, expected := g.expected.Load(set.sstSet); expected {
		fault.Reach("shard.await-sst-set")
		select {
		case <-ended.(chan struct{}):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	g.mu.Lock()
	needed, err := g.needsLocked(set.sstSet)
	g.mu.Unlock()
	if err != nil || !needed {
		return err
	}
	return g.fetchFromAnyPeer(ctx, set)
}

// obtain returns once this replica holds the set whose entry it is applying. Normally it has
// held the set since before it logged the entry. But a data directory may have been restored
// with a store that is older than its log, and would then serve an index that lacks entries.
func (g *ingester) obtain(ctx context.Context, set sideload) error {
	for round := 1; ; round++ {
		if held, err := g.holds(set.sstSet); err != nil || held {
			return err
		}
		if round == 1 {
			g.group.AwaitsData(true)
			defer g.group.AwaitsData(false)
		}
		err := g.fetchFromAnyPeer(ctx, set)
		if err == nil {
			return nil
		}
		if round%warnRounds == 0 {
			slog.Warn("a replica applies nothing until a peer gives it an index's entries, which its store has lost", "shard", g.shard, "error", err)
		}
		select {
		case <-time.After(fetchRetryPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// fetchFromAnyPeer asks each peer once. The leader is sure to have the set, but it comes
// last because it has the shard's traffic to serve.
func (g *ingester) fetchFromAnyPeer(ctx context.Context, set sideload) error {
	fetch := func(peer base.NodeID) error { return g.fetch(ctx, peer, set.sstSet) }
	if set.part != nil {
		if g.copyPart(ctx, set.part) == nil {
			return nil
		}
		fetch = func(peer base.NodeID) error { return g.fetchPart(ctx, peer, set.part) }
	}
	fault.Reach("shard.fetch-sst-set")
	leader := g.group.Leader()
	peers := slices.DeleteFunc(g.group.Peers(), func(peer base.NodeID) bool { return peer == leader })
	if leader != 0 && leader != g.host.transport.Self() {
		peers = append(peers, leader)
	}
	err := errLacksSSTSet
	for _, peer := range peers {
		err = fetch(peer)
		if err == nil {
			break
		}
	}
	return err
}

// fetch copies all of a build's entries that a peer holds. The peer's GC may have removed
// some, but only those under later versions, which this replica's log will bring too.
func (g *ingester) fetch(ctx context.Context, peer base.NodeID, set sstSet) error {
	files := sstFiles{host: g.host}
	defer files.discard()
	var key []byte
	for req := (fetchRequest{Shard: g.shard, SSTSet: set}); ; {
		reply, err := fetchMethod.Call(ctx, g.host.transport, peer, &req)
		if err != nil {
			return err
		}
		if reply.Removed {
			// The index's removal is committed, so nobody will read it here either. The
			// marker alone lets this replica's log go on to that entry.
			files.discard()
			return g.ingestFetched(ctx, set, &files)
		}
		if !reply.Held {
			return errLacksSSTSet
		}
		for _, e := range reply.Entries {
			key = store.VersionKey(key[:0], g.shard, set.Index, e.Key, set.Snapshot)
			if err := files.set(key, e.Value); err != nil {
				return err
			}
		}
		if reply.Resume == nil || files.size > fetchFileBytes {
			if err := files.finishFile(); err != nil {
				return err
			}
		}
		if reply.Resume == nil {
			return g.ingestFetched(ctx, set, &files)
		}
		req.From = reply.Resume
	}
}

func (g *ingester) ingestFetched(ctx context.Context, set sstSet, files *sstFiles) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	// The backfill may have delivered the set's files meanwhile.
	if needed, err := g.needsLocked(set); err != nil || !needed {
		return err
	}
	return g.ingestLocked(ctx, set, files)
}

// readSetState sets a reply's Held and Removed.
func readSetState(reader *store.Reader, req *fetchRequest, reply *fetchReply) (err error) {
	if _, reply.Held, err = reader.Record(req.SSTSet.markerKey(req.Shard)); err != nil {
		return err
	}
	record, found, err := reader.Record(indexKey(req.Shard, req.SSTSet.Index))
	if !found {
		return err
	}
	var index indexState
	err = wire.Unmarshal(record, &index)
	reply.Removed = index.Phase == removed
	return err
}

// serveFetch answers with the entries of a set from a key on. It needs no machine, since a broken replica may
// have the only copy. One Reader shows the marker, the index's phase and the entries as of one moment.
func (h *Host) serveFetch(_ context.Context, _ base.NodeID, req *fetchRequest) (*fetchReply, error) {
	reader, err := h.store.NewReader(req.Shard)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	set, reply := req.SSTSet, new(fetchReply)
	if err := readSetState(reader, req, reply); err != nil || !reply.Held || reply.Removed {
		return reply, err
	}
	cursor := reader.Scan(set.Index, req.From, nil, set.Snapshot, false)
	for size := 0; cursor.Step(); size += len(cursor.Key) + len(cursor.Value) {
		if size > fetchPageBytes {
			reply.Resume = bytes.Clone(cursor.Key)
			break
		}
		if cursor.Live && cursor.Time == set.Snapshot {
			reply.Entries = append(reply.Entries, shardapi.Entry{Key: bytes.Clone(cursor.Key), Value: bytes.Clone(cursor.Value)})
		}
	}
	return reply, cursor.Err()
}

func (h *Host) serveHolds(_ context.Context, _ base.NodeID, req *fetchRequest) (*fetchReply, error) {
	held, err := h.HasSSTSet(req.Shard, req.SSTSet.Index, req.SSTSet.Snapshot)
	if err == ErrNoReplica {
		err = nil
	}
	return &fetchReply{Held: held}, err
}

// SSTSetHolders returns those of some nodes that say that they hold an SST set durably.
func (h *Host) SSTSetHolders(ctx context.Context, shard base.ShardID, index base.IndexID, snapshot base.Timestamp, nodes []base.NodeID) (holders []base.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := holdsMethod.Call(ctx, h.transport, node, &fetchRequest{Shard: shard, SSTSet: sstSet{index, snapshot}})
			mu.Lock()
			defer mu.Unlock()
			if err == nil && reply.Held {
				holders = append(holders, node)
			}
		})
	}
	calls.Wait()
	return holders
}

// RemovedOn reports whether a node's replica of a shard has applied the removal of an index.
func (h *Host) RemovedOn(ctx context.Context, node base.NodeID, shard base.ShardID, index base.IndexID) (bool, error) {
	reply, err := fetchMethod.Call(ctx, h.transport, node, &fetchRequest{Shard: shard, SSTSet: sstSet{Index: index}})
	return err == nil && reply.Removed, err
}

// DiscardRemoved deletes a shard's part of an index ahead of the log, once RemovedOn has reported it. This node
// may still lead without having applied the removal, so its reads are refused from here on. A restart
// may forget that, because a replica applies all committed entries before it leads again.
func (h *Host) DiscardRemoved(ctx context.Context, shard base.ShardID, index base.IndexID) error {
	h.discarded.Store(store.Part{Shard: shard, Index: index}, nil)
	h.hasDiscarded.Store(true)
	return h.store.Discard(ctx, shard, index)
}

func (h *Host) isDiscarded(shard base.ShardID, index base.IndexID) (discarded bool) {
	if h.hasDiscarded.Load() {
		_, discarded = h.discarded.Load(store.Part{Shard: shard, Index: index})
	}
	return discarded
}
