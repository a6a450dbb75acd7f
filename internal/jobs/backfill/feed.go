package backfill

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/jobs/backfill/bulk"
	"ledgerline/internal/kv/shard"
)

// feedBytes is how much one node must have for a destination before it comes in a feed: a stream from that node's worker
// process to the sort. Less costs the nodes less in pages than a connection would.
const feedBytes = 512 << 10

// A feedRequest opens a feed of all that some source shards have for one destination.
type feedRequest struct {
	Job         jobID
	Sources     []base.ShardID
	Destination base.ShardID
	Secret      []byte // see handover.go
}

func (r *feedRequest) Wire(c *wire.Codec) {
	r.Job.Wire(c)
	wire.Slice(c, &r.Sources, wire.Uint[base.ShardID])
	wire.Uint(c, &r.Destination)
	c.Bytes(&r.Secret)
}

// feed is pull by a stream. Each page that it hands to the worker pool has a worker read some more of that.
func (g *gatherer) feed(ctx context.Context, node base.NodeID, sources []base.ShardID) error {
	local := g.worker.local
	stream, err := feedStream.Open(ctx, g.worker.Transport, node)
	if err != nil {
		return err
	}
	defer stream.Close()
	request := feedRequest{Job: local.id, Sources: sources, Destination: g.worker.shard}
	h, err := local.service.sendRequest(stream, &request, &request.Secret)
	if err != nil {
		return err
	}
	feed, err := g.sort.OpenFeed(h.Peer)
	if err != nil {
		return err
	}
	defer feed.Close()
	for receipts := make(chan bulk.Receipt, 1); ; {
		if err := g.deliver(ctx, &page{feed: feed, receipts: receipts}); err != nil {
			return err
		}
		select {
		case receipt := <-receipts:
			local.pulledBytes.Add(receipt.Bytes)
			if receipt.Problem != "" {
				return errors.New(receipt.Problem)
			} else if err := h.moved(0, receipt.Bytes); err != nil || receipt.Ended {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// handleFeed reports no error. The caller sees the stream end early, and asks for pages, whose reply says why.
func (s *Service) handleFeed(ctx context.Context, _ base.NodeID, stream net.Conn) {
	_, err := shard.UnlessSidelined(ctx, s.config.Shards, func(ctx context.Context) (*wire.Empty, error) { return nil, s.serveFeed(ctx, stream) })
	if err != nil {
		slog.Debug("backfill: a feed ended early", "error", err)
	}
}

func (s *Service) serveFeed(ctx context.Context, stream net.Conn) error {
	var request feedRequest
	h, err := receiveRequest(stream, &request, &request.Secret)
	if err != nil {
		return err
	}
	local := s.find(request.Job)
	if local == nil {
		return errNoJob
	}
	defer context.AfterFunc(local.ctx, func() { stream.Close() })() // the caller may have stopped reading for good
	scans, err := local.scansOf(ctx, request.Sources)
	if err != nil {
		return err
	}
	fault.Reach("backfill.feed")
	session, err := s.openTransfer(ctx, h, local.isFullPace)
	if err != nil {
		return err
	}
	defer session.Close()
	for next := new(pagePosition); next != nil; {
		p, err := local.findPage(scans, request.Destination, next.Blocks, extentPageBytes)
		if err == nil && len(p.Blocks)+len(p.extents) > 0 {
			err = session.SendBlocks(p.blockData(), p.extents)
		}
		if err != nil {
			return err
		}
		next = p.Next
	}
	return session.SendBlocks(nil, nil)
}
