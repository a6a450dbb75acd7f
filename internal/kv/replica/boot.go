package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"ledgerline/internal/base"
	"ledgerline/internal/base/async"
	"ledgerline/internal/base/fault"
	"ledgerline/internal/storage/disk"
	"ledgerline/internal/storage/raftlog"
)

const (
	// epochInterval is how often a node that is writing advances its disk epoch. A copy of its disk that
	// is older than this is recognized as stale.
	epochInterval = 5 * time.Second
	// cleanShutdownTimeout bounds the wait to record a clean shutdown in etcd, which may be stopping too.
	// Without that record, the next start is treated as one after a crash.
	cleanShutdownTimeout = 500 * time.Millisecond

	// LogDir, in Config.Dir, has the log.
	LogDir         = "log"
	segmentsPerLog = 8

	trustHint = "--trust-disk goes on without what was lost"
)

// ErrSuperseded reports that the peers ignore this process, until it starts again.
var ErrSuperseded = errors.New("another process has started as this node: a machine that was replaced must stay switched off")

// A DiskEpoch is a counter that a node increments on its disk, and then reports to etcd. A disk whose
// epoch is behind the node's last report is an old copy, or empty.
type DiskEpoch struct {
	Number uint64 // 0 until the node first starts
	Clean  bool   // the node shut down cleanly, and cast no vote or acknowledgement after it
}

// DiskEpochStore keeps one node's last report somewhere other than on its disk. Load and
// Report try until ctx ends.
type DiskEpochStore interface {
	ShunStore
	Load(ctx context.Context) (DiskEpoch, error)
	// Report records an epoch, unless a higher one is recorded already.
	Report(ctx context.Context, epoch DiskEpoch) error
}

