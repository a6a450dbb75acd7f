package shard

import (
	"context"
	"sync"
	"time"

	"ledgerline/internal/clock"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// holdsTimeout is the silence after which a node does not count as a holder.
const holdsTimeout = 3 * time.Second

var holdsMethod = transport.NewMethod[holdsRequest, holdsReply](64, "shard.holds")

type holdsRequest struct {
	Shard store.ShardID
	Piece piece
}

func (r *holdsRequest) Wire(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	r.Piece.Wire(c)
}

type holdsReply struct{ Held bool }

func (r *holdsReply) Wire(c *wire.Codec) { c.Bool(&r.Held) }

func (h *Host) serveHolds(_ context.Context, _ transport.NodeID, req *holdsRequest) (*holdsReply, error) {
	held, err := h.HasPiece(req.Shard, req.Piece.Index, req.Piece.Snapshot, req.Piece.Number)
	if err == ErrNoReplica {
		err = nil
	}
	return &holdsReply{held}, err
}

// Holders asks some nodes for a piece, and returns those that say they have it, and
// whether any gave no answer.
func (h *Host) Holders(ctx context.Context, shard store.ShardID, index store.IndexID, snapshot clock.Timestamp, number uint32, nodes []transport.NodeID) (holders []transport.NodeID, silence bool) {
	ctx, cancel := context.WithTimeout(ctx, holdsTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	for _, node := range nodes {
		asking.Go(func() {
			reply, err := holdsMethod.Call(ctx, h.transport, node, &holdsRequest{shard, piece{index, snapshot, number}})
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				silence = true
			} else if reply.Held {
				holders = append(holders, node)
			}
		})
	}
	asking.Wait()
	return holders, silence
}
