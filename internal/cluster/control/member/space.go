package member

import (
	"context"
	"log/slog"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"ledgerline/internal/base/fault"
)

// etcd's own quota is switched off. Once it is reached, etcd refuses every write,
// including the lease renewals that keep the cluster serving and the DROP that would
// free space. Our quota refuses only the statements that add to the control data
// (control.Plane.CheckQuota), and this file keeps history from counting against it.

const (
	quotaBytes = 512 << 20
	// maxHistoryBytes is how much the database may grow between two compactions.
	maxHistoryBytes = 32 << 20
	// A member defragments its file when over half of it is free, and at least
	// minReclaimedBytes. That is more than a compaction frees under a steady load,
	// since those pages are soon used again, and the member stalls while it copies.
	minReclaimedBytes = 4 * maxHistoryBytes

	// headroomBytes of disk are allocated beyond the pages that the database uses. If another program fills
	// the disk, etcd's writes then succeed until the node has noticed, and has given up its ballast.
	headroomBytes = 256 << 10

	// spaceInterval is how often a member looks at its size, which costs no I/O.
	spaceInterval = 250 * time.Millisecond
	// reclaimTimeout bounds one round's proposals.
	reclaimTimeout = 30 * time.Second
	// defragmentRetry spaces out attempts that fail, as they do on a full disk.
	defragmentRetry = time.Minute
)

// Quota returns how many bytes of the embedded etcd may be in use before the cluster
// refuses new tables and indexes.
func Quota() int64 {
	if fault.On("etcd.small-quota") {
		return 4 << 20
	}
	return quotaBytes
}

// A compactor compacts and defragments one member's database according to its size.
type compactor struct {
	*server
	leastInUse         int64 // the fewest bytes in use since the last compaction
	overQuota          bool  // as last logged
	defragmentFailedAt time.Time
	allocatedFor       int64 // the database's size when its headroom was last allocated
}

// manageSpace runs until ctx ends.
func (s *server) manageSpace(ctx context.Context) {
	k := compactor{server: s}
	for k.allocateHeadroom(); sleep(ctx, spaceInterval); k.allocateHeadroom() {
		if s.isLeader() {
			k.reclaim(ctx)
		}
		k.defragment()
		k.logQuota()
	}
}

// reclaim has the leader propose a compaction, which every member then applies. One that fails is
// tried again in the next round.
func (k *compactor) reclaim(ctx context.Context) {
	if after := k.compactAfter.Load(); after != nil && time.Now().Before(*after) {
		return
	}
	ctx, cancel := k.whileLeading(ctx)
	defer cancel()
	ctx, cancel = context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	inUse := k.etcd.Backend().SizeInUse()
	k.leastInUse = min(k.leastInUse, inUse)
	if inUse > min(k.leastInUse+maxHistoryBytes, Quota()) {
		// A watcher that is behind reads the present state instead (control.Plane.Watch).
		_, err := k.etcd.Compact(ctx, &pb.CompactionRequest{Revision: k.etcd.KV().Rev(), Physical: true})
		if err == nil {
			k.leastInUse = k.etcd.Backend().SizeInUse()
		}
	}
}

func (k *compactor) defragment() {
	backend := k.etcd.Backend()
	size, inUse := backend.Size(), backend.SizeInUse()
	if size-inUse < max(inUse, minReclaimedBytes) || time.Since(k.defragmentFailedAt) < defragmentRetry {
		return
	}
	if err := k.etcd.Defragment(); err != nil {
		k.defragmentFailedAt = time.Now()
		slog.Warn("cannot defragment etcd's database for now", "error", err)
		return
	}
	slog.Info("defragmented etcd's database", "bytes_before", size, "bytes", k.etcd.Backend().Size())
}

// allocateHeadroom leaves the file's length as it is. If it fails, the next round tries again.
func (k *compactor) allocateHeadroom() {
	size := k.etcd.Backend().Size()
	if size == k.allocatedFor {
		return
	}
	file, err := os.OpenFile(k.etcd.Cfg.BackendPath(), os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if fileutil.Preallocate(file, size+headroomBytes, false) == nil {
		k.allocatedFor = size
	}
}

func (k *compactor) logQuota() {
	inUse := k.etcd.Backend().SizeInUse()
	over := inUse > Quota()
	switch {
	case over && !k.overQuota:
		slog.Warn("the control data has filled its quota; new tables and indexes are refused until it shrinks", "bytes", inUse, "quota", Quota())
	case !over && k.overQuota:
		slog.Info("the control data is within its quota again", "bytes", inUse, "quota", Quota())
	}
	k.overQuota = over
}
