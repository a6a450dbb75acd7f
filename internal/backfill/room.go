package backfill

import (
	"context"
	"slices"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/disk"
	"ledgerline/internal/fault"
	"ledgerline/internal/pgerr"
	"ledgerline/internal/wire"
)

const (
	// roomFactor allows, for each replica, the index and as much again: for
	// entries in transit, and then for the compaction that rewrites the files.
	roomFactor = 2
	// reserveBytes of disk stay free for the log, however large the index.
	reserveBytes = 64 << 20
)

// A roomRequest fails unless the node has disk for its part of an index.
type roomRequest struct{ IndexBytes int64 }

func (r *roomRequest) Wire(c *wire.Codec) { wire.Int(c, &r.IndexBytes) }

func (s *Service) checkRoom(ctx context.Context, indexBytes int64) error {
	nodes := hosts(s.config.Placement, allShards(s.config.Placement))
	for _, answer := range roomMethod.CallAll(ctx, s.config.Transport, nodes, &roomRequest{indexBytes}) {
		if pgerr.Is(answer.Err, pgerr.DiskFull) {
			return answer.Err
		}
	}
	return nil
}

func (s *Service) handleRoom(_ context.Context, request *roomRequest) (*wire.Empty, error) {
	usage, err := disk.FS.GetDiskUsage(s.config.Dir)
	if err != nil {
		return nil, err
	}
	if fault.On("backfill.small-disk") {
		usage.AvailBytes = reserveBytes
	}
	placement, self := s.config.Placement, s.config.Transport.Self()
	var replicas int64
	for _, shard := range allShards(placement) {
		if slices.Contains(placement.Replicas(shard), self) {
			replicas++
		}
	}
	if need := uint64(roomFactor*request.IndexBytes*replicas/int64(placement.Shards()) + reserveBytes); usage.AvailBytes < need {
		return nil, pgerr.New(pgerr.DiskFull, "not enough disk space to build the index").
			WithDetail("Node %d needs about %s, and has %s free.", self, humanize.IBytes(need), humanize.IBytes(usage.AvailBytes))
	}
	return &wire.Empty{}, nil
}