// boot finds out whether the disk is current, and advances its epoch. Only then does it start the
// replicas, or their recovery.
func (h *Host) boot(ctx context.Context) error {
	if w := h.config.Witness; w != nil && w.file.unread != nil {
		return w.file.unread
	}
	reported, err := h.config.DiskEpochs.Load(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(h.clearSnapshots(), h.openLog()); err != nil {
		return err
	}
	onDisk := h.log.DiskEpoch()
	var (
		first   = reported.Number == 0 && onDisk == 0
		current = first || reported.Clean && onDisk == reported.Number
		old     = onDisk < reported.Number
	)
	if first {
		if err := h.bootstrap(); err != nil {
			return err
		}
	} else if old {
		slog.Warn("this disk is empty or an old copy: its replicas will catch up from their peers", "epoch", onDisk, "reported", reported.Number)
	}
	var groups []*Group
	for shard := range base.ShardID(h.config.Placement.ShardIDs()) {
		g, err := h.loadGroup(shard, first, old)
		if err != nil {
			return err
		} else if g != nil {
			groups = append(groups, g)
		}
	}
	if err := h.log.ForgetLostEnd(); err != nil { // each replica has recorded it
		return err
	}
	// It skips a number, which another process of this node may be about to report: see keepAdvancingEpoch.
	h.peers.startEpoch = max(onDisk, reported.Number) + 2
	if err := h.advanceEpoch(ctx, DiskEpoch{Number: h.peers.startEpoch}); err != nil {
		return err
	}
	if err := h.loadShunning(ctx); err != nil {
		return err
	}
	var witnessed map[base.ShardID]entryID
	if !first {
		witnessed = h.config.Witness.collect(ctx)
	}
	for _, g := range groups {
		g.mu.Lock()
		g.expect(witnessed[g.shard])
		if h.config.Placement.Gone(g.shard) && h.mustKeep(g.shard, g.applied) {
			g.enterPhase(dormant)
			g.mu.Unlock()
			continue
		}
		g.beginCatchUp()
		trusted := current && !g.state.LostData && !slices.Contains(h.config.Placement.Unfounded(), g.shard) && !g.logEnd().before(g.waived)
		if fault.On("replica.trust-disk") {
			trusted = true
		}
		if trusted {
			g.start()
		} else {
			g.beginRecovery(false, h.trustTicks())
			g.recovery.lacksReceipts = witnessed != nil
		}
		g.mu.Unlock()
	}
	return nil
}

// trustTicks returns the initial value of recovery.trustTicks for a replica that the node has started with.
func (h *Host) trustTicks() int {
	if h.config.TrustDisk {
		return startTicks
	}
	return 0
}

// openLog opens the log. A corrupt log is set aside. The new one has no epoch, which makes the disk count
// as old.
func (h *Host) openLog() (err error) {
	fs := h.config.FS
	config := raftlog.Config{
		FS: disk.Retrying(fs), Dir: fs.PathJoin(h.config.Dir, LogDir),
		SegmentBytes: h.config.MaxLogBytes / segmentsPerLog, CacheBytes: h.config.BacklogBytes / cacheDivisor,
		SyncInterval: h.commitLatency.syncInterval, AcceptLostEnd: h.config.TrustDisk,
		Synced: h.onLogSynced,
		Gather: h.beforeLogWrite, Failed: h.fail,
	}
	h.log, err = raftlog.Open(config)
	if !errors.Is(err, raftlog.ErrCorrupt) {
		return err
	}
	for shard := range h.shards {
		placement := h.config.Placement
		if sole := h.isSoleReplica(shard) || !placement.Gone(shard) && placement.HasOnlyCopy(h.self, shard); sole && !h.config.TrustDisk {
			return fmt.Errorf("%w, and no other node has shard %d; %s", err, shard, trustHint)
		}
	}
	aside := config.Dir + ".corrupt"
	slog.Error("setting the log aside", "error", err, "to", aside)
	if err := errors.Join(fs.RemoveAll(aside), fs.Rename(config.Dir, aside)); err != nil {
		return err
	}
	h.log, err = raftlog.Open(config)
	return err
}

func (h *Host) isSoleReplica(shard base.ShardID) bool {
	return slices.Equal(h.config.Placement.Replicas(shard), []base.NodeID{h.self})
}

// hasParent reports whether the disk has a shard that has been split. A parent is loaded before its children.
func (h *Host) hasParent() (has bool) {
	h.eachGroup(func(g *Group) { has = has || h.mustKeep(g.shard, g.applied) })
	return has
}

// bootstrap creates the replicas of which this node is a founder. That is safe only because no epoch was
// ever reported, which proves that the node has never sent a Raft message.
func (h *Host) bootstrap() error {
	for shard := range h.shards {
		if founders := h.config.Placement.Founders(shard); slices.Contains(founders, h.self) {
			if err := h.storeInitialState(shard, founders); err != nil {
				return err
			}
		}
	}
	return h.config.Store.Flush()
}

// loadGroup reconciles the log and the store of a shard. It returns nil if the
// shard has no replica here, and needs none.
func (h *Host) loadGroup(shard base.ShardID, first, old bool) (*Group, error) {
	applied, err := loadApplied(h.config.Store, appliedKey(shard))
	if err != nil {
		return nil, err
	}
	gone := h.config.Placement.Gone(shard)
	if gone && !h.mustKeep(shard, applied) {
		return nil, h.eraseAtStart(shard)
	}
	log := h.log.Group(raftlog.GroupID(shard))
	state, logged := log.State()
	if applied.blank() && !logged && !slices.Contains(h.config.Placement.Replicas(shard), h.self) {
		return nil, nil
	}
	unfounded := slices.Contains(h.config.Placement.Unfounded(), shard)
	if applied.blank() && unfounded {
		return nil, nil // foundShards creates it
	}
	state.LostData = state.LostData || old || applied.blank() || !logged && !first || !log.Continues(applied.index) || h.log.LostEnd()
	state.LostData = state.LostData && !unfounded
	if state.LostData && !gone && h.isSoleReplica(shard) {
		if applied.blank() && !h.hasParent() {
			return nil, fmt.Errorf("the disk has been emptied, and no other node has shard %d", shard)
		}
		if !h.config.TrustDisk {
			return nil, fmt.Errorf("the disk is an old copy, and no other node has shard %d; %s", shard, trustHint)
		}
	}
	g := h.addGroup(shard)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied, g.state = applied, state
	g.alignLog()
	g.log.Append(g.state, nil)
	return g, g.readLogMembers()
}

func (h *Host) advanceEpoch(ctx context.Context, epoch DiskEpoch) error {
	if err := h.log.SetDiskEpoch(epoch.Number); err != nil {
		return err
	}
	return h.config.DiskEpochs.Report(ctx, epoch)
}

// keepAdvancingEpoch advances the disk epoch while the log is being written to.
//
// It also notices that another process has started as this node, such as a machine that was replaced and
// has been switched on again. The peers ignore all but the latest to start. So the one that their
// messages reach must start again, and the other must leave it alone.
func (h *Host) keepAdvancingEpoch() {
	for lastEnd := h.log.End(); async.Sleep(h.ctx, epochInterval); {
		if h.log.End() == lastEnd && !h.isReached() || fault.On("replica.keep-epoch") {
			continue
		}
		reported, err := h.config.DiskEpochs.Load(h.ctx)
		if err != nil {
			return // the host is closing
		}
		if reported.Number > h.log.DiskEpoch() {
			if h.isReached() {
				h.fail(ErrSuperseded)
				return
			}
			continue
		}
		if h.log.End() == lastEnd {
			continue
		}
		if h.advanceEpoch(h.ctx, DiskEpoch{Number: h.log.DiskEpoch() + 1}) != nil {
			return // the host is closing, or its log has failed
		}
		lastEnd = h.log.End()
	}
}

// isReached reports whether some peer's messages have lately come to this process.
func (h *Host) isReached() bool {
	return slices.ContainsFunc(*h.peers.list.Load(), func(p *peer) bool {
		heard := p.heardAt.Load()
		return heard > 0 && h.ticks.Load()-heard <= goneTicks
	})
}

// recordCleanShutdown proves which copy of the disk is the last, so that the next start needs no
// recovery.
func (h *Host) recordCleanShutdown() {
	ctx, cancel := context.WithTimeout(context.Background(), cleanShutdownTimeout)
	defer cancel()
	if err := h.advanceEpoch(ctx, DiskEpoch{Number: h.log.DiskEpoch() + 1, Clean: true}); err != nil {
		slog.Info("the clean shutdown was not recorded", "error", err)
	}
}
