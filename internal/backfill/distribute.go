package backfill

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
	// maxDeliveries is how often a load asks the replicas before it fails.
	maxDeliveries = 20
	// Once enough replicas have the piece, the rest get as long again, or
	// leastGrace if that is more. One that misses it must fetch the entries.
	leastGrace = 3 * time.Second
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
// to fetch it; and this node is about to verify it.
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
	status, err := w.Txns.Status(w.job.ctx, w.shard)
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
	for _, node := range h.replicas {
		reply, err := holdsMethod.Call(w.job.ctx, w.Transport, node, &p)
		h.have[node] = err == nil && reply.Held
	}
	if !h.enough() {
		return false, nil
	}
	return true, w.Txns.MarkIngested(w.job.ctx, p.Shard, p.Index, pieceNumber)
}

type holdsReply struct{ Held bool }

func (r *holdsReply) Wire(c *wire.Codec) { c.Bool(&r.Held) }

func (s *Service) handleHolds(_ context.Context, _ transport.NodeID, p *piece) (*holdsReply, error) {
	held, err := s.config.Shards.HasPiece(p.Shard, p.Index, p.Snapshot, pieceNumber)
	return &holdsReply{Held: held}, err
}

// distribute has the replicas make a piece, and then logs it unless it is empty.
func (w *worker) distribute(p piece, from scans) (err error) {
	ctx := w.job.ctx
	have := make(map[transport.NodeID]bool)
	for range maxDeliveries {
		var h *holders
		if h, err = w.survey(have); err != nil {
			return err
		}
		if err = w.deliver(h, from); err == nil && w.installed {
			fault.Reach("backfill.ingested")
			err = w.Txns.MarkIngested(ctx, p.Shard, p.Index, pieceNumber)
		}
		if err == nil || isFinal(err) || ctx.Err() != nil {
			break
		}
		sleep(ctx, retryPause)
	}
	return err
}

// deliver has all the replicas that lack the piece make it, side by side, and
// returns nil if enough have it afterwards.
func (w *worker) deliver(h *holders, from scans) error {
	ctx, cancel := context.WithCancel(w.job.ctx)
	defer cancel()
	began := time.Now()
	steering := Steering{Paused: w.job.resumed.Load() != nil, FullPace: w.job.fullPace.Load()}
	request := &taskRequest{
		Order: order{ID: w.job.id, Table: w.job.table, Steering: steering},
		Step:  pieceStep, Shard: w.shard, Scans: from,
	}
	var lacking []transport.NodeID
	for _, node := range h.replicas {
		if !h.have[node] {
			lacking = append(lacking, node)
		}
	}
	var calls sync.WaitGroup
	var mu sync.Mutex
	failure := errors.New("too few replicas have the entries")
	for _, node := range lacking {
		calls.Go(func() {
			made, err := taskMethod.Call(ctx, w.Transport, node, request)
			mu.Lock()
			defer mu.Unlock()
			if h.have[node] = err == nil; err == nil {
				w.installed = w.installed || made.Rows > 0
			} else if !isFinal(failure) {
				failure = fmt.Errorf("making files on node %d: %w", node, err)
			}
			if isFinal(err) {
				cancel()
			} else if h.enough() {
				time.AfterFunc(max(time.Since(began), leastGrace), cancel)
			}
		})
	}
	calls.Wait()
	if h.enough() && !isFinal(failure) {
		return nil
	}
	return failure
}
