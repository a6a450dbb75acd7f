package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/disk"
	"ledgerline/internal/fault"
	"ledgerline/internal/raftlog"
	"ledgerline/internal/store"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

const (
	// stampInterval is how old a copy of a busy disk must be to be known for one.
	stampInterval = 5 * time.Second
	// sealTimeout bounds a clean stop's wait for the control plane, which may
	// be stopping too. Without a seal the next start is as after a crash.
	sealTimeout = 500 * time.Millisecond

	segmentsPerLog = 8

	trustHint = "--trust-disk goes on without what was lost"
)

// A Stamp is a number that a node raises on its disk, and then reports. A disk
// that is behind its node's last report is an old copy, or empty.
type Stamp struct {
	Number uint64 // 0 until the node first starts
	Sealed bool   // the node stopped cleanly, and promised nothing after it
}

// Stamps keeps one node's last report somewhere other than on its disk. Both
// methods try until ctx ends.
type Stamps interface {
	Load(ctx context.Context) (Stamp, error)
	// Report records a stamp, unless a higher one is there.
	Report(ctx context.Context, stamp Stamp) error
}

// boot judges the disk, stamps it, and only then lets the replicas speak.
func (h *Host) boot(ctx context.Context) error {
	reported, err := h.config.Stamps.Load(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(h.clearSnapshots(), h.openLog()); err != nil {
		return err
	}
	onDisk := h.log.Stamp()
	var (
		first   = reported.Number == 0 && onDisk == 0
		current = first || reported.Sealed && onDisk == reported.Number
		old     = onDisk < reported.Number
	)
	if first {
		if err := h.found(); err != nil {
			return err
		}
	} else if old {
		slog.Warn("this disk is empty or an old copy: its replicas will catch up from their peers", "stamp", onDisk, "reported", reported.Number)
	}
	var groups []*Group
	for shard := range store.ShardID(len(h.groups)) {
		g, err := h.load(shard, first, old)
		if err != nil {
			return err
		} else if g != nil {
			groups = append(groups, g)
		}
	}
	h.run = max(onDisk, reported.Number) + 1
	if err := h.stamp(ctx, Stamp{Number: h.run}); err != nil {
		return err
	}
	for _, g := range groups {
		g.mu.Lock()
		g.beginCatchUp()
		if current && !g.state.Amnesic || fault.On("replica.trust-disk") {
			g.start()
		} else {
			g.recover(false)
		}
		g.mu.Unlock()
	}
	return nil
}

// openLog opens the log. A corrupt one is set aside, and its successor's lack
// of a stamp makes the disk count as old.
func (h *Host) openLog() (err error) {
	fs := h.config.FS
	config := raftlog.Config{
		FS: disk.Patient(fs), Dir: fs.PathJoin(h.config.Dir, "log"),
		SegmentBytes: h.config.MaxLogBytes / segmentsPerLog, CacheBytes: h.config.BacklogBytes / cacheDivisor,
		Synced: h.synced, Failed: h.fail,
	}
	if h.log, err = raftlog.Open(config); !errors.Is(err, raftlog.ErrCorrupt) {
		return err
	}
	for shard := range store.ShardID(len(h.groups)) {
		if h.alone(shard) && !h.config.TrustDisk {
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

func (h *Host) alone(shard store.ShardID) bool {
	return slices.Equal(h.config.Placement.Replicas(shard), []transport.NodeID{h.self})
}

// found makes the replicas that begin on this node. It is safe only because no
// stamp was ever reported, so that the node has never spoken to a peer.
func (h *Host) found() error {
	for shard := range store.ShardID(len(h.groups)) {
		if founders := h.config.Placement.Founders(shard); slices.Contains(founders, h.self) {
			if err := h.config.Store.Set(appliedKey(shard), wire.Marshal(new(foundingState(founders))), pebble.NoSync); err != nil {
				return err
			}
		}
	}
	return h.config.Store.Flush()
}

// load reconciles the log and the store of a shard. It returns nil if the
// shard has no replica here, and needs none.
func (h *Host) load(shard store.ShardID, first, old bool) (*Group, error) {
	applied, err := loadApplied(h.config.Store, appliedKey(shard))
	if err != nil {
		return nil, err
	}
	parted, err := loadApplied(h.config.Store, partingKey(shard))
	if err != nil {
		return nil, err
	}
	if !parted.blank() {
		h.withGroup(shard, func(g *Group) { g.parted = parted })
	}
	log := h.log.Group(raftlog.GroupID(shard))
	state, logged := log.State()
	if applied.blank() && !logged && !slices.Contains(h.config.Placement.Replicas(shard), h.self) {
		return nil, nil
	}
	// A store from before the log's first entry was not copied with that log.
	firstIndex, _ := log.FirstIndex()
	state.Amnesic = state.Amnesic || old || applied.blank() || !logged && !first || applied.index+1 < firstIndex
	if state.Amnesic && h.alone(shard) {
		if applied.blank() {
			return nil, fmt.Errorf("the disk has been emptied, and no other node has shard %d", shard)
		}
		if !h.config.TrustDisk {
			return nil, fmt.Errorf("the disk is an old copy, and no other node has shard %d; %s", shard, trustHint)
		}
	}
	g := h.group(shard)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.applied, g.state = applied, state
	g.alignLog()
	g.log.Append(g.state, nil)
	return g, g.recallMembers()
}

func (h *Host) stamp(ctx context.Context, stamp Stamp) error {
	if err := h.log.SetStamp(stamp.Number); err != nil {
		return err
	}
	return h.config.Stamps.Report(ctx, stamp)
}

// keepStamping raises the stamp while the log is being written to.
func (h *Host) keepStamping() {
	for stamped := h.log.End(); ; {
		select {
		case <-h.ctx.Done():
			return
		case <-time.After(stampInterval):
		}
		if h.log.End() == stamped {
			continue
		}
		if h.stamp(h.ctx, Stamp{Number: h.log.Stamp() + 1}) != nil {
			return // the host is closing, or its log has failed
		}
		stamped = h.log.End()
	}
}

// seal spares the next start its inquiry, by proving which disk is the last.
func (h *Host) seal() {
	ctx, cancel := context.WithTimeout(context.Background(), sealTimeout)
	defer cancel()
	if err := h.stamp(ctx, Stamp{Number: h.log.Stamp() + 1, Sealed: true}); err != nil {
		slog.Debug("the disk was not sealed", "error", err)
	}
}
