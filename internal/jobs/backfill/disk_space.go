package backfill

import (
	"context"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"ledgerline/internal/base"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/base/pgerr"
	"ledgerline/internal/base/wire"
	"ledgerline/internal/storage/disk"
)

// diskSpaceFactor allows each replica twice the size of its index. The second half is for
// entries in transit, and later for the compaction that rewrites the files.
const diskSpaceFactor = 2

// diskSpaceTimeout bounds the wait for a node whose disk hangs. A build that has no room fails later anyway.
const diskSpaceTimeout = 10 * time.Second

var errCannotLoad = pgerr.New(pgerr.DiskFull, "could not store the index: no space left on device")

// A diskSpaceRequest fails unless the node has enough free disk space for its part of an index.
type diskSpaceRequest struct{ IndexBytes int64 }

func (r *diskSpaceRequest) Wire(c *wire.Codec) { wire.Int(c, &r.IndexBytes) }

func (s *Service) checkDiskSpace(ctx context.Context, indexBytes int64) error {
	ctx, cancel := context.WithTimeout(ctx, diskSpaceTimeout)
	defer cancel()
	nodes := hosts(s.config.Placement, allShards(s.config.Placement))
	for _, answer := range diskSpaceMethod.CallAll(ctx, s.config.Transport, nodes, &diskSpaceRequest{indexBytes}) {
		if pgerr.Is(answer.Err, pgerr.DiskFull) {
			return answer.Err
		}
	}
	return nil
}

func (s *Service) handleDiskSpace(_ context.Context, request *diskSpaceRequest) (*wire.Empty, error) {
	usage, err := disk.FS.GetDiskUsage(s.config.Dir)
	if err != nil {
		return nil, err
	}
	if fault.On("backfill.small-disk") {
		usage.AvailBytes = 0
	}
	placement, self := s.config.Placement, s.config.Transport.Self()
	layout, share := placement.Layout(), 0.0
	for _, shard := range layout.Live() {
		if slices.Contains(placement.Replicas(shard), self) {
			share += layout.Range(shard).Share()
		}
	}
	if need := uint64(diskSpaceFactor * float64(request.IndexBytes) * share); disk.Spare(usage) <= need {
		return nil, pgerr.New(pgerr.DiskFull, "not enough disk space to build the index").
			WithDetail("Node %d needs about %s, and has %s free beyond its reserve.", self, humanize.IBytes(need), humanize.IBytes(disk.Spare(usage)))
	}
	return &wire.Empty{}, nil
}

// onlyCopyIsFull reports whether a shard has no replica but this node's, and the disk has nothing to spare.
// A load would then wait for space, in the store or in the log, where nothing can interrupt it.
func (s *Service) onlyCopyIsFull(shard base.ShardID) bool {
	if !slices.Equal(s.config.Placement.Replicas(shard), []base.NodeID{s.config.Transport.Self()}) {
		return false
	}
	usage, err := disk.FS.GetDiskUsage(s.config.Dir)
	return err == nil && disk.Spare(usage) == 0
}
