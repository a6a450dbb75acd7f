package backfill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/fault"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// pieceNumber is that of every piece: a shard's entries go in as one.
	pieceNumber = 0
	// maxDeliveries is how often a load offers its files to the replicas
	// before it fails, and has to make them again.
	maxDeliveries = 20
	// Once enough replicas have the files, the rest get as long again, or
	// leastCopyGrace if that is more, and so on while they take a file in that
	// time. One that misses them must fetch the entries later, which takes several
	// times as long, and applies nothing meanwhile.
	leastCopyGrace = 3 * time.Second
)

// A piece is one build's entries for one shard.
type piece struct {
	Shard    store.ShardID
	Index    store.IndexID
	Snapshot clock.Timestamp
}

func (p *piece) Wire(c *wire.Codec) {
	wire.Uint(c, &p.Shard)
	wire.Uint(c, &p.Index)
	wire.Int(c, &p.Snapshot)
}

// holders records which replicas of a shard have a piece.
type holders struct {
	self, leader transport.NodeID
	replicas     []transport.NodeID
	have         map[transport.NodeID]bool
}

// enough reports whether the piece may be logged. A majority keeps it through
// any failure that the log survives; the leader would stall the shard if it had
// to fetch it; and this node is the likeliest to verify it.
func (h *holders) enough() bool {
	count := 0
	for _, node := range h.replicas {
		if h.have[node] {
			count++
		}
	}
	return count > len(h.replicas)/2 && h.have[h.leader] && h.have[h.self]
}

// survey asks the shard who its replicas are now.
func (w *worker) survey(have map[transport.NodeID]bool) (*holders, error) {
	status, err := w.Txns.Status(w.ctx, w.shard)
	if err != nil {
		return nil, err
	}
	return &holders{self: w.Transport.Self(), leader: status.Node, replicas: status.Replicas, have: have}, nil
}

// adopt logs a piece that an earlier load has delivered, if there is one.
func (w *worker) adopt(p piece) (done bool, err error) {
	if held, err := w.Shards.HasPiece(p.Shard, p.Index, p.Snapshot, pieceNumber); !held {
		return false, err
	}
	h, err := w.survey(make(map[transport.NodeID]bool))
	if err != nil {
		return false, err
	}
	w.recount(p, h)
	if !h.enough() {
		return false, nil
	}
	return true, w.markIngested(p, h)
}

// recount asks the replicas whether they have a piece.
func (w *worker) recount(p piece, h *holders) {
	clear(h.have)
	holding, _ := w.Shards.Holders(w.ctx, p.Shard, p.Index, p.Snapshot, pieceNumber, h.replicas)
	for _, node := range holding {
		h.have[node] = true
	}
}

// distribute has the replicas ingest a piece's files, and then logs it.
func (w *worker) distribute(p piece, files []string) (err error) {
	defer addSince(&w.spent.Copying, time.Now())
	ctx := w.ctx
	have := make(map[transport.NodeID]bool)
	for range maxDeliveries {
		var h *holders
		if h, err = w.survey(have); err != nil {
			return err
		}
		if err = w.deliver(h, p, files); err == nil {
			fault.Reach("backfill.ingested")
			if err = w.markIngested(p, h); err != nil {
				w.recount(p, h)
			}
		}
		if err == nil || isFinal(err) || ctx.Err() != nil {
			break
		}
		sleep(ctx, retryPause)
	}
	return err
}

// markIngested logs a piece. The shard refuses if too many of those that have
// it have left, or lost it, meanwhile.
func (w *worker) markIngested(p piece, h *holders) error {
	holding := slices.DeleteFunc(slices.Clone(h.replicas), func(node transport.NodeID) bool { return !h.have[node] })
	return w.Txns.MarkIngested(w.ctx, p.Shard, p.Index, pieceNumber, holding...)
}

// deliver copies the files to all the replicas that lack them, side by side.
// It returns nil if enough have them afterwards.
func (w *worker) deliver(h *holders, p piece, files []string) error {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	began := time.Now()
	var lacking []transport.NodeID
	for _, node := range h.replicas {
		if !h.have[node] {
			lacking = append(lacking, node)
		}
	}
	var copies sync.WaitGroup
	var filesSent atomic.Int64
	var mu sync.Mutex
	failure := errors.New("too few replicas have the entries")
	for _, node := range lacking {
		copies.Go(func() {
			err := w.copyTo(ctx, node, p, files, &filesSent)
			mu.Lock()
			defer mu.Unlock()
			if h.have[node] = err == nil; err != nil && !isFinal(failure) {
				failure = fmt.Errorf("copying entries to node %d: %w", node, err)
			}
			if isFinal(err) {
				cancel()
			} else if h.enough() {
				go cancelWhenStill(ctx, cancel, &filesSent, max(time.Since(began), leastCopyGrace))
			}
		})
	}
	copies.Wait()
	if h.enough() && !isFinal(failure) {
		return nil
	}
	return failure
}

// cancelWhenStill ends ctx after the first period in which progress does not change.
func cancelWhenStill(ctx context.Context, cancel func(), progress *atomic.Int64, period time.Duration) {
	defer cancel()
	for seen := int64(-1); ctx.Err() == nil && progress.Load() != seen; {
		seen = progress.Load()
		sleep(ctx, period)
	}
}
